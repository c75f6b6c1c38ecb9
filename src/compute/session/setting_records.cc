#include <fmt/format.h>

#include "compute/session/setting_records.h"

extern "C" {
#include "pgtime.h"
}

namespace baton::compute::session {
namespace {

constexpr uint8_t kIsPlaceholder = 1;
constexpr uint8_t kHasResetValue = 2;
constexpr uint8_t kHasCurrentValue = 4;

/// The layout of role_auth_extra, which is private to PostgreSQL's variable.c.
struct RoleExtra {
  Oid role;
  bool is_superuser;
};

struct TypedValues {
  config_var_val current;
  config_var_value reset;
};

template <class Config, class Value>
TypedValues get_typed_values(config_generic* setting, Value config_var_val::* member) {
  const auto* config = reinterpret_cast<const Config*>(setting);
  TypedValues values = {.reset = {.extra = config->reset_extra}};
  values.current.*member = *config->variable;
  values.reset.val.*member = config->reset_val;
  return values;
}

TypedValues get_values(config_generic* setting) {
  switch (setting->vartype) {
    case PGC_BOOL:
      return get_typed_values<config_bool>(setting, &config_var_val::boolval);
    case PGC_INT:
      return get_typed_values<config_int>(setting, &config_var_val::intval);
    case PGC_REAL:
      return get_typed_values<config_real>(setting, &config_var_val::realval);
    case PGC_STRING:
      return get_typed_values<config_string>(setting, &config_var_val::stringval);
    case PGC_ENUM:
      return get_typed_values<config_enum>(setting, &config_var_val::enumval);
  }
  pg_unreachable();
}

/// Unlike SHOW, this loses no precision and calls no show hook.
void append_value_text(std::string& output, config_generic* setting, config_var_val value) {
  switch (setting->vartype) {
    case PGC_BOOL:
      output += value.boolval ? "on" : "off";
      break;
    case PGC_INT:
      fmt::format_to(std::back_inserter(output), "{}", value.intval);
      break;
    case PGC_REAL:
      fmt::format_to(std::back_inserter(output), "{}", value.realval);
      break;
    case PGC_STRING:
      output += value.stringval != nullptr ? value.stringval : "";
      break;
    case PGC_ENUM:
      output += config_enum_lookup_by_value(reinterpret_cast<config_enum*>(setting), value.enumval);
      break;
  }
  output.push_back('\0');
}

void append_setting_value(std::string& output, config_generic* setting, config_var_value value,
                          GucSource source, GucContext context, Oid setter) {
  const bool names_role =
      value.extra != nullptr && (is_role_setting(setting) || is_authorization_setting(setting));
  const RoleExtra extra = names_role ? *static_cast<const RoleExtra*>(value.extra) : RoleExtra{};
  append_value(output, static_cast<uint8_t>(source));
  append_value(output, static_cast<uint8_t>(context));
  append_value(output, setter);
  append_value(output, extra.role);
  append_value(output, static_cast<uint8_t>(extra.is_superuser));
  append_value_text(output, setting, value.val);
}

/// Returns a stack entry whose `prior` fields describe `setting` after the transaction has ended.
GucStack get_state_after_transaction(config_generic* setting, ReportMode mode) {
  const GucStack* outermost = setting->stack;
  while (outermost != nullptr && outermost->prev != nullptr) outermost = outermost->prev;
  const bool is_commit = mode == ReportMode::kPeek;
  if (outermost == nullptr || (is_commit && outermost->state == GUC_SET)) {
    return {.source = setting->source,
            .scontext = setting->scontext,
            .srole = setting->srole,
            .prior = {get_current_value(setting), setting->extra}};
  }
  if (is_commit && outermost->state == GUC_SET_LOCAL) {
    return {.source = PGC_S_SESSION,
            .scontext = outermost->masked_scontext,
            .srole = outermost->masked_srole,
            .prior = outermost->masked};
  }
  return *outermost;
}

std::string_view get_consumed_bytes(std::string_view start, const EntryReader& reader) {
  return start.substr(0, start.size() - reader.get_remaining().size());
}

}  // namespace

void append_reported_value(std::string& output, config_generic* setting) {
  const config_var_value value = get_state_after_transaction(setting, ReportMode::kPeek).prior;
  if (std::string_view(setting->name) != "TimeZone") return append_value_text(output, setting, value.val);
  output.append(pg_get_timezone_name(*static_cast<pg_tz**>(value.extra))).push_back('\0');
}

SettingValue read_setting_value(EntryReader& reader) {
  const std::string_view start = reader.get_remaining();
  SettingValue value = {.source = static_cast<GucSource>(reader.read_value<uint8_t>()),
                        .context = static_cast<GucContext>(reader.read_value<uint8_t>()),
                        .setter = reader.read_value<Oid>(),
                        .role = reader.read_value<Oid>(),
                        .is_superuser = reader.read_value<uint8_t>() != 0,
                        .text = reader.read_text()};
  value.bytes = get_consumed_bytes(start, reader);
  return value;
}

std::optional<SettingRecord> read_setting_record(EntryReader& reader) {
  if (reader.is_at_end()) return std::nullopt;
  const std::string_view start = reader.get_remaining();
  SettingRecord record = {.name = reader.read_text()};
  const auto flags = reader.read_value<uint8_t>();
  record.is_placeholder = (flags & kIsPlaceholder) != 0;
  if ((flags & kHasResetValue) != 0) record.reset_value = read_setting_value(reader);
  if ((flags & kHasCurrentValue) != 0) record.current_value = read_setting_value(reader);
  record.bytes = get_consumed_bytes(start, reader);
  return record;
}

void append_setting_record(std::string& output, config_generic* setting, ReportMode mode) {
  const GucStack state = get_state_after_transaction(setting, mode);
  uint8_t flags = 0;
  // A placeholder without a value matters too: current_setting() returns '' for it, and NULL otherwise.
  if ((setting->flags & GUC_CUSTOM_PLACEHOLDER) != 0) flags |= kIsPlaceholder;
  if ((setting->reset_source >= PGC_S_GLOBAL && setting->reset_source <= PGC_S_CLIENT) ||
      is_authorization_setting(setting)) {
    flags |= kHasResetValue;
  }
  if (state.source > PGC_S_OVERRIDE) flags |= kHasCurrentValue;
  if (flags == 0) return;

  append_text(output, setting->name);
  append_value(output, flags);
  if ((flags & kHasResetValue) != 0) append_reset_value(output, setting);
  if ((flags & kHasCurrentValue) != 0) {
    append_setting_value(output, setting, state.prior, state.source, state.scontext, state.srole);
  }
}

void append_reset_value(std::string& output, config_generic* setting) {
  append_setting_value(output, setting, get_values(setting).reset, setting->reset_source,
                       setting->reset_scontext, setting->reset_srole);
}

config_var_val get_current_value(config_generic* setting) { return get_values(setting).current; }

bool is_role_setting(const config_generic* setting) { return strcmp(setting->name, "role") == 0; }

bool is_authorization_setting(const config_generic* setting) {
  return strcmp(setting->name, "session_authorization") == 0;
}

}  // namespace baton::compute::session
