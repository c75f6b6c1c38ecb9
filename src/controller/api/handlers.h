#pragma once

#include "controller/api/route.h"

namespace baton::controller::api {

/// Each shows or changes only what is_in_scope accepts. routes.cc has their paths and actions.
using Handler = Task<StatusOr<Json>>(Call* call);

// query_handlers.cc
Handler list_tenants, list_deleted_tenants, get_tenant, get_tenant_status, list_tenant_events,
    read_tenant_log, get_tenant_url;
// change_handlers.cc
Handler create_tenant, create_branch, undelete_tenant, update_tenant, split_tenant, restore_tenant,
    delete_tenant, flush_tenant, swap_primary, get_operation;
// tokens.cc
Handler list_tokens, create_token, revoke_token;
// audit_log.cc
Handler list_audit_entries;
// usage_handlers.cc
Handler list_usage, list_tenant_queries;

inline bool is_in_scope(const Call& call, const std::string& project) {
  return call.actor.project().empty() || call.actor.project() == project;
}

inline bool is_listed(const Call& call, const std::string& project) {
  return is_in_scope(call, project) &&
         (call.arguments.project().empty() || call.arguments.project() == project);
}

/// Returns the ACTIVE tenant that the path names. One of another project is NotFound.
Task<StatusOr<proto::TenantRecord>> read_subject_tenant(Call* call);

std::vector<proto::NodeRecord> list_nodes(const Call& call);

/// Returns the first items after the request's cursor as the member `name`, and the cursor of the rest as
/// "next".
Json make_page(const Call& call, const std::string& name, const std::map<std::string, Json>& items_by_cursor);

}  // namespace baton::controller::api
