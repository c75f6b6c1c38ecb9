#pragma once

#include <string>

#include "cli/cluster_client.h"
#include "tenant_client/tenant_url.h"

namespace baton::cli {

using tenant_client::UrlOptions;

/// Returns a libpq URL for immediate use: it lists every proxy, and first one that has just answered. With
/// `has_password` false, it omits the password.
StatusOr<std::string> make_tenant_url(ClusterClient& cluster, const proto::TenantRecord& tenant,
                                      UrlOptions options, bool has_password = true);

/// Returns the URL of `tenant`'s superuser, for sessions without the imported event triggers and timeouts,
/// whose statements are not recorded.
StatusOr<std::string> make_import_url(ClusterClient& cluster, const proto::TenantRecord& tenant);

/// Returns the result of make_import_url for another database, whose name must need no percent-encoding.
std::string make_database_url(const std::string& import_url, const std::string& tenant_name,
                              const std::string& database_name);

}  // namespace baton::cli
