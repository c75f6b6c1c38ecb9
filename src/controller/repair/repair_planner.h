#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/placement/inventory.h"

/// Decides which nodes a tenant should have. Performs no I/O and reads no clock.
namespace baton::controller {

struct RepairOptions {
  /// A page server owner or a replica's agent is replaced after being down for this long.
  Duration failover_timeout = 3s;
  /// Any other node is replaced after being down for this long, if a spare one is live.
  Duration dead_timeout = 60s;
  /// A node receives load from others after being live for this long.
  Duration balance_delay = 30s;
  bool is_balancing_enabled = true;
  /// Whether busy primaries leave overloaded agents, at a moment when that interrupts no session.
  bool balances_primaries = true;
  /// Limits the concurrent moves that copy data to or from one node.
  size_t max_concurrent_moves = 8;
};

enum class GroupKind { kKeepers, kPageServers, kAgents, kReplicaAgents };

/// One list of nodes in a tenant's record.
struct Group {
  catalog::TenantPtr tenant;
  GroupKind kind = GroupKind::kKeepers;
  int shard_index = 0;

  [[nodiscard]] NodeIds get_node_ids() const;
  [[nodiscard]] bool is_changing_keepers() const {
    return kind == GroupKind::kKeepers && tenant->has_keeper_change();
  }
  /// Returns this group's list in `record`; not for keepers.
  google::protobuf::RepeatedPtrField<std::string>& get_stateless_nodes(proto::TenantRecord& record) const;
  /// Such as "page servers of shard 0 of tenant main".
  [[nodiscard]] std::string get_description() const;
};

std::vector<Group> list_groups(const catalog::TenantPtr& tenant);

/// Replaces the nodes of a group. Its first node is the owner or the best candidate.
struct Move {
  NodeIds old_nodes;
  NodeIds new_nodes;
  std::string reason;
  /// A failover waits for no node to catch up and is not rate-limited.
  bool is_failover = false;
  /// An optional move is dropped if it would cause a swap, unless that is its purpose.
  bool is_optional = false;
  bool is_swap = false;
};

/// Returns the record of the group's tenant with the new nodes of `move`.
proto::TenantRecord preview_move(const Group& group, const Move& move, const Inventory& inventory);

/// Returns the move that replaces a dead or draining node of `group`, completes a short group, or ends its
/// dependence on one zone.
std::optional<Move> plan_repair(const Group& group, const Inventory& inventory, const RepairOptions& options);

/// Returns a move that spreads a healthy `group` over more zones or evens out the load. Each such move
/// lowers the imbalance, so repeated balancing ends.
std::optional<Move> plan_balancing(const Group& group, const Inventory& inventory,
                                   const RepairOptions& options);

/// Returns how many further nodes `group` can lose before the tenant is unavailable.
int count_tolerated_failures(const Group& group, const Inventory& inventory);

}  // namespace baton::controller
