#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "node/node.h"
#include "protocol/link.pb.h"
#include "proxy/relay/link_handle.h"
#include "runtime/descriptor_waiter.h"

namespace baton::proxy {

/// Opens links and hands them to relay loops, one per loop and compute. It belongs to the main event loop.
///
/// A compute that answers but refuses a link, as after a handover, gives FailedPrecondition.
class LinkPool {
 public:
  explicit LinkPool(node::Node& node) : node_(node) {}

  /// Returns null unless the link is open.
  [[nodiscard]] LinkPtr find_link(RelayLoop* loop, const ComputeAddress& compute) const;
  /// Concurrent callers share one attempt, which ends at the first caller's `deadline`.
  Task<StatusOr<LinkPtr>> get_link(RelayLoop* loop, catalog::TenantPtr tenant, ComputeAddress compute,
                                   Deadline deadline);
  /// Makes the compute of `link` end its sessions. The reply has a committed position above their records.
  /// After a handover, it can list sessions that have not ended.
  Task<StatusOr<proto::link::HelloReply>> retire_link(LinkPtr link, Deadline deadline);
  /// Succeeds if the compute's gateway answers a new connection, which needs no catalog and no page.
  Task<Status> probe_gateway(ComputeAddress compute, Deadline deadline);
  /// Also forgets the closed links.
  std::vector<LinkPtr> list_open_links();

 private:
  using Key = std::pair<RelayLoop*, ComputeAddress>;
  struct Attempt {
    explicit Attempt(const Executor& executor) : finished(executor) {}

    AsyncCondition finished;
    std::optional<StatusOr<LinkPtr>> result;
  };

  Task<StatusOr<LinkPtr>> open_link(Key key, catalog::TenantPtr tenant, Deadline deadline);

  node::Node& node_;
  std::map<Key, LinkPtr> links_;
  std::map<Key, std::shared_ptr<Attempt>> attempts_;
};

}  // namespace baton::proxy
