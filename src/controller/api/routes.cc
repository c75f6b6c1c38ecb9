#include "controller/api/handlers.h"

namespace baton::controller::api {

const std::vector<Route>& get_routes() {
  // clang-format off
  static const std::vector<Route> routes = {
      {"GET", "/v1/tenants", "read", "List tenants", list_tenants, {"limit", "after", "project"}},
      {"GET", "/v1/deleted-tenants", "read", "List the tenants that can be undeleted", list_deleted_tenants, {"limit", "after", "project"}},
      {"GET", "/v1/tenants/{name}", "read", "Show a tenant's options", get_tenant},
      {"GET", "/v1/tenants/{name}/status", "read", "Show its health, term and nodes", get_tenant_status},
      {"GET", "/v1/tenants/{name}/events", "read", "List its swaps, throttles and repairs", list_tenant_events},
      {"GET", "/v1/tenants/{name}/queries", "read", "List its most expensive statements, without their constants", list_tenant_queries, {"limit"}},
      {"GET", "/v1/tenants/{name}/logs", "url", "Read its PostgreSQL log, which can contain its data", read_tenant_log, {"tail"}},
      {"GET", "/v1/tenants/{name}/url", "url", "Get its connection URL", get_tenant_url, {"admin", "replica", "format"}},
      {"PUT", "/v1/tenants/{name}", "create", "Create a tenant", create_tenant, {"wait", "shard_count", "expires_in_seconds"}, true},
      {"POST", "/v1/tenants/{name}/branches", "branch", "Create a branch", create_branch, {"wait", "name", "at", "keep_passwords", "expires_in_seconds"}, true},
      {"PATCH", "/v1/tenants/{name}", "set", "Change options", update_tenant, {"wait", "rotate_passwords", "expires_in_seconds"}, true},
      {"POST", "/v1/tenants/{name}/split", "set", "Double its shards", split_tenant, {"wait", "shard_count"}},
      {"POST", "/v1/tenants/{name}/flush", "set", "Wait until object storage has every commit", flush_tenant},
      {"POST", "/v1/tenants/{name}/swap", "set", "Replace its primary", swap_primary, {"agent", "force"}},
      {"POST", "/v1/tenants/{name}/restore", "restore", "Return to an earlier point", restore_tenant, {"wait", "at", "undo"}},
      {"POST", "/v1/tenants/{name}/undelete", "restore", "Recreate a deleted tenant", undelete_tenant, {"wait", "id", "at"}},
      {"DELETE", "/v1/tenants/{name}", "delete", "Delete a tenant", delete_tenant, {"wait", "id", "purge"}},
      {"GET", "/v1/operations/{id}", "", "Show an operation", get_operation, {"wait"}},
      {"GET", "/v1/usage", "read", "List what tenants or projects have used", list_usage, {"limit", "after", "project", "tenant", "since_seconds", "hourly", "by_project"}},
      {"GET", "/v1/audit", "admin", "List changes and refusals, oldest first", list_audit_entries, {"limit", "after", "tenant", "since_seconds"}},
      {"GET", "/v1/tokens", "admin", "List tokens", list_tokens, {"limit", "after"}},
      {"PUT", "/v1/tokens/{name}", "admin", "Create a token", create_token, {"allow", "project", "expires_in_seconds"}},
      {"DELETE", "/v1/tokens/{name}", "admin", "Revoke a token", revoke_token},
  };
  // clang-format on
  return routes;
}

}  // namespace baton::controller::api
