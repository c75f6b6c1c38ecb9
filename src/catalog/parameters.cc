#include "catalog/parameters.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>

#include "catalog/extensions.h"

namespace baton::catalog {
namespace {

constexpr size_t kMaxNameLength = 127;
constexpr size_t kMaxValueLength = 4096;
constexpr int kMinConnectionCount = 5;
/// pg_cron's launcher and the default of cron.max_running_jobs.
constexpr int kCronWorkerCount = 1 + 5;
constexpr const char* kPreloadParameter = "shared_preload_libraries";

struct Refusal {
  /// A name, or a prefix followed by '*'.
  std::string_view pattern;
  std::string_view reason;
};

constexpr std::string_view kSetByAgent = "the agent sets it for each compute";
constexpr std::string_view kSetByProxy = "the proxy sets it for each connection";
constexpr std::string_view kReplicatedByKeepers = "keepers replicate and archive the WAL";
constexpr std::string_view kHidesCorruption = "it would turn a damaged page into a wrong result";
constexpr std::string_view kBlocksAgent = "it could lock the agent out of the compute";

constexpr std::array kRefusals = {
    Refusal{"include*", "it is a configuration file directive"},
    Refusal{"listen_addresses", kSetByAgent},
    Refusal{"port", kSetByAgent},
    Refusal{"unix_socket_*", kSetByAgent},
    Refusal{"data_directory", kSetByAgent},
    Refusal{"config_file", kSetByAgent},
    Refusal{"hba_file", kSetByAgent},
    Refusal{"ident_file", kSetByAgent},
    Refusal{"external_pid_file", kSetByAgent},
    Refusal{"dynamic_library_path", kSetByAgent},
    Refusal{"shared_memory_type", kSetByAgent},
    Refusal{"logging_collector", kSetByAgent},
    Refusal{"log_destination", kSetByAgent},
    Refusal{"baton.configuration_version", kSetByAgent},
    Refusal{"baton.reserved_disk", kSetByAgent},
    Refusal{"baton.max_idle_memory", kSetByAgent},
    Refusal{"baton.min_buffers", "use the option --memory MIN..MAX"},
    Refusal{"baton.storage_quota", "use the option --storage-quota"},
    Refusal{"baton.xid_stop_margin", kSetByAgent},
    Refusal{"ssl*", "proxies terminate TLS"},
    Refusal{"baton.tenant", kSetByProxy},
    Refusal{"baton.proxy_token", kSetByProxy},
    Refusal{"baton.channel_binding", kSetByProxy},
    Refusal{"baton.min_replay_lsn", kSetByProxy},
    Refusal{"baton.wait_timeout_ms", kSetByProxy},
    Refusal{"archive_*", kReplicatedByKeepers},
    Refusal{"restore_command", kReplicatedByKeepers},
    Refusal{"recovery_*", kReplicatedByKeepers},
    Refusal{"primary_*", kReplicatedByKeepers},
    Refusal{"synchronous_standby_names", kReplicatedByKeepers},
    Refusal{"synchronized_standby_slots", kReplicatedByKeepers},
    Refusal{"sync_replication_slots", kReplicatedByKeepers},
    Refusal{"wal_skip_threshold", kReplicatedByKeepers},
    Refusal{"debug_io_direct", "a compute has no durable files"},
    Refusal{"zero_damaged_pages", kHidesCorruption},
    Refusal{"ignore_invalid_pages", kHidesCorruption},
    Refusal{"ignore_checksum_failure", kHidesCorruption},
    Refusal{"superuser_reserved_connections", kBlocksAgent},
    Refusal{"session_preload_libraries", kBlocksAgent},
    Refusal{"local_preload_libraries", kBlocksAgent},
    Refusal{"pre_auth_delay", kBlocksAgent},
    Refusal{"post_auth_delay", kBlocksAgent},
    Refusal{"send_abort_for_*", "core dumps would delay a swap"},
};

bool matches_pattern(std::string_view name, std::string_view pattern) {
  return pattern.ends_with('*') ? name.starts_with(pattern.substr(0, pattern.size() - 1)) : name == pattern;
}

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalpha(name.front()) &&
         std::all_of(name.begin(), name.end(), [](char character) {
           return absl::ascii_isalnum(character) || character == '_' || character == '.';
         });
}

Status make_refusal(std::string_view name, std::string_view reason) {
  return make_error(StatusCode::kInvalidArgument, "cannot set parameter \"{}\": {}", name, reason);
}

}  // namespace

const Parameters& get_fixed_parameters() {
  static const Parameters parameters = {
      {"allow_alter_system", "off"},
      {"archive_mode", "off"},
      {"checkpoint_timeout", "30s"},
      {"dynamic_shared_memory_type", "mmap"},
      {"fsync", "off"},
      {"full_page_writes", "off"},
      {"hot_standby", "on"},
      {"max_replication_slots", "0"},
      {"max_wal_senders", "0"},
      {"recovery_prefetch", "off"},
      {"restart_after_crash", "off"},
      {"summarize_wal", "off"},
      {"track_commit_timestamp", "off"},
      {"wal_level", "replica"},
      {"wal_log_hints", "off"},
  };
  return parameters;
}

const Parameters& get_default_parameters() {
  static const Parameters parameters = {
      {"datestyle", "iso, mdy"},
      {"default_text_search_config", "pg_catalog.english"},
      {"effective_io_concurrency", "32"},
      {"hot_standby_feedback", "on"},
      {"log_checkpoints", "off"},
      {"log_timezone", "UTC"},
      {"maintenance_io_concurrency", "32"},
      {"max_connections", "300"},
      {"max_logical_replication_workers", "0"},
      {"max_prepared_transactions", "100"},
      {"max_worker_processes", "13"},
      {"shared_buffers", "1GB"},
      // For logins, superusers and requests that only prepare statements.
      {"superuser_reserved_connections", "2"},
      // A backend whose proxy's machine has vanished releases its locks after 10 s instead of 2 h.
      {"tcp_keepalives_count", "5"},
      {"tcp_keepalives_idle", "5"},
      {"tcp_keepalives_interval", "1"},
      {"timezone", "UTC"},
  };
  return parameters;
}

Status check_parameter_name(std::string_view name) {
  if (is_valid_name(name)) return OkStatus();
  return make_refusal(name, "a name consists of letters, digits, '_' and '.'");
}

Status check_parameter(std::string_view name, std::string_view value) {
  RETURN_IF_ERROR(check_parameter_name(name));
  if (value.size() > kMaxValueLength || std::any_of(value.begin(), value.end(), absl::ascii_iscntrl)) {
    return make_refusal(
        name, fmt::format("a value has at most {} bytes and no control character", kMaxValueLength));
  }
  const std::string lower_name = absl::AsciiStrToLower(std::string(name));
  if (lower_name == "wal_level") {
    if (value == "replica" || value == "logical") return OkStatus();
    return make_refusal(name, R"(Baton requires the value "replica" or "logical")");
  }
  if (const auto fixed = get_fixed_parameters().find(lower_name); fixed != get_fixed_parameters().end()) {
    if (fixed->second == value) return OkStatus();
    return make_refusal(name, fmt::format("Baton requires the value \"{}\"", fixed->second));
  }
  if (lower_name == "max_connections" &&
      std::strtod(std::string(value).c_str(), nullptr) < kMinConnectionCount)
    return make_refusal(name, fmt::format("the minimum is {}", kMinConnectionCount));
  for (const Refusal& refusal : kRefusals) {
    if (matches_pattern(lower_name, refusal.pattern)) return make_refusal(name, refusal.reason);
  }
  return OkStatus();
}

bool has_logical_wal(const proto::TenantRecord& tenant) {
  return std::any_of(tenant.settings().begin(), tenant.settings().end(), [](const auto& setting) {
    return absl::EqualsIgnoreCase(setting.first, "wal_level") && setting.second == "logical";
  });
}

Parameters get_effective_parameters(const proto::TenantRecord& tenant) {
  Parameters parameters = get_default_parameters();
  const bool is_logical = has_logical_wal(tenant);
  if (is_logical) {
    parameters["max_logical_replication_workers"] = "8";
    parameters["max_slot_wal_keep_size"] = "256GB";
    // The default, those workers and their launcher.
    parameters["max_worker_processes"] = "22";
    parameters["wal_retrieve_retry_interval"] = "1s";
  }
  if (preloads_library(tenant, "pg_cron")) {
    parameters[kCronDatabaseParameter] = tenant.name();
    // A compute accepts connections only from proxies.
    parameters["cron.use_background_workers"] = "on";
    std::string& worker_count = parameters["max_worker_processes"];
    worker_count = std::to_string(std::stoi(worker_count) + kCronWorkerCount);
  }
  for (const auto& [name, value] : tenant.settings()) parameters[absl::AsciiStrToLower(name)] = value;
  for (const auto& [name, value] : get_fixed_parameters()) parameters[name] = value;
  if (is_logical) {
    // These are fixed because a compute does not start with a limit below the number of stored slots.
    parameters["max_replication_slots"] = parameters["max_wal_senders"] = "32";
    parameters["wal_level"] = "logical";
  }
  std::string& libraries = parameters[kPreloadParameter];
  libraries = libraries.empty() ? "baton" : "baton," + libraries;
  return parameters;
}

std::string render_configuration(const Parameters& parameters) {
  std::string text;
  for (const auto& [name, value] : parameters) {
    text += fmt::format("{} = '{}'\n", name, absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"'", "''"}}));
  }
  return text;
}

}  // namespace baton::catalog
