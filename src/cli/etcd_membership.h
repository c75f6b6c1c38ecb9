#pragma once

#include <string>
#include <vector>

#include "common/certificates.h"

namespace baton::cli {

/// Prepares the start of the etcd member at `peer_url`, whose data directory is empty. `configured_urls` has
/// every member's peer URL. Returns false if the member is to bootstrap a new cluster, and true if it is to
/// join the running one.
///
/// A member that lost its log must not vote under its former identifier, so this removes that identifier and
/// adds a new one. A new host replaces a member that is neither configured nor reachable. Both need a quorum.
StatusOr<bool> prepare_etcd_join(const std::string& peer_url, const std::vector<std::string>& configured_urls,
                                 const TlsIdentity& identity);

}  // namespace baton::cli
