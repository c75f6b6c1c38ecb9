#pragma once

// The allowlist of operations whose observations of commits are all tracked. The output of any other
// operation depends on the latest commit, so an omission costs only speed. See README.md in this directory.

namespace baton::compute {

/// Call it from _PG_init of a primary.
void init_tracked_operations();

/// Starts a request of a pooled backend, which is untracked until its first statement.
void reset_request_tracking();
/// Call it before a pooled backend parses, binds or executes a statement with this CommandTag.
void classify_statement(int command_tag);
/// Call it before a pooled backend adds a message of this type to its reply.
void classify_reply_message(char type);
/// Covers the rest of the request and of the transaction.
void record_untracked_operation();

bool is_request_tracked();

}  // namespace baton::compute
