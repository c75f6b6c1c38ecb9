#pragma once

#include <string>
#include <vector>

#include "cli/cluster_client.h"

namespace baton::cli {

inline std::filesystem::path get_postgres_bin_directory() { return get_install_directory() / "postgres/bin"; }

struct UrlOptions {
  bool is_replica = false;
  bool is_admin = false;
};

/// Returns a libpq URL that lists every proxy. With `has_password` false, it omits the password.
StatusOr<std::string> make_tenant_url(ClusterClient& cluster, const proto::TenantRecord& tenant,
                                      UrlOptions options, bool has_password = true);

/// Runs one statement on a new connection and returns the first value of its result. A connection
/// failure is Unavailable; an SQL error is InvalidArgument. The search path is pg_catalog, so that a
/// superuser runs no function that another role has defined.
StatusOr<std::string> run_query(const std::string& url, const std::string& statement,
                                const std::vector<std::string>& parameters = {});

/// Returns once the tenant has committed a transaction through a proxy and its replicas accept connections.
Status wait_until_serving(ClusterClient& cluster, const proto::TenantRecord& tenant);

}  // namespace baton::cli
