#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

// How a proxy and a compute continue a session whose open transaction ended with an earlier compute.

namespace baton {

/// Leaves the session in a failed transaction whose COMMIT raises an error. PostgreSQL would answer that
/// COMMIT with the tag ROLLBACK, which most drivers report as success.
inline constexpr std::string_view kLostTransactionQuery = "BEGIN; SET LOCAL baton.lost_transaction = on";
/// The same after the client has had that error once. It may have ignored it, as drivers do when they close a
/// cursor or roll back to a savepoint.
inline constexpr std::string_view kReportedLossQuery = "BEGIN; SET LOCAL baton.lost_transaction = reported";
/// The same for a transaction that had failed by itself. As in PostgreSQL, its COMMIT is a rollback, unless a
/// rollback to a savepoint was meant to undo the failure.
inline constexpr std::string_view kFailedTransactionQuery =
    "BEGIN; SET LOCAL baton.lost_transaction TO DEFAULT";
inline constexpr std::string_view kLostTransactionParameter = "baton.lost_transaction";
inline constexpr char kLostTransactionMessage[] =
    "the transaction was rolled back because its compute was replaced; it can be repeated";

/// The state entry with the session's settings.
inline constexpr std::string_view kSettingsKey = "s";

/// The state entry of a session whose unnamed statement is not known. Using that statement ends the session.
inline constexpr std::string_view kUnnamedStatementKey = "u";
inline constexpr std::string_view kOmittedDefinition = "?";

/// Before a request's first effect outside the database, a replica sends a StateUpdate with this key, which
/// is no entry. It then waits for a credit of 0 bytes, so that the proxy knows of the effect if the replica
/// is lost.
inline constexpr std::string_view kOutsideEffectKey = "!";

/// The key of a StateUpdate that is no entry: the next reply of a primary ends a request or transaction that
/// has consumed changes of a replication slot. The proxy sends a credit of 0 bytes when it releases that
/// reply.
inline constexpr std::string_view kSlotResultKey = "^";

/// The key of a StateUpdate that is no entry: pg_terminate_backend has signaled the session. Its fatal error
/// alone looks like a part of the compute's shutdown, after which the proxy would continue the session.
inline constexpr std::string_view kTerminationKey = "#";

/// The key of a StateUpdate or of a commit record's change that is no entry: the request has consumed a
/// cancel. It has no value, so a proxy that does not know it erases nothing.
inline constexpr std::string_view kConsumedCancelKey = "~";
/// The key of a StateUpdate that answers OpenSession: this compute sends kConsumedCancelKey.
inline constexpr std::string_view kCancelReportsKey = "+";

/// The request number of a record that repeats kTerminationKey in the WAL, in case the link loses that
/// update.
inline constexpr uint64_t kTerminationRequestNumber = UINT64_MAX;

/// The key of a StateUpdate whose one byte has the characteristics of the open transaction block, which
/// AND CHAIN continues. Not every compute reports it, so it is valid only until the next attachment, which
/// gets it in OpenSession.transaction_mode instead of an entry.
/// In a commit record, it says that the commit has chained a transaction with this mode.
inline constexpr std::string_view kTransactionModeKey = "%";

/// In a commit record, a key that is no entry: the reply ends with the Execute message that has committed,
/// and further messages of the request may follow.
inline constexpr std::string_view kUnfinishedRequestKey = ">";

/// A request that has shown a notice is repeated only if it has shown at most this much.
inline constexpr size_t kMaxShownReplyBytes = 4096;

/// A session's first attachment has a random key, and each later one has the next number.
inline bool is_later_attachment(uint64_t session_key, uint64_t other_key) {
  constexpr uint64_t kMaxDistance = uint64_t{1} << 20;
  return session_key != other_key && session_key - other_key < kMaxDistance;
}

/// A swap usually follows this fatal error, and the proxy then continues the session on the successor.
inline constexpr char kFullDiskMessage[] =
    "terminating connection because the disk of the compute's machine is full";

/// A replica cannot log that a request has had an effect outside the database. A proxy therefore gives the
/// requests that it repeats there numbers below this one, and the replica allows them no such effect.
inline constexpr uint64_t kFirstNewReplicaRequestNumber = uint64_t{1} << 32;

}  // namespace baton
