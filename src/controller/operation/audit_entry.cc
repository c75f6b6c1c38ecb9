#include "controller/operation/audit_entry.h"

#include "catalog/timeline_records.h"
#include "cluster_status/tenant_record.h"
#include "controller/operation/steps.h"

namespace baton::controller {
namespace {

using cluster_status::Json;

/// Each setting is a field of its own.
Json list_fields(const std::optional<proto::TenantRecord>& tenant) {
  if (!tenant || tenant->state() != proto::TenantRecord::ACTIVE) return Json::object();
  Json fields = cluster_status::describe_record(*tenant);
  fields.erase("settings");
  for (const auto& [name, value] : tenant->settings()) fields["settings." + name] = value;
  return fields;
}

std::string format_value(const std::string& field, const Json& value) {
  const bool is_hidden = !value.is_null() && field.starts_with("settings.") &&
                         cluster_status::may_be_secret(field.substr(field.find('.') + 1));
  return (is_hidden ? Json(cluster_status::kHiddenValue) : value)
      .dump(-1, ' ', false, Json::error_handler_t::replace);
}

/// PostgreSQL and its libraries quote the values that they reject.
bool may_quote_secret(const proto::Operation& operation) {
  const auto& options =
      operation.has_update() ? operation.update().options() : operation.creation().options();
  return absl::IsInvalidArgument(get_error(operation)) &&
         std::ranges::any_of(options.settings(), [](const auto& setting) {
           return cluster_status::may_be_secret(setting.first);
         });
}

}  // namespace

std::string get_audit_key(const proto::AuditEntry& entry) {
  return fmt::format("{}{:016x}-{:016x}", kAuditPrefix, entry.time_us(), entry.id());
}

proto::AuditEntry mark_unfinished(proto::AuditEntry entry) {
  entry.set_is_unfinished(true);
  entry.set_error_code(static_cast<int>(StatusCode::kUnknown));
  entry.set_error_message("the change had begun, and may have taken effect");
  return entry;
}

Status write_audit_entry(catalog::EtcdClient& etcd, proto::AuditEntry entry,
                         const std::optional<proto::AuditEntry>& unfinished) {
  if (unfinished) entry.set_id(unfinished->id());
  std::vector<catalog::ConditionalWrite> writes = {
      {.key = get_audit_key(entry), .value = encode_stored_message(entry)}};
  if (unfinished && unfinished->time_us() != entry.time_us())
    writes.push_back({.key = get_audit_key(*unfinished)});
  return etcd.commit_writes(writes);
}

void record_changes(const std::optional<proto::TenantRecord>& previous,
                    const std::optional<proto::TenantRecord>& current, proto::Operation& operation) {
  Json old_fields = list_fields(previous);
  Json new_fields = list_fields(current);
  for (const auto& [field, value] : old_fields.items()) new_fields.emplace(field, nullptr);
  for (const auto& [field, value] : new_fields.items()) {
    if (old_fields[field] == value) continue;
    proto::FieldChange& change = *operation.add_changes();
    change.set_field(field);
    change.set_old_value(format_value(field, old_fields[field]));
    change.set_new_value(format_value(field, value));
  }
}

void set_audited_tenant(const proto::TenantRecord& tenant, proto::AuditEntry& entry) {
  if (!is_visible(entry.actor(), tenant)) return;
  entry.set_tenant_id(catalog::get_tenant_id(tenant).value);
  entry.set_project(tenant.project());
}

proto::AuditEntry make_audit_entry(const proto::Operation& operation,
                                   const std::optional<proto::TenantRecord>& tenant) {
  proto::AuditEntry entry;
  entry.set_id(operation.id());
  *entry.mutable_actor() = operation.actor();
  entry.set_action(get_kind_name(operation));
  entry.set_tenant_name(operation.tenant_name());
  entry.set_tenant_id(operation.tenant_id());
  entry.set_project(operation.is_committed() ? operation.project() : operation.actor().project());
  if (!operation.is_committed() && tenant) set_audited_tenant(*tenant, entry);
  *entry.mutable_changes() = operation.changes();
  entry.set_error_code(operation.error_code());
  entry.set_error_message(may_quote_secret(operation) ? "the options or settings are invalid"
                                                      : operation.error_message());
  return entry;
}

}  // namespace baton::controller
