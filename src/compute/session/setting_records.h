#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "compute/session/stored_session.h"

extern "C" {
#include "utils/guc_tables.h"
}

// The settings entry is a sequence of records, sorted by pg_strcasecmp(). It omits every setting
// that has the server's default.

namespace baton::compute::session {

struct SettingValue {
  std::string_view bytes;
  GucSource source = PGC_S_DEFAULT;
  GucContext context = PGC_INTERNAL;
  /// The role that set the value.
  Oid setter = InvalidOid;
  /// For `role` and `session_authorization`, what the name meant when it was set.
  Oid role = InvalidOid;
  bool is_superuser = false;
  /// Null means the boot value if `source` is PGC_S_DEFAULT, and the reset value otherwise.
  const char* text = nullptr;
};

struct SettingRecord {
  std::string_view bytes;
  const char* name = nullptr;
  /// PostgreSQL has checked neither the values of a placeholder nor the permission to set them.
  bool is_placeholder = false;
  /// What RESET restores, if that is not the server's default.
  std::optional<SettingValue> reset_value;
  /// The result of a SET.
  std::optional<SettingValue> current_value;
};

/// Returns nullopt at the end of the entry.
std::optional<SettingRecord> read_setting_record(EntryReader& reader);
SettingValue read_setting_value(EntryReader& reader);

/// Appends the record of `setting` as it would be after a rollback (kCollect) or a commit (kPeek).
void append_setting_record(std::string& output, config_generic* setting, ReportMode mode);
/// Appends the zero-terminated text that SHOW would return after a commit, for a setting with GUC_REPORT.
void append_reported_value(std::string& output, config_generic* setting);
void append_reset_value(std::string& output, config_generic* setting);

config_var_val get_current_value(config_generic* setting);
bool is_role_setting(const config_generic* setting);
bool is_authorization_setting(const config_generic* setting);

}  // namespace baton::compute::session
