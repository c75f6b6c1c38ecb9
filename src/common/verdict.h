#pragma once

#include <set>
#include <string>

#include "common/ids.h"

namespace baton {

/// Ids of nodes, or the names of the stores below.
using AwaitedNodes = std::set<std::string>;
inline constexpr const char* kAwaitedObjectStorage = "object storage";
inline constexpr const char* kAwaitedEtcd = "etcd";

/// Whether stored state contains everything that was acknowledged.
///
/// Invariant: state that has passed through a restart may be an older copy, so it is kUnknown. It becomes
/// kCurrent only by an answer from a participant of every acknowledgement that it could have forgotten, or by
/// an operator's recorded statement. Only kCurrent state may vote, answer, replace a backup or justify a
/// deletion. A timeout changes who is asked, never the verdict.
class [[nodiscard]] Verdict {
 public:
  enum class Kind { kCurrent, kBehind, kUnknown };
  using enum Kind;

  static Verdict make_current() { return {kCurrent, {}}; }
  static Verdict make_behind() { return {kBehind, {}}; }
  /// `awaited_nodes` must not be empty.
  static Verdict make_unknown(AwaitedNodes awaited_nodes);

  [[nodiscard]] Kind get_kind() const { return kind_; }
  /// Empty unless the kind is kUnknown.
  [[nodiscard]] const AwaitedNodes& get_awaited_nodes() const { return awaited_nodes_; }

  /// Adds the result of another necessary check: kBehind overrides kUnknown, which overrides kCurrent.
  void merge_verdict(const Verdict& other);

  friend bool operator==(const Verdict&, const Verdict&) = default;

 private:
  Verdict(Kind kind, AwaitedNodes awaited_nodes) : kind_(kind), awaited_nodes_(std::move(awaited_nodes)) {}

  Kind kind_;
  AwaitedNodes awaited_nodes_;
};

/// Work that a node postpones until others have answered. `baton status` prints
/// "NODE awaits AWAITED_NODES to PURPOSE; REMEDY". Waits that differ only in `timeline` share one line, so
/// the texts should name no tenant, timeline or LSN.
struct Wait {
  /// 0 for a wait of the whole node.
  TimelineId timeline;
  /// A wait without any is not reported.
  AwaitedNodes awaited_nodes;
  /// Such as "prove that its disk is current".
  std::string purpose;
  /// How an operator ends the wait; may be empty.
  std::string remedy;
  /// Whether the wait alone makes the tenant of `timeline` unavailable. Otherwise the tenant is degraded.
  bool blocks_requests = false;
};

}  // namespace baton
