#pragma once

#include "catalog/catalog_cache.h"
#include "keeper/keeper.h"
#include "runtime/metrics.h"

namespace baton::keeper {

/// Adds the positions and lags of each log that has a writer or WAL to upload. Idle logs have no series.
void collect_tenant_metrics(Keeper& keeper, const catalog::CatalogCache& catalog,
                            metrics::Snapshot& snapshot);

}  // namespace baton::keeper
