#pragma once

#include <string>

#include "common/status.h"

namespace baton::cli {

/// Refreshes the tenant's materialized views that are populated in the source. A subscription omits them.
Status refresh_materialized_views(const std::string& tenant_url, const std::string& source_url);

/// Refreshes the materialized views that pg_restore may have filled before those that their functions read.
/// `refresh_url` is from make_refresh_url.
Status correct_restored_views(const std::string& refresh_url);

}  // namespace baton::cli
