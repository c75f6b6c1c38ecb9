#pragma once

#include "catalog/catalog_cache.h"
#include "cluster_status/node_reports.h"

/// The JSON that the console's pages display. Each document is ready within about two seconds, whichever
/// nodes are down.
namespace baton::console {

using cluster_status::Json;

/// Returns every node and tenant.
Task<Json> make_overview(rpc::Client* client, const catalog::CatalogCache* catalog);

/// Returns a tenant's status, log positions, recent samples and events. It asks only that tenant's nodes.
Task<Json> make_tenant_document(rpc::Client* client, const catalog::CatalogCache* catalog,
                                catalog::TenantPtr tenant);

}  // namespace baton::console
