#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/certificates.h"

namespace baton::cli {

struct EmptyEtcdMember {
  std::string peer_url;
  /// The "host:port" to bind for peer_url.
  std::string peer_listen;
  /// Every member's peer URL.
  std::vector<std::string> configured_urls;
  TlsIdentity identity;
};

enum class EtcdStart : uint8_t { kBootstrap, kJoin, kStopped };

/// Waits until a member without a log can start safely. `sleep_unless_stopped` runs between attempts, and
/// ends the wait by returning false.
///
/// A member that lost its log must not vote under its former identifier. It therefore bootstraps only if a
/// peer confirms that it has never run, or if no member has a log; to show that, a waiting member serves an
/// empty member list. Otherwise a quorum of its peers removes that identifier and adds a new one. A new host
/// replaces a member that is neither configured nor reachable.
StatusOr<EtcdStart> prepare_etcd_start(const EmptyEtcdMember& self,
                                       const std::function<bool()>& sleep_unless_stopped);

}  // namespace baton::cli
