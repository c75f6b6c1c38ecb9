#pragma once

#include "node/node.h"

namespace baton::node {

/// Decides whether etcd descends from the catalog's backup, which may be the only copy that knows a later
/// change. etcd can have been restored whenever the watch on it ends, so a verdict lasts for one
/// catalog::CatalogCache::get_session. An etcd that is behind loses its identity. Belongs to the main event
/// loop.
///
/// An unproven etcd still accepts changes, because an outage of object storage must not prevent a failover or
/// a higher log quota. Its lineage keeps those changes from hiding its age. Tokens and other options need an
/// etcd that is **corroborated**: it was proven once, and since then a running process has always had a copy
/// of the catalog, which would reject an older etcd. Controllers and keepers pass that fact to each other.
class CatalogProof {
 public:
  explicit CatalogProof(Node& node);

  /// Returns FailedPrecondition if etcd is known to be behind. Waits briefly for this process's first
  /// comparison, so that a restoration need not discard the caller's change.
  Task<Status> check_not_behind();
  /// Returns OK only if etcd is current, and Unavailable while that is unknown.
  Task<Status> check_current();
  /// Returns Unavailable unless etcd is proven or corroborated. Call it after check_not_behind.
  Task<Status> check_corroborated();
  void collect_waits(std::vector<Wait>& waits) const;

 private:
  [[nodiscard]] Verdict get_verdict() const;
  Task<> wait_for_comparison(TimePoint deadline);
  Task<> run_comparisons();
  Task<> exchange_corroboration();
  Task<> run_exchanges();

  Node& node_;
  AsyncCondition requested_{node_.executor};
  AsyncCondition compared_{node_.executor};
  std::optional<TimePoint> first_deadline_;
  bool is_corroborated_ = false;
  /// The latest comparison.
  uint64_t session_ = 0;
  Verdict verdict_ = Verdict::make_unknown({kAwaitedObjectStorage});
  Status error_;
};

/// Lets the node hold the corroboration for controllers that restart.
void add_corroboration_handler(Node& node);

}  // namespace baton::node
