#pragma once

#include "catalog/catalog_cache.h"
#include "cluster_status/etcd_members.h"
#include "console/tenant_history.h"

/// The JSON that the console's pages display. Each document is ready within about two seconds, whichever
/// nodes are down.
namespace baton::console {

using cluster_status::Json;

struct EtcdMembers {
  std::vector<proto::NodeRecord> records;
  http::TlsOptions tls;
  /// Has one thread per member.
  Executor blocking_executor;
};

/// Returns every node and tenant.
Task<Json> make_overview(rpc::Client* client, const catalog::CatalogCache* catalog, const EtcdMembers* etcd,
                         const TenantHistory* history);

/// Returns a tenant's status, log positions, recent samples and events. It asks only that tenant's nodes.
Task<Json> make_tenant_document(rpc::Client* client, const catalog::CatalogCache* catalog,
                                const TenantHistory* history, catalog::TenantPtr tenant);

}  // namespace baton::console
