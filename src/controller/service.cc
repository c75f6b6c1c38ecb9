#include "controller/service.h"

#include "common/crypto.h"
#include "controller/tenant_creation.h"
#include "controller/tenant_deletion.h"
#include "controller/tenant_flush.h"
#include "controller/tenant_options.h"

namespace baton::controller {
namespace {

/// Marks a new catalog. If this node has seen another identity, etcd lost its data and stays unmarked.
Task<Status> create_catalog_identity(Cluster* cluster) {
  CO_RETURN_IF_ERROR(co_await cluster->refresh_catalog());
  if (cluster->node.catalog->get_snapshot().catalog_id() != 0) co_return OkStatus();
  proto::CatalogIdentity identity;
  identity.set_id(generate_random_id());
  co_return co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return etcd.put(catalog::kIdentityKey, encode_stored_message(identity), 0).status();
  });
}

Task<> run_background_work(Cluster* cluster) {
  while (!(co_await create_catalog_identity(cluster)).ok()) co_await sleep_for(100ms);
  while (true) {
    for (const catalog::TenantPtr& tenant : cluster->node.catalog->list_tenants()) {
      if (is_abandoned(*cluster, *tenant)) (co_await abandon_tenant(cluster, *tenant)).IgnoreError();
    }
    (co_await resume_deletions(cluster)).IgnoreError();
    co_await sleep_for(2s);
  }
}

class ControllerService : public node::Service {
 public:
  Status start(node::Node& node) override {
    cluster_ = std::make_unique<Cluster>(node);
    add_operation(create_tenant);
    add_operation(update_tenant);
    add_operation(delete_tenant);
    add_operation(flush_tenant);
    spawn(node.executor, run_background_work(cluster_.get()));
    return OkStatus();
  }

 private:
  template <class Reply, class Request>
  void add_operation(Task<StatusOr<Reply>> (*operation)(Cluster*, Request)) {
    cluster_->node.router->add_async_handler<Request>(
        [this, operation](Request request) { return operation(cluster_.get(), std::move(request)); });
  }

  std::unique_ptr<Cluster> cluster_;
};

}  // namespace

std::unique_ptr<node::Service> make_service(Settings&) { return std::make_unique<ControllerService>(); }

}  // namespace baton::controller
