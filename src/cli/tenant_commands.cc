#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "catalog/candidates.h"
#include "cli/commands.h"
#include "cli/deleted_tenants.h"
#include "cli/point_in_time.h"
#include "cli/table.h"
#include "cli/tenant_access.h"
#include "cluster_status/tenant_record.h"
#include "consensus/swap_policy.h"
#include "log_client/log_reader.h"
#include "protocol/agent.pb.h"
#include "protocol/controller.pb.h"
#include "protocol/disaster_recovery.pb.h"
#include "protocol/planned_swap.pb.h"

namespace baton::cli {
namespace {

using cluster_status::describe_record;

constexpr Duration kFlushTimeout = 1h;
constexpr Duration kSwapTimeout = 30s;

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
      ->type_name("NAME");
  command->add_flag_function(
      "--protect,!--no-protect", [&options](int64_t count) { options.set_is_protected(count > 0); },
      "Refuse a deletion, a restore and a shorter retention");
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
            options.set_memory_limit_bytes(get_or_throw("--memory", parse_size(text)));
          },
          "Memory limit of each compute, half of it for shared_buffers; 0 is no limit")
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

Status set_branch_point(ClusterClient& cluster, const std::string& text,
                        proto::CreateTenantRequest& request) {
  if (const auto lsn = parse_lsn(text); lsn.ok()) {
    request.set_source_lsn(lsn->value);
    return OkStatus();
  }
  StatusOr<int64_t> time_us = parse_absolute_time_us(text);
  // A deleted tenant cannot be asked for its time zone, which ALTER DATABASE may have set.
  if (!time_us.ok() && !request.is_undeletion()) {
    ASSIGN_OR_RETURN(const proto::TenantRecord source, cluster.find_tenant(request.source_name()));
    time_us = parse_time_us(cluster, source, text);
  }
  RETURN_IF_ERROR(
      add_context(time_us.status(), fmt::format("cannot read --at {:?} as an LSN or a time", text)));
  request.set_source_time_us(*time_us);
  return OkStatus();
}

StatusOr<std::string> resolve_name(ClusterClient& cluster, const Arguments& arguments) {
  return arguments.name.empty() && arguments.id ? find_tenant_name(cluster, *arguments.id) : arguments.name;
}

Status create_tenant(ClusterClient& cluster, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::string name, resolve_name(cluster, arguments));
  RETURN_IF_ERROR(validate_tenant_name(name));
  proto::CreateTenantRequest request;
  request.set_name(name);
  if (arguments.id) request.set_deleted_tenant_id(arguments.id->value);
  *request.mutable_options() = arguments.options;
  request.set_shard_count(arguments.shard_count);
  request.set_source_name(arguments.source_name);
  request.set_is_undeletion(arguments.is_undeletion);
  request.set_keep_passwords(arguments.keeps_passwords);
  if (arguments.branch_point) RETURN_IF_ERROR(set_branch_point(cluster, *arguments.branch_point, request));
  auto tenant = cluster.call_role<proto::TenantRecord>("controller", request, kControllerTimeout);
  if (arguments.is_repeatable && absl::IsAlreadyExists(tenant.status())) {
    if (auto existing_tenant = cluster.find_tenant(arguments.name); existing_tenant.ok())
      tenant = existing_tenant;
  }
  RETURN_IF_ERROR(tenant.status());
  if (!arguments.skips_start) RETURN_IF_ERROR(wait_until_serving(cluster, *tenant));
  if (arguments.is_json) print_json(describe_record(*tenant));
  return OkStatus();
}

Status restore_tenant(ClusterClient& cluster, const Arguments& arguments) {
  proto::RestoreTenantRequest request;
  request.mutable_point()->set_source_name(arguments.name);
  if (arguments.branch_point)
    RETURN_IF_ERROR(set_branch_point(cluster, *arguments.branch_point, *request.mutable_point()));
  ASSIGN_OR_RETURN(const auto result,
                   cluster.call_role<proto::TenantRecovery>("controller", request, kFlushTimeout));
  if (!result.unconfirmed_nodes().empty())
    fmt::print(stderr, "baton: these nodes have not confirmed the restore: {}\n",
               fmt::join(result.unconfirmed_nodes(), ", "));
  ASSIGN_OR_RETURN(const auto tenant, cluster.find_tenant(arguments.name));
  RETURN_IF_ERROR(wait_until_serving(cluster, tenant));
  const std::string start_lsn = to_string(Lsn(result.end_lsn()));
  arguments.is_json ? print_json({{"name", tenant.name()}, {"start_lsn", start_lsn}})
                    : fmt::print("{}: restored to {}\n", tenant.name(), start_lsn);
  return OkStatus();
}

Status update_tenant(ClusterClient& cluster, const Arguments& arguments) {
  proto::UpdateTenantRequest request;
  request.set_name(arguments.name);
  *request.mutable_options() = arguments.options;
  request.set_rotate_passwords(arguments.rotates_passwords);
  ASSIGN_OR_RETURN(const auto tenant,
                   cluster.call_role<proto::TenantRecord>("controller", request, kControllerTimeout));
  // A suspended tenant may have subscriptions that this level lets run. A connection resumes it.
  const bool raises_level = std::ranges::any_of(arguments.options.settings(), [](const auto& setting) {
    return absl::EqualsIgnoreCase(setting.first, "wal_level") && setting.second == "logical";
  });
  if (raises_level) {
    const StatusOr<std::string> url = make_tenant_url(cluster, tenant, {.is_admin = true});
    if (const Status status = url.ok() ? run_query(*url, "SELECT 1").status() : url.status(); !status.ok())
      fmt::print(stderr, "baton: if the tenant is suspended, connect to it to start its subscriptions: {}\n",
                 status);
  }
  if (arguments.is_json) print_json(describe_record(tenant));
  return OkStatus();
}

Status list_tenants(ClusterClient& cluster, const Arguments& arguments) {
  if (arguments.lists_deleted) return print_deleted_tenants(cluster, arguments.is_json);
  ASSIGN_OR_RETURN(const auto* catalog, cluster.get_catalog());
  Json tenants = Json::array();
  for (const auto& tenant : catalog->tenants()) {
    if (tenant.state() == proto::TenantRecord::ACTIVE) tenants.push_back(describe_record(tenant));
  }
  arguments.is_json ? print_json(tenants)
                    : print_table(tenants, {"name", "timeline", "replica_count", "shard_count", "id"});
  return OkStatus();
}

/// Asks the live candidates in turn. The request names the term to replace, so at most one swap succeeds.
StatusOr<proto::Writer> request_primary(ClusterClient& cluster, std::vector<proto::NodeRecord> candidates,
                                        const proto::StartPrimaryRequest& request) {
  std::vector<std::string> errors;
  while (!candidates.empty()) {
    const auto agent =
        cluster.select_live_node(candidates, errors.empty() ? "candidate agent" : "other candidate");
    if (!agent.ok()) {
      errors.emplace_back(agent.status().message());
      break;
    }
    auto writer =
        cluster.run(cluster.get_client().call<proto::Writer>(agent->address(), request, kSwapTimeout));
    // The primary has refused to lose its unlogged rows, which no other candidate changes.
    if (writer.ok() || absl::IsDataLoss(writer.status())) return writer;
    errors.emplace_back(writer.status().message());
    std::erase_if(candidates, [&](const auto& candidate) { return candidate.node().id() == agent->id(); });
  }
  return make_error(StatusCode::kUnavailable, "{}", fmt::join(errors, "; "));
}

/// A primary can crash or be fenced during its clean stop. That is an error if `expects_clean_stop`.
Status report_emptied_tables(ClusterClient& cluster, const proto::TenantRecord& tenant,
                             const proto::NodeAddress& agent, bool expects_clean_stop) {
  proto::GetSwapResultRequest request;
  request.set_timeline(tenant.timeline());
  const auto result = cluster.run(cluster.get_client().call<proto::SwapResult>(agent.address(), request, 5s));
  if (!result.ok()) {
    fmt::print(stderr, "warning: cannot tell whether the swap kept unlogged tables: {}\n", result.status());
  } else if (result->has_emptied_unlogged_relations()) {
    const std::string message =
        fmt::format("{} has a new primary, but empty unlogged tables: the previous one did not stop cleanly",
                    tenant.name());
    if (expects_clean_stop) return absl::DataLossError(message);
    fmt::print(stderr, "warning: {}\n", message);
  }
  return OkStatus();
}

Status swap_primary(ClusterClient& cluster, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto tenant, cluster.find_tenant(arguments.name));
  ASSIGN_OR_RETURN(const auto states,
                   cluster.run(log_client::read_quorum_states(
                       &cluster.get_client(), TimelineId(tenant.timeline()), tenant.keepers(), 5s)));
  const auto& newest = *std::ranges::max_element(states, {}, &proto::LogState::term);

  ASSIGN_OR_RETURN(const auto agents, cluster.list_nodes("agent"));
  std::vector<proto::NodeRecord> candidates;
  for (const std::string& id : catalog::rank_candidates(tenant)) {
    if (!arguments.agent_id.empty() && id != arguments.agent_id) continue;
    std::ranges::copy_if(agents, std::back_inserter(candidates),
                         [&](const auto& agent) { return agent.node().id() == id; });
  }
  if (candidates.empty()) {
    return make_error(StatusCode::kInvalidArgument, "agent {:?} is not among the candidates of tenant {}: {}",
                      arguments.agent_id, tenant.name(), fmt::join(tenant.agents(), ", "));
  }
  std::ranges::stable_partition(
      candidates, [&](const auto& agent) { return agent.node().id() != newest.writer().agent_id(); });

  proto::StartPrimaryRequest request;
  request.set_timeline(tenant.timeline());
  request.set_replaces_term(newest.term());
  request.set_reason("baton tenant swap");
  request.set_drain_timeout_ms(
      to_milliseconds((arguments.forces_swap ? consensus::kUrgentDrain : consensus::kForcedDrain).timeout));
  ASSIGN_OR_RETURN(const auto writer, request_primary(cluster, std::move(candidates), request));
  const auto agent =
      std::ranges::find(agents, writer.agent_id(), [](const auto& record) { return record.node().id(); });
  if (agent != agents.end()) {
    const bool was_live = newest.writer().phase() == proto::Writer::READY &&
                          !std::ranges::all_of(states, &proto::LogState::is_writer_silent);
    RETURN_IF_ERROR(
        report_emptied_tables(cluster, tenant, agent->node(), !arguments.forces_swap && was_live));
  }
  arguments.is_json
      ? print_json({{"name", tenant.name()}, {"term", writer.term()}, {"agent", writer.agent_id()}})
      : fmt::print("{}: term {} on {}\n", tenant.name(), writer.term(), writer.agent_id());
  return OkStatus();
}

Status delete_tenant(ClusterClient& cluster, const Arguments& arguments) {
  const StatusOr<std::string> name = resolve_name(cluster, arguments);
  proto::DeleteTenantRequest request;
  request.set_name(name.value_or(""));
  request.set_purges_history(arguments.purges_history);
  if (arguments.id) request.set_tenant_id(arguments.id->value);
  const Status status = name.ok()
                            ? cluster.call_role<proto::Empty>("controller", request, kFlushTimeout).status()
                            : name.status();
  if (!arguments.is_repeatable || !absl::IsNotFound(status)) RETURN_IF_ERROR(status);
  if (arguments.is_json) print_json({{"name", request.name()}});
  return OkStatus();
}

Status flush_tenant(ClusterClient& cluster, const Arguments& arguments) {
  proto::FlushTenantRequest request;
  request.set_name(arguments.name);
  RETURN_IF_ERROR(cluster.call_role<proto::Empty>("controller", request, kFlushTimeout).status());
  if (arguments.is_json) print_json({{"name", arguments.name}});
  return OkStatus();
}

Status split_tenant(ClusterClient& cluster, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto tenant, cluster.find_tenant(arguments.name));
  uint32_t count = tenant.shards_size();
  const uint32_t target_count = arguments.shard_count == 0 ? 2 * count : arguments.shard_count;
  if (target_count < count) {
    return make_error(StatusCode::kInvalidArgument,
                      "cannot split tenant {} into {} shards: it already has {}", tenant.name(), target_count,
                      count);
  }
  for (; count < target_count; count *= 2) {
    proto::SplitTenantRequest request;
    request.set_name(arguments.name);
    request.set_new_shard_count(2 * count);
    RETURN_IF_ERROR(cluster.call_role<proto::Empty>("controller", request, kFlushTimeout).status());
  }
  if (arguments.is_json) print_json({{"name", arguments.name}, {"shard_count", count}});
  return OkStatus();
}

}  // namespace

void add_creation_options(CLI::App* command, proto::TenantOptions& options, uint32_t& shard_count) {
  add_shards_option(command, shard_count);
  add_settings_option(command, "--set", options)->allow_extra_args(false);
  add_tenant_options(command, options);
}

void add_tenant_commands(CLI::App& tenant, CommandLine& command_line) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               Status (*action)(ClusterClient&, const Arguments&)) {
    CLI::App* command = command_line.add_cluster_command(
        tenant, name, description, [=](ClusterClient& cluster) { return action(cluster, *arguments); });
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
      ->type_name("PARAMETER")
      ->allow_extra_args(false);
  set->add_flag("--rotate-passwords", arguments->rotates_passwords,
                "Generate new passwords, which changes the URLs");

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
  restore_point->add_flag("--undo")->description("Return to the state before the latest restore");
  add_name(add_command("flush", "Wait until all commits are in object storage", flush_tenant));
  add_name(add_command("split", "Double the number of page server shards, online", split_tenant))
      ->add_option("--shards", arguments->shard_count, "Double until the tenant has this many")
      ->check(CLI::IsMember({1, 2, 4, 8, 16, 32, 64}));
  CLI::App* swap = add_name(add_command("swap", "Replace the primary in a new term", swap_primary));
  swap->add_option("--agent", arguments->agent_id, "The agent to start it on (default: another candidate)");
  swap->add_flag("--force", arguments->forces_swap,
                 "Wait under a second for a clean stop, even if that empties unlogged tables");
}

}  // namespace baton::cli
