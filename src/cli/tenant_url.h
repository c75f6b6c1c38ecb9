#pragma once

#include <string>

#include "cli/cluster_client.h"

namespace baton::cli {

struct UrlOptions {
  bool is_replica = false;
  bool is_admin = false;
};

/// See "Reaching a live proxy" in docs/clients.md.
enum class UrlFormat { kPlain, kLibpq, kRails, kJdbc, kNode, kList };

StatusOr<std::string> format_tenant_url(ClusterClient& cluster, const proto::TenantRecord& tenant,
                                        UrlOptions options, UrlFormat format);

/// Returns a libpq URL for immediate use: it lists every proxy, and first one that has just answered. With
/// `has_password` false, it omits the password.
StatusOr<std::string> make_tenant_url(ClusterClient& cluster, const proto::TenantRecord& tenant,
                                      UrlOptions options, bool has_password = true);

}  // namespace baton::cli
