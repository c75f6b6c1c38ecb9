#pragma once

#include <string>

#include "cli/cluster_client.h"

namespace baton::cli {

/// Parses `text` as a PostgreSQL timestamptz in the time zone of `tenant`, and returns its Unix time. The
/// tenant need not be running or intact.
StatusOr<int64_t> parse_time_us(ClusterClient& cluster, const proto::TenantRecord& tenant,
                                const std::string& text);

}  // namespace baton::cli
