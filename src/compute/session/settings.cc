#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <vector>

#include "compute/session/plan_sharing.h"
#include "compute/session/setting_records.h"
#include "compute/session/setting_switch.h"
#include "compute/session/settings.h"

extern "C" {
#include "commands/trigger.h"
#include "utils/guc_hooks.h"
#include "utils/timestamp.h"
}

namespace baton::compute::session {
namespace {

/// Describes the backend's settings, apart from those in `changed_names`.
std::string installed_entry;
/// Names, because loading a library replaces the structs of its placeholders.
absl::flat_hash_set<std::string> changed_names;
bool has_changes = false;
bool is_switching = false;

/// The PgReloadTime for which the saved server defaults and `reported_defaults_hash` are valid.
TimestampTz defaults_load_time = 0;
uint64_t reported_defaults_hash = 0;
std::vector<config_generic*> reported_settings;

void handle_setting_change(config_generic* setting) {
  watch_plan_setting(setting);
  // GUC_NO_RESET marks the properties of a transaction, and the random seed.
  if (setting->context < PGC_SU_BACKEND || (setting->flags & GUC_NO_RESET) != 0) return;
  save_server_default(setting);
  if (is_switching) return;
  changed_names.emplace(setting->name);
  has_changes = true;
}

/// PostgreSQL's own hook discards all plans if the value changes.
void assign_replication_role(int value, void* extra) {
  assign_session_replication_role(value, extra);
  if (value != SessionReplicationRole) record_plan_discard(is_switching);
}

/// Returns the settings that may differ from the server's defaults, in the order of their records.
const std::vector<config_generic*>& list_session_settings() {
  static std::vector<config_generic*> settings;
  settings.clear();
  const auto add_setting = [](const char* name) {
    if (config_generic* setting = find_option(name, false, true, ERROR)) settings.push_back(setting);
  };
  EntryReader reader(installed_entry);
  while (const auto record = read_setting_record(reader)) add_setting(record->name);
  for (const std::string& name : changed_names) add_setting(name.c_str());
  std::sort(settings.begin(), settings.end(),
            [](const auto* left, const auto* right) { return pg_strcasecmp(left->name, right->name) < 0; });
  settings.erase(std::unique(settings.begin(), settings.end()), settings.end());
  return settings;
}

std::string_view encode_entry(ReportMode mode) {
  static std::string entry;
  entry.clear();
  for (config_generic* setting : list_session_settings()) append_setting_record(entry, setting, mode);
  return entry;
}

std::string_view capture_entry(ReportMode mode) {
  const std::string_view entry = encode_entry(mode);
  if (!IsTransactionOrTransactionBlock()) {
    installed_entry = entry;
    changed_names.clear();
    has_changes = false;
  }
  return entry;
}

void install_entry(std::string_view entry) {
  if (has_changes) capture_entry(ReportMode::kCollect);
  if (entry == installed_entry) return;
  const char* rejected_name = nullptr;
  is_switching = true;
  run_atomically([&] { rejected_name = switch_settings(installed_entry, entry); });
  is_switching = false;
  installed_entry = entry;
  if (rejected_name == nullptr) return;
  has_changes = true;
  ereport(
      ERROR, errcode(ERRCODE_ADMIN_SHUTDOWN),
      errmsg("cannot restore the session: its value of parameter \"%s\" is no longer valid", rejected_name));
}

void hash_reported_defaults() {
  reported_defaults_hash = 0;
  for (config_generic* setting : reported_settings) {
    if (setting->context == PGC_INTERNAL || is_authorization_setting(setting)) continue;
    char* text = ShowGUCOption(setting, /*use_units=*/false);
    reported_defaults_hash = absl::HashOf(reported_defaults_hash, std::string_view(text));
    pfree(text);
  }
  defaults_load_time = PgReloadTime;
}

}  // namespace

void install_setting_hooks() {
  int setting_count = 0;
  config_generic** settings = get_guc_variables(&setting_count);
  std::copy_if(settings, settings + setting_count, std::back_inserter(reported_settings),
               [](const auto* setting) { return (setting->flags & GUC_REPORT) != 0; });
  pfree(static_cast<void*>(settings));
  hash_reported_defaults();
  session_hooks.change_setting = handle_setting_change;
  reinterpret_cast<config_enum*>(find_option("session_replication_role", false, false, FATAL))->assign_hook =
      assign_replication_role;
}

void clear_settings() {
  install_entry({});
  if (defaults_load_time == PgReloadTime) return;
  reload_server_defaults();
  hash_reported_defaults();
}

void attach_settings() {
  if (defaults_load_time != PgReloadTime) clear_settings();
  install_entry(attached_session->settings);
  const uint64_t known_hash = attached_session->reported_defaults_hash;
  if (known_hash != reported_defaults_hash && known_hash != 0) {
    forget_reported_settings();
    BeginReportingGUCOptions();
  }
}

void forget_reported_settings() {
  for (config_generic* setting : reported_settings) guc_free(std::exchange(setting->last_reported, nullptr));
  attached_session->reported_defaults_hash = reported_defaults_hash;
}

void predict_parameter_reports(absl::FunctionRef<void(std::string_view body)> visit_report) {
  for (config_generic* setting : reported_settings) {
    if (setting->stack == nullptr && (setting->status & GUC_NEEDS_REPORT) == 0) continue;
    // The assign hooks of other settings change the internal ones, also during the commit.
    if (setting->context == PGC_INTERNAL) continue;
    std::string body = std::string(setting->name) + '\0';
    const size_t value_offset = body.size();
    append_reported_value(body, setting);
    if (setting->last_reported == nullptr || strcmp(setting->last_reported, &body[value_offset]) != 0)
      visit_report(body);
  }
}

bool has_placeholder(std::string_view prefix) {
  return std::ranges::any_of(list_session_settings(), [&](const config_generic* setting) {
    return (setting->flags & GUC_CUSTOM_PLACEHOLDER) != 0 &&
           std::string_view(setting->name).starts_with(prefix) &&
           setting->name[prefix.size()] == GUC_QUALIFIER_SEPARATOR;
  });
}

void mark_settings_changed() { has_changes = true; }

bool has_pinning_setting() {
  // Setting this, even to 0, is how a program states that it depends on the content of the backend's caches.
  static const config_generic* discard_caches = find_option("debug_discard_caches", false, false, FATAL);
  return IdleSessionTimeout > 0 || discard_caches->source > PGC_S_OVERRIDE;
}

bool may_have_pinning_setting(std::string_view settings_entry) {
  return IdleSessionTimeout > 0 ||
         std::ranges::any_of(
             std::array{"idle_session_timeout", "debug_discard_caches"},
             [&](const char* name) { return settings_entry.find(name) != std::string_view::npos; });
}

void report_settings(ChangeVisitor visit_change, ReportMode mode) {
  if (!has_changes) return;
  const std::string_view entry = capture_entry(mode);
  if (entry == attached_session->settings) return;
  if (mode == ReportMode::kCollect) attached_session->settings = entry;
  visit_change(make_key(EntryKind::kSettings), entry);
}

void report_committed_settings(ChangeVisitor visit_change) {
  if (has_changes) visit_change(make_key(EntryKind::kSettings), encode_entry(ReportMode::kCollect));
}

}  // namespace baton::compute::session
