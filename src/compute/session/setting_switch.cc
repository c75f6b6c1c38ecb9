#include "compute/session/setting_switch.h"

#include <map>

#include "compute/session/setting_records.h"

extern "C" {
#include "access/parallel.h"
#include "catalog/pg_authid_d.h"
#include "mb/pg_wchar.h"
}

namespace baton::compute::session {
namespace {

/// Below every value of client_min_messages, so that a rejected value causes no message.
constexpr int kSilentLevel = DEBUG5 - 1;

struct NameLess {
  using is_transparent = void;
  bool operator()(std::string_view left, std::string_view right) const {
    return pg_strcasecmp(left.data(), right.data()) < 0;
  }
};

/// Encoded values by name. A setting without one has its boot value.
std::map<std::string, std::string, NameLess> server_defaults;

config_generic* find_setting(const char* name, bool create_placeholder) {
  return find_option(name, create_placeholder, /*skip_errors=*/true, ERROR);
}

bool set_value(config_generic* setting, const SettingValue& value, GucContext context) {
  return set_config_with_handle(setting->name, setting, value.text, context, value.source, value.setter,
                                GUC_ACTION_SET, /*changeVal=*/true, kSilentLevel, /*is_reload=*/true) != 0;
}

/// Sets a value that PostgreSQL has accepted before, without the steps that could change or reject it now.
bool set_stored_value(config_generic* setting, const SettingValue& value) {
  // A name is truncated before its check hook escapes it, so the stored text can be longer than the limit.
  const int name_flag = setting->flags & GUC_IS_NAME;
  setting->flags &= ~name_flag;
  // The check of a Boolean can compare it with settings that still have the previous session's values. It is
  // needed only if it computes `extra`.
  auto* boolean = setting->vartype == PGC_BOOL && setting->extra == nullptr
                      ? reinterpret_cast<config_bool*>(setting)
                      : nullptr;
  const GucBoolCheckHook check_hook =
      boolean != nullptr ? std::exchange(boolean->check_hook, nullptr) : nullptr;
  const bool is_accepted = set_value(setting, value, setting->context);
  if (boolean != nullptr) boolean->check_hook = check_hook;
  setting->flags |= name_flag;
  return is_accepted;
}

/// A session keeps its role after that is renamed, revoked or dropped. PostgreSQL's parallel workers
/// have the same requirement, so their way of bypassing the catalog serves here.
bool set_role_value(config_generic* setting, const SettingValue& value) {
  if (is_role_setting(setting)) {
    SetCurrentRoleId(value.role, value.is_superuser);
  } else {
    SetSessionAuthorization(value.role, value.is_superuser);
  }
  InitializingParallelWorker = true;
  const bool is_accepted = set_value(setting, value, setting->context);
  InitializingParallelWorker = false;
  return is_accepted;
}

/// Sets a value whose permission was checked when the session set it.
bool restore_value(config_generic* setting, const SettingValue& value) {
  if (value.text != nullptr && strcmp(setting->name, "client_encoding") == 0) {
    // Conversion functions can be looked up only in a transaction, and are cached afterwards.
    const int encoding = pg_valid_client_encoding(value.text);
    if (PrepareClientEncoding(encoding) < 0) run_in_transaction([&] { PrepareClientEncoding(encoding); });
  }
  const bool names_role =
      value.text != nullptr && (is_role_setting(setting) || is_authorization_setting(setting));
  if (!(names_role ? set_role_value(setting, value) : set_stored_value(setting, value))) return false;
  setting->scontext = value.context;
  if (value.source <= PGC_S_OVERRIDE) setting->reset_scontext = value.context;
  return true;
}

/// Sets both the reset value and the current value, whatever the priority of their present sources.
bool restore_reset_value(config_generic* setting, const SettingValue& value) {
  save_server_default(setting);
  if (setting->source != PGC_S_DEFAULT) dlist_delete(&setting->nondef_link);
  setting->source = setting->reset_source = PGC_S_DEFAULT;
  return restore_value(setting, value);
}

void reset_current_value(config_generic* setting) {
  set_value(setting, {.source = PGC_S_SESSION}, setting->context);
}

void restore_server_default(config_generic* setting) {
  // Every session of this backend has the same login role.
  if (is_authorization_setting(setting)) return reset_current_value(setting);
  // Nothing may have changed the setting since its library was loaded.
  save_server_default(setting);
  if (const auto saved = server_defaults.find(setting->name); saved != server_defaults.end()) {
    EntryReader reader(saved->second);
    if (restore_reset_value(setting, read_setting_value(reader))) return;
  }
  // A library ignores an invalid default that was saved from its placeholder.
  if (!restore_reset_value(setting, {.setter = BOOTSTRAP_SUPERUSERID})) {
    ereport(FATAL, errmsg("cannot restore the default of parameter \"%s\"", setting->name));
  }
}

/// The session set a placeholder, but another session has loaded the library that defines the setting.
/// As when PostgreSQL loads a library, invalid and forbidden values are ignored.
void apply_unchecked_values(config_generic* setting, const SettingRecord& record) {
  restore_server_default(setting);
  run_in_transaction([&] {
    for (const auto& value : {record.reset_value, record.current_value}) {
      if (value) set_value(setting, *value, value->context);
    }
  });
}

bool apply_values(config_generic* setting, const SettingRecord& old_record, const SettingRecord& new_record) {
  const std::string_view old_reset = old_record.reset_value.value_or(SettingValue{}).bytes;
  if (new_record.reset_value.value_or(SettingValue{}).bytes != old_reset ||
      (!old_reset.empty() && old_record.is_placeholder != new_record.is_placeholder)) {
    if (!new_record.reset_value) {
      restore_server_default(setting);
    } else if (!restore_reset_value(setting, *new_record.reset_value)) {
      return false;
    }
  } else if (!new_record.current_value) {
    reset_current_value(setting);
  }
  return !new_record.current_value || restore_value(setting, *new_record.current_value);
}

/// The client of the new session already knows the value.
void suppress_report(config_generic* setting) {
  if ((setting->flags & GUC_REPORT) == 0) return;
  char* text = ShowGUCOption(setting, /*use_units=*/false);
  guc_free(std::exchange(setting->last_reported, guc_strdup(ERROR, text)));
  pfree(text);
}

/// A record without a name stands for the server's default.
bool switch_setting(const SettingRecord& old_record, const SettingRecord& new_record) {
  const bool is_removal = new_record.name == nullptr;
  config_generic* setting = find_setting(is_removal ? old_record.name : new_record.name, !is_removal);
  // Loading a library removes the unknown placeholders that have its prefix.
  if (setting == nullptr) return is_removal || new_record.is_placeholder;

  const bool is_placeholder = (setting->flags & GUC_CUSTOM_PLACEHOLDER) != 0;
  bool is_accepted = true;
  if (new_record.is_placeholder && !is_placeholder) {
    apply_unchecked_values(setting, new_record);
  } else if (!apply_values(setting, old_record, new_record)) {
    restore_server_default(setting);
    is_accepted = false;
  }
  suppress_report(setting);
  if (is_role_setting(setting) || is_authorization_setting(setting)) {
    suppress_report(find_setting("is_superuser", false));
  }
  if (is_removal && is_placeholder && setting->reset_source == PGC_S_DEFAULT) RemoveGUCPlaceholder(setting);
  return is_accepted;
}

/// Orders the next records of two entries. Placeholders whose names differ in case only are one setting,
/// so the old one must be removed first.
int compare_records(const std::optional<SettingRecord>& old_record,
                    const std::optional<SettingRecord>& new_record) {
  if (!old_record || !new_record) return old_record ? -1 : 1;
  if (strcmp(old_record->name, new_record->name) == 0) return 0;
  return pg_strcasecmp(old_record->name, new_record->name) > 0 ? 1 : -1;
}

}  // namespace

void save_server_default(config_generic* setting) {
  if (setting->reset_source == PGC_S_DEFAULT || setting->reset_source >= PGC_S_GLOBAL) return;
  if (!server_defaults.contains(setting->name)) append_reset_value(server_defaults[setting->name], setting);
}

void reload_server_defaults() {
  ProcessConfigFile(PGC_SIGHUP);
  server_defaults.clear();
}

const char* switch_settings(std::string_view old_entry, std::string_view new_entry) {
  EntryReader old_reader(old_entry);
  EntryReader new_reader(new_entry);
  std::optional<SettingRecord> old_record = read_setting_record(old_reader);
  std::optional<SettingRecord> new_record = read_setting_record(new_reader);
  const char* rejected_name = nullptr;
  while (old_record || new_record) {
    const int order = compare_records(old_record, new_record);
    const SettingRecord source = order <= 0 ? *old_record : SettingRecord{};
    const SettingRecord target = order >= 0 ? *new_record : SettingRecord{};
    if (source.bytes != target.bytes && !switch_setting(source, target)) rejected_name = target.name;
    if (order <= 0) old_record = read_setting_record(old_reader);
    if (order >= 0) new_record = read_setting_record(new_reader);
  }
  return rejected_name;
}

}  // namespace baton::compute::session
