#pragma once

namespace baton::compute {

/// Makes the first connection to each database load, in two round trips, the catalog pages and sizes that
/// connections and common statements need. Call it from _PG_init.
void init_catalog_preload();

}  // namespace baton::compute
