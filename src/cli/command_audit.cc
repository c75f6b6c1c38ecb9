#include "cli/command_audit.h"

#include <set>

#include "catalog/catalog_cache.h"
#include "catalog/records.h"
#include "common/crypto.h"
#include "common/file.h"
#include "controller/operation/audit_entry.h"
#include "controller/operation/requests.h"
#include "http/url.h"

namespace baton::cli {
namespace {

constexpr Duration kEtcdTimeout = 500ms;
/// With $BATON_URL, the controller records these.
const std::set<std::string> kApiCommands = {"tenant url", "tenant logs", "tenant swap"};
const std::set<std::string> kClusterCommands = {
    "tenant export-wal", "tenant import",    "tenant cutover",    "tenant recover", "node drain",
    "node confirm-disk", "monitoring token", "catalog restore",   "backup create",  "backup stop",
    "backup restore",    "rotate secret",    "rotate certificate"};

/// These change nothing, so they need no entry before their end.
const std::set<std::string> kReadingCommands = {"tenant url", "tenant logs", "monitoring token"};

/// Omits the values of options and the message of `status`, which can contain passwords.
proto::AuditEntry make_entry(const CLI::App& command, const std::string& path, const Status& status) {
  proto::AuditEntry entry;
  entry.set_id(generate_random_id());
  entry.set_time_us(get_unix_time_us());
  *entry.mutable_actor() = controller::make_cluster_actor();
  entry.mutable_actor()->set_address(http::encode_percent(get_client_address(), ":@"));
  std::string action = "baton " + path;
  for (const CLI::Option* option : command.get_options()) {
    if (option->count() == 0) continue;
    const std::string name = option->get_name();
    const std::string& value = option->results().front();
    if (name == "NAME" && validate_tenant_name(value).ok()) entry.set_tenant_name(value);
    if (name == "ID") action += " " + http::encode_percent(value.substr(0, 100));
    if (option->nonpositional()) action += " " + name;
  }
  entry.set_action(action);
  entry.set_error_code(status.raw_code());
  if (!status.ok()) entry.set_error_message("the command failed");
  return entry;
}

Status store_entry(const ClusterClient& cluster, proto::AuditEntry entry,
                   const std::optional<proto::AuditEntry>& unfinished) {
  catalog::EtcdClient etcd = cluster.make_etcd_client(kEtcdTimeout);
  ASSIGN_OR_RETURN(const auto identity, etcd.get(catalog::kIdentityKey));
  if (!identity) return absl::FailedPreconditionError("etcd has no catalog");
  if (!entry.tenant_name().empty()) {
    ASSIGN_OR_RETURN(const auto tenant, catalog::read_record<proto::TenantRecord>(
                                            etcd, catalog::get_tenant_key(entry.tenant_name())));
    if (tenant.record) controller::set_audited_tenant(*tenant.record, entry);
  }
  return controller::write_audit_entry(etcd, entry, unfinished);
}

}  // namespace

Status run_audited_command(const CLI::App& app, const CommandLine& command_line) {
  const CLI::App* command = app.get_subcommands().front();
  std::string path = command->get_name();
  if (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += " " + command->get_name();
  }
  const auto record_entry = [&](const proto::AuditEntry& entry,
                                const std::optional<proto::AuditEntry>& replaced) {
    // Without a cluster, the command itself fails.
    const auto cluster = ClusterClient::open(command_line.directory);
    return cluster.ok() ? store_entry(**cluster, entry, replaced) : OkStatus();
  };
  std::optional<proto::AuditEntry> unfinished;
  const auto record_result = [&](const Status& result) {
    const Status status = record_entry(make_entry(*command, path, result), unfinished);
    if (!status.ok()) fmt::print(stderr, "baton: the audit log may lack this command: {}\n", status);
  };
  // psql replaces this process.
  if (path == "psql") record_result(OkStatus());
  const bool is_audited =
      kClusterCommands.contains(path) || (kApiCommands.contains(path) && list_api_urls().empty());
  if (is_audited && !kReadingCommands.contains(path)) {
    unfinished = controller::mark_unfinished(make_entry(*command, path, OkStatus()));
    record_entry(*unfinished, std::nullopt).IgnoreError();
  }
  Status result = command_line.selected_action();
  if (is_audited) record_result(result);
  return result;
}

}  // namespace baton::cli
