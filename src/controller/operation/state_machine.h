#pragma once

#include <functional>
#include <map>
#include <optional>
#include <variant>

#include "common/status.h"
#include "controller/placement/inventory.h"
#include "protocol/operation.pb.h"
#include "protocol/pageserver.pb.h"

/// Decides every step of a tenant operation. Performs no I/O and reads no clock. README.md has the
/// invariants.
namespace baton::controller {

/// How long history outlasts a purge, a deletion, a restore or a shorter retention by an actor that is no
/// administrator.
inline constexpr std::chrono::microseconds kDestructionDelay = 72h;

/// A later commit could surprise a client that has given up, such as with a restore that discards its writes.
inline constexpr std::chrono::microseconds kMaxInterruption = 10min;

/// Work outside etcd. Each can be repeated, and none before the commit step changes an existing timeline's
/// data.
enum class Effect : uint8_t {
  kProveCatalog,
  /// For the timeline of find_unfinished_timeline.
  kCheckLogIsUnused,
  /// Sets the fields of Observations that the request needs.
  kPlan,
  kCreateTimeline,
  kCreateLog,
  kReadVerifiers,
  kCheckReplacement,
  kSaveUnloggedRelations,
  /// These follow the commit step.
  kStopWriters,
  kAdvanceEndedTimelines,
  kAwaitOptions,
  kAwaitRevertedOptions,
  kSplitManifests,
};

/// What etcd has for one tenant name.
struct Records {
  proto::Operation operation;
  std::optional<proto::TenantRecord> tenant;
  /// Empty unless needs_deletions.
  std::vector<proto::Deletion> deletions;
  /// Unauthenticated if the token of an uncommitted operation was revoked or has expired.
  Status token_status;
};

/// One instant on several clocks; see tenant/retention_clock.h.
struct ClockReadings {
  int64_t cluster_us = 0;
  int64_t earliest_us = 0;
  int64_t latest_us = 0;
};

/// What one attempt has learned. It is never stored, so an attempt after a takeover starts without it.
struct Observations {
  /// On this controller's clock, which measures only interruptions.
  int64_t time_us = 0;
  ClockReadings clocks;
  /// When this controller last continued after over kMaxInterruption, during which it was frozen or lacked
  /// etcd.
  int64_t resumed_at_us = 0;
  std::map<Effect, Status> results;
  /// The record of the new timeline. For an update, only its passwords count.
  proto::TenantRecord plan;
  std::optional<proto::TenantRecord> source;
  proto::CreateTimelineRequest timeline_request;
  std::optional<Inventory> inventory;
  proto::TenantRecovery replacement;
  /// While it exists, other placements count `plan`.
  std::shared_ptr<void> placement_guard;
  /// While it exists, the clean stop of kSaveUnloggedRelations is renewed. Returns whether a renewal is
  /// overdue.
  std::function<bool()> has_stop_expired;
};

/// One etcd transaction, conditional on the revisions of the Records that it was derived from.
struct Transition {
  proto::Operation operation;
  std::optional<proto::TenantRecord> tenant;
  /// Only those that are new or changed.
  std::vector<proto::Deletion> deletions;
};

using Action = std::variant<Effect, Transition>;

/// Requires an operation that is not DONE.
[[nodiscard]] Action get_next_action(const Records& records, const Observations& observations);

/// Returns `operation` as another executor continues it. Before its commit step, it starts again.
[[nodiscard]] proto::Operation prepare_takeover(proto::Operation operation, int64_t time_us);

/// Returns whether `request` ends the slow `records.operation`, instead of waiting for it.
[[nodiscard]] bool preempts_operation(const proto::Operation& request, const Records& records);

/// Returns the error with which `operation` would be refused because of the record of its name.
Status check_request(const proto::Operation& operation, const std::optional<proto::TenantRecord>& tenant);

[[nodiscard]] bool needs_deletions(const Records& records);
/// Returns the internal operation that the record calls for, if any.
std::optional<proto::Operation> derive_operation(const proto::TenantRecord& tenant, int64_t time_us);
/// Returns the record itself or its pending successor if in state CREATING, or null.
const proto::TenantRecord* find_unfinished_timeline(const proto::TenantRecord& tenant);

/// Returns the name of the command, such as "branch".
std::string get_kind_name(const proto::Operation& operation);
Status get_error(const proto::Operation& operation);
/// Truncates a long message.
void set_error(const Status& status, proto::Operation& operation);

}  // namespace baton::controller
