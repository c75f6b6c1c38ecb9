#pragma once

#include <string>

// A sequence's page in storage has the value that nextval logged ahead, which replicas show. A clean stop
// attaches the exact value without changing that one, and only a primary puts it in its place. See
// docs/formats/wal-additions.md.

namespace baton::compute {

/// `page` is initialized.
bool is_sequence_page(char* page);

/// Returns whether `page`, which is any page, belongs to a sequence whose WAL covers unused values.
bool is_sequence_logged_ahead(char* page);

/// Returns the block data of a generic WAL record that attaches the value of `page` to the stored page.
std::string encode_exact_value_delta(char* page);

/// Makes the next nextval write WAL.
void reset_sequence_log_count(char* page);

/// Applies an attached value to `page`, which is any page that a primary has read.
void restore_exact_sequence_value(char* page);

}  // namespace baton::compute
