#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "catalog/catalog_cache.h"
#include "common/ids.h"

namespace baton::proxy {

class RelayLoop;

struct ComputeAddress {
  TimelineId timeline;
  /// 0 for a replica, whose replies need no term check.
  Term term;
  std::string address;
  /// Set for a primary.
  std::string zone;
  std::string agent_id;
  /// Set for a replica: ComputeInfo.replica_nonce, which tells it from a later one at the same address.
  uint64_t replica_nonce = 0;

  [[nodiscard]] bool is_replica() const { return term == Term(); }
  auto operator<=>(const ComputeAddress&) const = default;
};

/// Names a relay loop's link to a compute on any thread.
struct LinkHandle {
  uint64_t id = 0;
  RelayLoop* loop = nullptr;
  catalog::TenantPtr tenant;
  ComputeAddress compute;
  /// Once false, the link takes no further session.
  std::atomic<bool> is_open = true;
  /// The compute has sent a Handover on the link.
  std::atomic<bool> is_handed_over = false;
  /// That Handover began a suspension, which has not ended. See ComputeFinder::watch_suspension.
  std::atomic<bool> is_suspended = false;
  /// The sessions that sent a request during the loop's last tick.
  std::atomic<size_t> active_session_count = 0;
};
using LinkPtr = std::shared_ptr<LinkHandle>;

/// Where a session can be opened.
struct Destination {
  LinkPtr link;
  /// What a replica must have replayed first.
  Lsn min_replay_lsn;
  Duration replay_timeout{};
};

/// A compute's record of a role.
struct RoleLogin {
  uint32_t role_oid = 0;
  /// pg_authid.rolpassword; empty unless the role exists and has a valid password.
  std::string verifier;
  /// 0 if the database does not exist.
  uint32_t database_oid = 0;
};

}  // namespace baton::proxy
