#include <absl/strings/ascii.h>

#include "controller/api/tokens.h"

namespace baton::controller::api {
namespace {

/// Any other option or parameter needs the action `admin`, also one that a later release adds.
const std::set<std::string> kUnprivilegedOptions = {
    "replica_count",      "retention_seconds", "suspend_after_seconds", "cpu_weight",
    "memory_limit_bytes", "settings",          "reset_settings",        "project",
    "is_protected",       "expires_at_us",     "min_memory_bytes"};
/// None of them runs code, names a file or changes how a superuser's session resolves names.
const std::set<std::string> kUnprivilegedParameters = {"baton.working_set_wait_percent",
                                                       "baton.working_set_window",
                                                       "datestyle",
                                                       "default_statistics_target",
                                                       "default_transaction_isolation",
                                                       "effective_cache_size",
                                                       "idle_in_transaction_session_timeout",
                                                       "idle_session_timeout",
                                                       "intervalstyle",
                                                       "jit",
                                                       "lock_timeout",
                                                       "log_min_duration_statement",
                                                       "maintenance_work_mem",
                                                       "max_connections",
                                                       "max_locks_per_transaction",
                                                       "max_parallel_workers_per_gather",
                                                       "max_prepared_transactions",
                                                       "random_page_cost",
                                                       "shared_buffers",
                                                       "statement_timeout",
                                                       "timezone",
                                                       "transaction_timeout",
                                                       "work_mem"};

Status require_action(const Call& call, const std::string& action, const std::string& purpose) {
  if (allows_action(call.token, action)) return OkStatus();
  return make_error(StatusCode::kPermissionDenied, "{} needs the action `{}`, which token {:?} lacks",
                    purpose, action, call.token.name());
}

Status authorize_options(const Route& route, const Call& call) {
  const proto::TenantOptions& options = call.options;
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  proto::TenantOptions::GetReflection()->ListFields(options, &fields);
  for (const auto* field : fields) {
    if (!kUnprivilegedOptions.contains(field->name()))
      RETURN_IF_ERROR(require_action(call, "admin", field->name()));
  }
  std::vector<std::string> parameters(options.reset_settings().begin(), options.reset_settings().end());
  for (const auto& [name, value] : options.settings()) parameters.push_back(name);
  for (const std::string& name : parameters) {
    if (!kUnprivilegedParameters.contains(absl::AsciiStrToLower(name)))
      RETURN_IF_ERROR(require_action(call, "admin", fmt::format("parameter {:?}", name)));
  }
  if (options.has_project() && !call.token.project().empty() && options.project() != call.token.project())
    return make_error(StatusCode::kPermissionDenied, "token {:?} is limited to project {:?}",
                      call.token.name(), call.token.project());
  if (options.has_project() && call.token.project().empty() && route.action != "create")
    RETURN_IF_ERROR(require_action(call, "admin", "moving data to another project"));
  if (route.action != "set") return OkStatus();
  if (options.has_is_protected() && !options.is_protected())
    RETURN_IF_ERROR(require_action(call, "admin", "lifting a protection"));
  return options.expires_at_us() == 0 ? OkStatus() : require_action(call, "delete", "an expiry");
}

}  // namespace

bool allows_action(const proto::ApiToken& token, const std::string& action) {
  return std::ranges::count(token.actions(), action) > 0 || std::ranges::count(token.actions(), "admin") > 0;
}

Status authorize_call(const Route& route, const Call& call) {
  if (!route.action.empty())
    RETURN_IF_ERROR(require_action(call, route.action, route.method + " " + route.path));
  if (call.arguments.admin()) RETURN_IF_ERROR(require_action(call, "admin", "the superuser's URL"));
  if (call.arguments.force())
    RETURN_IF_ERROR(require_action(call, "admin", "a swap that may empty unlogged tables"));
  if (call.arguments.keep_passwords()) RETURN_IF_ERROR(require_action(call, "url", "keep_passwords"));
  return authorize_options(route, call);
}

}  // namespace baton::controller::api
