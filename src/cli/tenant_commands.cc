#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>
#include <google/protobuf/util/json_util.h>

#include "catalog/timeline_records.h"
#include "cli/argument_checks.h"
#include "cli/commands.h"
#include "cli/point_in_time.h"
#include "cli/tenant_access.h"
#include "cluster_status/tenant_record.h"
#include "tenant_client/absolute_time.h"
#include "tenant_client/tenant_swap.h"

namespace baton::cli {
namespace {

using cluster_status::describe_record;

/// The arguments of all tenant commands; each command binds those it accepts.
struct Arguments {
  std::string name;
  std::optional<TenantId> id;
  std::string source_name;
  std::optional<std::string> branch_point;
  std::string agent_id;
  proto::TenantOptions options;
  uint32_t shard_count = 0;
  bool keeps_passwords = false;
  bool is_json = false;
  /// Whether a tenant that is already created, or already deleted, counts as success.
  bool is_repeatable = false;
  bool is_undeletion = false;
  bool undoes_restore = false;
  bool lists_deleted = false;
  bool purges_history = false;
  bool skips_start = false;
  bool forces_swap = false;
  bool rotates_passwords = false;
};

/// Turns a failed parse into a usage error.
template <class Value>
Value get_or_throw(const std::string& flag, StatusOr<Value> result) {
  if (!result.ok()) throw CLI::ValidationError(flag, std::string(result.status().message()));
  return *std::move(result);
}

CLI::Option* add_settings_option(CLI::App* command, const std::string& name, proto::TenantOptions& options) {
  return command
      ->add_option_function<std::vector<std::string>>(
          name,
          [&options](const std::vector<std::string>& assignments) {
            for (const std::string& assignment : assignments) {
              const size_t equals_index = assignment.find('=');
              if (equals_index == std::string::npos)
                throw CLI::ValidationError(assignment, "expected PARAMETER=VALUE");
              const std::string parameter(absl::StripAsciiWhitespace(assignment.substr(0, equals_index)));
              (*options.mutable_settings())[parameter] =
                  std::string(absl::StripAsciiWhitespace(assignment.substr(equals_index + 1)));
            }
          },
          "A PostgreSQL parameter")
      ->type_name("PARAMETER=VALUE");
}

void add_shards_option(CLI::App* command, uint32_t& shard_count) {
  command->add_option("--shards", shard_count, "Number of page server shards, a power of two");
}

void add_tenant_options(CLI::App* command, proto::TenantOptions& options) {
  const auto parse_seconds = [](const std::string& flag, const std::string& text) {
    return std::chrono::ceil<std::chrono::seconds>(get_or_throw(flag, parse_duration(text))).count();
  };
  command
      ->add_option_function<std::string>(
          "--project", [&options](const std::string& name) { options.set_project(name); },
          "The project whose tokens reach the tenant")
      ->type_name(command->get_name() == "set" ? kOptionalNameType : "NAME");
  command
      ->add_flag_function(
          "--protect,!--no-protect", [&options](int64_t count) { options.set_is_protected(count > 0); },
          "Refuse a deletion, a restore and a shorter retention")
      ->multi_option_policy(CLI::MultiOptionPolicy::Throw)
      ->check(CLI::TypeValidator<bool>(""));
  command
      ->add_option_function<std::string>(
          "--expires",
          [=, &options](const std::string& text) {
            const int64_t seconds = parse_seconds("--expires", text);
            options.set_expires_at_us(seconds == 0 ? 0 : get_unix_time_us() + seconds * 1'000'000);
          },
          "Delete the tenant after this time; 0 never does (default)")
      ->type_name("DURATION");
  command->add_option_function<uint32_t>(
      "--replicas", [&options](uint32_t count) { options.set_replica_count(count); },
      "Number of read replicas");
  command
      ->add_option_function<std::vector<std::string>>(
          "--extension",
          [&options](const std::vector<std::string>& names) {
            options.mutable_extensions()->Add(names.begin(), names.end());
          },
          "Prepare the tenant for CREATE EXTENSION, for example postgis, vector or pg_cron")
      ->type_name("NAME")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      ->add_option_function<uint32_t>(
          "--cpu", [&options](uint32_t weight) { options.set_cpu_weight(weight); },
          "Share of a busy machine's CPU time, from 1 to 10000 (default 100)")
      ->type_name("WEIGHT");
  command
      ->add_option_function<std::string>(
          "--memory",
          [&options](const std::string& text) {
            const size_t dots_index = text.find("..");
            if (dots_index != text.rfind(".."))
              throw CLI::ValidationError("--memory", fmt::format("{:?} is not SIZE or MIN..MAX", text));
            const bool is_range = dots_index != std::string::npos;
            options.set_memory_limit_bytes(
                get_or_throw("--memory", parse_size(text.substr(is_range ? dots_index + 2 : 0))));
            if (!is_range) return;
            options.set_min_memory_bytes(get_or_throw("--memory", parse_size(text.substr(0, dots_index))));
            if (options.min_memory_bytes() == 0) throw CLI::ValidationError("--memory", "MIN must not be 0");
          },
          "Memory limit of each compute, half of it for shared_buffers; 0 is no limit. In a range, it "
          "follows the working set")
      ->type_name("SIZE|MIN..MAX");
  command
      ->add_option_function<std::string>(
          "--storage-quota",
          [&options](const std::string& text) {
            options.set_storage_quota_bytes(get_or_throw("--storage-quota", parse_size(text)));
          },
          "Limit on the size of all tables and indexes; 0 is no limit (default)")
      ->type_name("SIZE");
  command
      ->add_option_function<std::string>(
          "--log-quota",
          [&options](const std::string& text) {
            options.set_log_quota_bytes(get_or_throw("--log-quota", parse_size(text)));
          },
          "Limit on WAL that is not yet in object storage")
      ->type_name("SIZE");
  command
      ->add_option_function<std::string>(
          "--retention",
          [=, &options](const std::string& text) {
            options.set_retention_seconds(parse_seconds("--retention", text));
          },
          "How long history is kept (default 7d)")
      ->type_name("DURATION");
  command
      ->add_option_function<std::string>(
          "--suspend-after",
          [=, &options](const std::string& text) {
            options.set_suspend_after_seconds(parse_seconds("--suspend-after", text));
          },
          "Idle time before the compute stops; 0 never stops it (default 5min)")
      ->type_name("DURATION");
}

/// Only a tenant knows its time zone, which ALTER DATABASE may have set. So a time needs a UTC offset without
/// one.
StatusOr<std::string> resolve_point(ApiClient& api, const std::string& name, const Arguments& arguments) {
  std::string text = arguments.branch_point.value_or("");
  ClusterClient* cluster = api.get_cluster();
  if (cluster == nullptr || arguments.is_undeletion || parse_lsn(text).ok() ||
      tenant_client::parse_absolute_time_us(text).ok())
    return text;
  ASSIGN_OR_RETURN(const proto::TenantRecord source, cluster->find_tenant(name));
  const StatusOr<int64_t> time_us = parse_time_us(*cluster, source, text);
  RETURN_IF_ERROR(
      add_context(time_us.status(), fmt::format("cannot read --at {:?} as an LSN or a time", text)));
  return absl::FormatTime("%E4Y-%m-%dT%R:%E6SZ", absl::FromUnixMicros(*time_us), absl::UTCTimeZone());
}

/// With a cluster directory, the existing tenants need no controller.
StatusOr<Json> fetch_tenants(ApiClient& api, bool lists_deleted) {
  if (lists_deleted || api.get_cluster() == nullptr)
    return api.list_items(lists_deleted ? "/v1/deleted-tenants" : "/v1/tenants", "tenants");
  ASSIGN_OR_RETURN(const auto* catalog, api.get_cluster()->get_catalog());
  Json tenants = Json::array();
  for (const auto& tenant : catalog->tenants()) {
    if (tenant.state() == proto::TenantRecord::ACTIVE) tenants.push_back(describe_record(tenant));
  }
  return tenants;
}

StatusOr<std::string> resolve_name(ApiClient& api, const Arguments& arguments) {
  if (!arguments.name.empty() || !arguments.id) return arguments.name;
  for (const bool lists_deleted : {false, true}) {
    ASSIGN_OR_RETURN(const Json tenants, fetch_tenants(api, lists_deleted));
    for (const Json& tenant : tenants) {
      if (tenant.value("id", "") == to_string(*arguments.id)) return tenant.value("name", "");
    }
  }
  return make_error(StatusCode::kNotFound, "no tenant with id {} exists or is within its retention",
                    *arguments.id);
}

/// A client with only a token may not reach the tenant, whose first connection then starts it.
Status start_tenant(ApiClient& api, const std::string& name) {
  ClusterClient* cluster = api.get_cluster();
  if (cluster == nullptr) return OkStatus();
  cluster->invalidate_catalog();
  // A node's copy of the catalog can precede the operation.
  catalog::EtcdClient etcd = cluster->make_etcd_client(5s);
  const auto stored = catalog::read_record<proto::TenantRecord>(etcd, catalog::get_tenant_key(name));
  const StatusOr<proto::TenantRecord> tenant =
      stored.ok() ? stored->record.value_or(proto::TenantRecord()) : cluster->find_tenant(name);
  if (tenant.ok() && tenant->state() != proto::TenantRecord::ACTIVE)
    return make_error(StatusCode::kAborted, "another request has deleted tenant {}", name);
  RETURN_IF_ERROR(tenant.status());
  return wait_until_serving(*cluster, *tenant);
}

/// The change has taken effect, so the command succeeds also if its token cannot read the tenant.
void print_changed_tenant(ApiClient& api, const std::string& name, const Arguments& arguments) {
  if (!arguments.is_json) return;
  const StatusOr<Json> tenant = api.send_request("GET", make_tenant_path(name));
  if (!tenant.ok())
    fmt::print(stderr, "baton: the command has succeeded, but cannot print the tenant: {}\n",
               tenant.status());
  print_json(tenant.value_or(Json{{"name", name}}));
}

Status create_tenant(ApiClient& api, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::string name, resolve_name(api, arguments));
  RETURN_IF_ERROR(validate_tenant_name(name));
  ASSIGN_OR_RETURN(Json request, encode_options(arguments.options));
  if (arguments.id) request["id"] = to_string(*arguments.id);
  if (arguments.branch_point) {
    ASSIGN_OR_RETURN(request["at"], resolve_point(api, arguments.source_name, arguments));
  }
  Status status;
  if (arguments.is_undeletion) {
    status = api.run_operation("POST", make_tenant_path(name, "/undelete"), request).status();
  } else if (arguments.source_name.empty()) {
    request["shard_count"] = arguments.shard_count;
    status = api.run_operation("PUT", make_tenant_path(name), request).status();
  } else {
    request.update({{"name", name}, {"keep_passwords", arguments.keeps_passwords}});
    status =
        api.run_operation("POST", make_tenant_path(arguments.source_name, "/branches"), request).status();
  }
  if (!arguments.is_repeatable || !absl::IsAlreadyExists(status)) RETURN_IF_ERROR(status);
  if (!arguments.skips_start)
    RETURN_IF_ERROR(
        add_context(start_tenant(api, name), fmt::format("after the creation of tenant {}", name)));
  print_changed_tenant(api, name, arguments);
  return OkStatus();
}

Status restore_tenant(ApiClient& api, const Arguments& arguments) {
  Json request = {{"undo", arguments.undoes_restore}};
  if (arguments.branch_point) {
    ASSIGN_OR_RETURN(request["at"], resolve_point(api, arguments.name, arguments));
  }
  ASSIGN_OR_RETURN(const Json result,
                   api.run_operation("POST", make_tenant_path(arguments.name, "/restore"), request));
  if (const auto node_ids = result.value("unconfirmed_nodes", std::vector<std::string>()); !node_ids.empty())
    fmt::print(stderr, "baton: these nodes have not confirmed the restore: {}\n", fmt::join(node_ids, ", "));
  RETURN_IF_ERROR(add_context(start_tenant(api, arguments.name), "the restore is stored"));
  const std::string start_lsn = result.value("start_lsn", "");
  arguments.is_json ? print_json({{"name", arguments.name}, {"start_lsn", start_lsn}})
                    : fmt::print("{}: restored to {}\n", arguments.name, start_lsn);
  return OkStatus();
}

Status resume_tenant(ClusterClient* cluster, const std::string& name) {
  if (cluster == nullptr) return absl::FailedPreconditionError("this command has no cluster directory");
  ASSIGN_OR_RETURN(const auto tenant, cluster->find_tenant(name));
  ASSIGN_OR_RETURN(const std::string url, make_tenant_url(*cluster, tenant, {.is_admin = true}));
  return run_query(url, "SELECT 1").status();
}

Status update_tenant(ApiClient& api, const Arguments& arguments) {
  ASSIGN_OR_RETURN(Json request, encode_options(arguments.options));
  request["rotate_passwords"] = arguments.rotates_passwords;
  RETURN_IF_ERROR(api.run_operation("PATCH", make_tenant_path(arguments.name), request).status());
  // A suspended tenant may have subscriptions that this level lets run. A connection resumes it.
  const bool raises_level = std::ranges::any_of(arguments.options.settings(), [](const auto& setting) {
    return absl::EqualsIgnoreCase(setting.first, "wal_level") && setting.second == "logical";
  });
  if (const Status status = raises_level ? resume_tenant(api.get_cluster(), arguments.name) : OkStatus();
      !status.ok())
    fmt::print(stderr, "baton: if the tenant is suspended, connect to it to start its subscriptions: {}\n",
               status);
  print_changed_tenant(api, arguments.name, arguments);
  return OkStatus();
}

Status list_tenants(ApiClient& api, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const Json tenants, fetch_tenants(api, arguments.lists_deleted));
  if (arguments.is_json) {
    print_json(tenants);
  } else if (arguments.lists_deleted) {
    print_table(tenants, {"name", "id", "deleted_at", "expires_at", "state", "awaited_nodes"});
  } else {
    print_table(tenants, {"name", "timeline", "replica_count", "shard_count", "id", "project", "parent"});
  }
  return OkStatus();
}

Status show_tenant(ApiClient& api, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const Json tenant, api.send_request("GET", make_tenant_path(arguments.name)));
  Json rows = Json::array();
  for (const auto& [field, value] : tenant.items())
    rows.push_back({{"field", field}, {"value", value.is_object() ? Json(value.dump()) : value}});
  arguments.is_json ? print_json(tenant) : print_table(rows, {"field", "value"});
  return OkStatus();
}

/// With a cluster directory, a swap needs neither a controller nor etcd.
StatusOr<Json> request_swap(ApiClient& api, const Arguments& arguments) {
  ClusterClient* cluster = api.get_cluster();
  if (cluster == nullptr) {
    return api.send_request("POST", make_tenant_path(arguments.name, "/swap"),
                            {{"agent", arguments.agent_id}, {"force", arguments.forces_swap}});
  }
  ASSIGN_OR_RETURN(const auto tenant, cluster->find_tenant(arguments.name));
  ASSIGN_OR_RETURN(const auto agents, cluster->list_nodes("agent"));
  return cluster->run(tenant_client::swap_primary(&cluster->get_client(), agents, tenant, arguments.agent_id,
                                                  arguments.forces_swap));
}

Status swap_primary(ApiClient& api, const Arguments& arguments) {
  ASSIGN_OR_RETURN(Json result, request_swap(api, arguments));
  for (const Json& warning : result["warnings"])
    fmt::print(stderr, "warning: {}\n", warning.get<std::string>());
  result.erase("warnings");
  arguments.is_json
      ? print_json(result)
      : fmt::print("{}: term {} on {}\n", arguments.name, result["term"].dump(), result.value("agent", ""));
  return OkStatus();
}

Status delete_tenant(ApiClient& api, const Arguments& arguments) {
  const StatusOr<std::string> name = resolve_name(api, arguments);
  Json request = {{"purge", arguments.purges_history}};
  if (arguments.id) request["id"] = to_string(*arguments.id);
  const Status status =
      name.ok() ? api.run_operation("DELETE", make_tenant_path(*name), request).status() : name.status();
  if (!arguments.is_repeatable || !absl::IsNotFound(status)) RETURN_IF_ERROR(status);
  if (arguments.is_json) print_json({{"name", name.value_or("")}});
  return OkStatus();
}

Status flush_tenant(ApiClient& api, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const Json result, api.send_request("POST", make_tenant_path(arguments.name, "/flush")));
  for (const Json& gap : result.value("lost_wal", Json::array())) {
    fmt::print(
        stderr,
        "baton: the current data of {} is in object storage, but its WAL from {} to {} is not, as when the "
        "bucket was replaced by an older copy. Branches and restores in that range can fail\n",
        arguments.name, gap.value("start_lsn", ""), gap.value("end_lsn", ""));
  }
  if (result.contains("wal_check_error"))
    fmt::print(stderr, "baton: the WAL of its restore points was not checked: {}\n",
               result.value("wal_check_error", ""));
  if (arguments.is_json) print_json(result);
  return OkStatus();
}

Status split_tenant(ApiClient& api, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const Json tenant, api.send_request("GET", make_tenant_path(arguments.name)));
  uint32_t count = tenant.value("shard_count", 1U);
  const uint32_t target_count = arguments.shard_count == 0 ? 2 * count : arguments.shard_count;
  if (target_count < count) {
    return make_error(StatusCode::kInvalidArgument,
                      "cannot split tenant {} into {} shards: it already has {}", arguments.name,
                      target_count, count);
  }
  for (; count < target_count; count *= 2) {
    RETURN_IF_ERROR(
        api.run_operation("POST", make_tenant_path(arguments.name, "/split"), {{"shard_count", 2 * count}})
            .status());
  }
  if (arguments.is_json) print_json({{"name", arguments.name}, {"shard_count", count}});
  return OkStatus();
}

}  // namespace

StatusOr<Json> encode_options(const proto::TenantOptions& options) {
  google::protobuf::util::JsonPrintOptions format;
  format.preserve_proto_field_names = true;
  std::string text;
  if (!proto::TenantOptions().ParseFromString(options.SerializeAsString()) ||
      !google::protobuf::util::MessageToJsonString(options, &text, format).ok())
    return absl::InvalidArgumentError("an option or a parameter is not valid UTF-8");
  Json arguments = Json::parse(text);
  // The controller adds the duration to the cluster's time, so that this machine's clock does not matter.
  const int64_t seconds =
      std::chrono::ceil<std::chrono::seconds>((options.expires_at_us() - get_unix_time_us()) * 1us).count();
  if (options.expires_at_us() != 0 && seconds <= UINT32_MAX) {
    arguments.erase("expires_at_us");
    arguments["expires_in_seconds"] = std::max<int64_t>(seconds, 1);
  }
  return arguments;
}

void add_creation_options(CLI::App* command, proto::TenantOptions& options, uint32_t& shard_count) {
  add_shards_option(command, shard_count);
  add_settings_option(command, "--set", options)->allow_extra_args(false);
  add_tenant_options(command, options);
}

void add_tenant_commands(CLI::App& tenant, CommandLine& command_line) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               Status (*action)(ApiClient&, const Arguments&)) {
    CLI::App* command = command_line.add_api_command(tenant, name, description,
                                                     [=](ApiClient& api) { return action(api, *arguments); });
    command->add_flag("--json", arguments->is_json, "Print the result as JSON");
    return command;
  };
  const auto add_name = [&](CLI::App* command) {
    command->add_option("NAME", arguments->name)->required();
    return command;
  };
  const auto add_name_or_id = [&](CLI::App* command) {
    CLI::App* group = command->add_option_group("Tenant")->require_option(1, 2);
    group->add_option("NAME", arguments->name);
    group
        ->add_option_function<std::string>(
            "--id",
            [arguments](const std::string& text) {
              arguments->id = get_or_throw("--id", parse_tenant_id(text));
            },
            "The tenant's id, as `tenant list --deleted` shows it")
        ->type_name("ID");
    return command;
  };

  CLI::App* create = add_command("create", "Create a tenant", create_tenant);
  add_shards_option(create, arguments->shard_count);
  CLI::App* branch =
      add_command("branch", "Create a writable copy-on-write tenant from another's history", create_tenant);
  branch->add_option("SOURCE", arguments->source_name)->required();
  branch->add_option("--at", arguments->branch_point, "The branch point (default: now)")
      ->type_name("TIME|LSN");
  branch->add_flag("--keep-passwords", arguments->keeps_passwords,
                   "Let the source's passwords open the branch");
  for (CLI::App* command : {create, branch}) {
    add_tenant_options(add_name(command), arguments->options);
    add_settings_option(command, "--set", arguments->options)->allow_extra_args(false);
    command->add_flag("--no-start", arguments->skips_start, "Start the compute at the first connection");
    command->add_flag("--if-not-exists", arguments->is_repeatable,
                      "Accept an existing tenant of that name unchanged");
  }

  CLI::App* set = add_name(add_command("set", "Change a tenant's parameters or options", update_tenant));
  add_settings_option(set, "SETTING", arguments->options);
  add_tenant_options(set->require_option(2, 0), arguments->options);
  set->add_option_function<std::vector<std::string>>(
         "--reset",
         [arguments](const std::vector<std::string>& names) {
           arguments->options.mutable_reset_settings()->Assign(names.begin(), names.end());
         },
         "Restore a parameter's default")
      ->type_name("PARAMETER,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  set->add_flag("--rotate-passwords", arguments->rotates_passwords,
                "Generate new passwords, which changes the URLs");

  add_name(add_command("show", "Show a tenant's options", show_tenant));
  add_command("list", "List tenants", list_tenants)
      ->add_flag("--deleted", arguments->lists_deleted, "List the tenants that can be undeleted");
  CLI::App* deletion = add_name_or_id(
      add_command("delete", "Delete a tenant; its history stays for its retention", delete_tenant));
  deletion->add_flag("--if-exists", arguments->is_repeatable, "Succeed if the tenant does not exist");
  deletion->add_flag("--purge", arguments->purges_history,
                     "Delete this tenant's history now, also if the tenant is already deleted");
  CLI::App* undeletion = add_name_or_id(
      add_command("undelete", "Recreate a deleted tenant with its data and URL", create_tenant));
  undeletion->preparse_callback([arguments](size_t) { arguments->is_undeletion = true; });
  undeletion
      ->add_option("--at", arguments->branch_point,
                   "An earlier point than the deletion; a time needs its UTC offset")
      ->type_name("TIME|LSN");
  CLI::App* restore_point =
      add_name(
          add_command("restore", "Return a tenant to an earlier point, under the same URL", restore_tenant))
          ->add_option_group("Point")
          ->require_option(1);
  restore_point->add_option("--at", arguments->branch_point, "The point to return to")->type_name("TIME|LSN");
  restore_point->add_flag("--undo", arguments->undoes_restore,
                          "Return to the state before the latest restore");
  add_name(add_command("flush", "Wait until all commits are in object storage", flush_tenant));
  add_name(add_command("split", "Double the number of page server shards, online", split_tenant))
      ->add_option("--shards", arguments->shard_count, "Double until the tenant has this many")
      ->check(CLI::IsMember({1, 2, 4, 8, 16, 32, 64, 128, 256}));
  CLI::App* swap = add_name(add_command("swap", "Replace the primary in a new term", swap_primary));
  swap->add_option("--agent", arguments->agent_id, "The agent to start it on (default: another candidate)");
  swap->add_flag("--force", arguments->forces_swap,
                 "Wait under a second for a clean stop, even if that empties unlogged tables");
}

}  // namespace baton::cli
