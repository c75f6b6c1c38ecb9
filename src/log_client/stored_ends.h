#pragma once

#include <map>
#include <optional>

#include "common/verdict.h"
#include "protocol/keeper.pb.h"
#include "protocol/stored_ends.pb.h"

/// Compares a keeper's log with the committed positions that other stores have. Performs no I/O. Each `log`
/// must include its history.
namespace baton::log_client {

/// By page server, or by kAwaitedObjectStorage.
using StoreReports = std::map<std::string, proto::StoredEnds>;

/// Raises `position` to `next`, which may omit its history within a term. Ignores a `next` without a term.
void advance_position(proto::CommittedPosition& position, const proto::CommittedPosition& next);

/// Returns whether `log` has the same WAL up to `end`. Without a term, only the LSN can be compared.
[[nodiscard]] bool contains_end(const proto::LogState& log, const proto::CommittedPosition& end);

/// Returns kCurrent only if each of `stores` has reported, and `log` contains every reported end.
Verdict compare_with_stores(const proto::LogState& log, const AwaitedNodes& stores,
                            const StoreReports& reports);

/// If `log` has committed other WAL than a store, returns a position that is not known to be beyond the fork.
[[nodiscard]] std::optional<Lsn> find_fork_with_stores(const proto::LogState& log,
                                                       const StoreReports& reports);

/// For a `log` whose committed byte before `lsn` is of another history than a store's.
[[nodiscard]] Lsn estimate_fork_lsn(const proto::LogState& log, Lsn lsn);

[[nodiscard]] Lsn find_greatest_end(const StoreReports& reports);

}  // namespace baton::log_client
