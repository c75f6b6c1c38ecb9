#include "proxy/routing/tenant_resolver.h"

#include <absl/strings/escaping.h>

#include "proxy/pg_protocol.h"

namespace baton::proxy {

Task<StatusOr<catalog::TenantPtr>> TenantResolver::resolve_tenant(std::string name, TimePoint deadline) {
  catalog::TenantPtr tenant = node_.catalog->find_tenant(name);
  Status status;
  if (tenant == nullptr && validate_tenant_name(name).ok()) {
    status = add_context(co_await refresh_catalog(deadline), "cannot look up the tenant in the catalog");
    if (status.ok() && !node_.catalog->is_loaded())
      status = absl::UnavailableError("neither this proxy nor etcd has the catalog");
    tenant = node_.catalog->find_tenant(name);
  }
  if (tenant != nullptr && tenant->state() == proto::TenantRecord::ACTIVE) co_return tenant;
  if (tenant != nullptr && tenant->state() == proto::TenantRecord::CREATING)
    co_return absl::UnavailableError("it is still being created");
  CO_RETURN_IF_ERROR(status);
  co_return make_client_error(
      sqlstate::kUnknownDatabase,
      fmt::format("tenant \"{}\" does not exist: the database name selects the tenant, unless "
                  "options='-c baton.tenant=NAME' is given",
                  absl::CHexEscape(name)));
}

Task<Status> TenantResolver::refresh_catalog(TimePoint deadline) {
  // A refresh that is already running may miss a change made just before this call.
  const uint64_t required_count = started_refresh_count_ + 1;
  while (finished_refresh_count_ < required_count) {
    if (started_refresh_count_ == finished_refresh_count_) {
      ++started_refresh_count_;
      spawn(node_.executor, run_catalog_refresh());
    }
    if (!co_await refresh_finished_.wait(deadline))
      co_return absl::DeadlineExceededError("etcd does not answer");
  }
  co_return refresh_status_;
}

Task<> TenantResolver::run_catalog_refresh() {
  refresh_status_ = co_await run_blocking(node_.blocking_executor,
                                          [catalog = node_.catalog] { return catalog->refresh(); });
  ++finished_refresh_count_;
  refresh_finished_.notify_all();
}

}  // namespace baton::proxy
