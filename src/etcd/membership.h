#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/certificates.h"

namespace baton::etcd_member {

struct EmptyEtcdMember {
  std::string peer_url;
  /// The "host:port" to bind for peer_url.
  std::string peer_listen;
  std::string client_listen;
  /// Every member's peer URL.
  std::vector<std::string> configured_urls;
  TlsIdentity identity;
  std::string first_start_secret;
};

inline constexpr const char* kEtcdJoinArgument = "--initial-cluster-state=existing";

/// Waits until a member without a log can start safely, and returns the argument that tells etcd how.
/// `sleep_unless_stopped` runs between attempts, and ends the wait without a result by returning false.
///
/// A member that lost its log must not vote under its former identifier. Outside a cluster's first start
/// (etcd_first_start.h), a quorum of its peers therefore removes that identifier and adds a new one. A new
/// host replaces a member that is neither configured nor reachable.
StatusOr<std::optional<std::string>> prepare_etcd_start(const EmptyEtcdMember& self,
                                                        const std::function<bool()>& sleep_unless_stopped);

}  // namespace baton::etcd_member
