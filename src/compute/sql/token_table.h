#pragma once

#include <cstdint>

#include "compute/postgres_api.h"

extern "C" {
#include "datatype/timestamp.h"
#include "storage/lockdefs.h"
#include "utils/relcache.h"
}

// The table baton.tokens of the current database. Callers hold the lock of the token that they pass.

namespace baton::compute {

inline constexpr int kMaxTokenBytes = 1024;

enum class Outcome { kUnresolved, kCommitted, kAborted };

Relation open_token_table(LOCKMODE lock_mode = RowExclusiveLock);

/// Returns the latest committed state, whatever the transaction's snapshot.
Outcome find_outcome(text* token);

/// Inserts a row that takes effect if the current transaction commits.
void insert_committed_token(text* token);

/// Inserts a row that is durable on return, whether or not the current transaction commits.
void insert_aborted_token(text* token);

/// Adds a row of another database's table. An existing verdict is final, so this returns false if one
/// contradicts the row. The caller holds an ExclusiveLock on `table` instead of the token's lock.
bool merge_token_row(Relation table, text* token, bool is_committed, TimestampTz resolution_time);

/// Deletes the tokens resolved before `time` and returns their count. Calls must not run concurrently.
int64_t delete_tokens_before(TimestampTz time);

/// Returns whether delete_tokens_before has deleted a committed token with the same fingerprint. Call it
/// after find_outcome, so that a concurrent purge cannot hide the token from both.
bool is_purged_commit(text* token);

// A source is a dump or subscription that has delivered rows of a database with tokens. It is complete once
// those tokens are restored, or the owner has declared that no client needs them.

inline constexpr const char* kSubscriptionSourcePrefix = "subscription ";
inline constexpr char kIncompleteSourceHint[] =
    "Ask the source for the outcomes of its tokens. Once no client needs those, run "
    "SET outcome_tokens.complete = on as the owner of this database.";

/// Returns false only if every token is aborted and none was purged or is missing.
bool may_have_committed_tokens();

/// Records a source, whether or not the current transaction commits. Returns false if it is known.
bool insert_token_source(const char* source_name);

/// Makes pgoutput mark the current transaction as tagged, and leaves no row. Call it after the transaction's
/// last change.
void mark_transaction_as_tagged();

/// Returns the name of an incomplete source, or null.
const char* find_incomplete_source();

/// A subscription then stays complete, but another restore of a dump counts again.
void complete_token_sources();

}  // namespace baton::compute
