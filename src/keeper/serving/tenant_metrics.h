#pragma once

#include "catalog/catalog_cache.h"
#include "keeper/keeper.h"
#include "protocol/tenant_health.pb.h"
#include "runtime/metrics.h"

namespace baton::keeper {

/// Adds the positions and lags of each log that has a writer or WAL to upload. Idle logs have no series.
void collect_tenant_metrics(Keeper& keeper, const catalog::CatalogCache& catalog,
                            metrics::Snapshot& snapshot);

/// Describes the busy log of `timeline`, or all busy logs if `timeline` is 0. `bucket_error` counts for
/// the logs whose next upload has not been tried yet.
proto::LogHealthList list_log_health(Keeper& keeper, TimelineId timeline, const Status& bucket_error);

}  // namespace baton::keeper
