#include "environment/requirements.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/file.h"

namespace baton::environment {
namespace {

using proto::Requirement;

constexpr int kMaxEntryCount = 4096;
/// PostgreSQL's TZ_STRLEN_MAX.
constexpr size_t kMaxTimeZoneNameBytes = 255;

template <class Field, class Predicate>
void erase_elements(Field* field, Predicate predicate) {
  field->erase(std::remove_if(field->begin(), field->end(), predicate), field->end());
}

void remove_owner(uint32_t owner, google::protobuf::RepeatedField<uint32_t>* owners) {
  erase_elements(owners, [&](uint32_t other) { return other == owner; });
}

void remove_unowned_entries(proto::Requirements& requirements) {
  erase_elements(requirements.mutable_entries(), [](const auto& entry) { return entry.owners().empty(); });
}

void retain_resources(uint32_t owner, const Resources& resources, proto::Requirements& requirements) {
  for (Requirement& entry : *requirements.mutable_entries()) {
    if (!resources.contains(get_resource(entry))) remove_owner(owner, entry.mutable_owners());
  }
  remove_unowned_entries(requirements);
}

bool lacks_fingerprint(const Requirement& entry) {
  return is_locale_category(entry.kind()) && entry.fingerprint().empty();
}

bool is_database(uint32_t owner) { return owner != kSharedCatalogsOwner && owner != kSettingsOwner; }

std::string describe_resource(const Requirement& entry) {
  static const std::map<Kind, std::string_view> descriptions = {
      {Requirement::LOCALE, "locale"},
      {Requirement::LOCALE_COLLATE, "LC_COLLATE of locale"},
      {Requirement::LOCALE_CTYPE, "LC_CTYPE of locale"},
      {Requirement::LOCALE_MONETARY, "LC_MONETARY of locale"},
      {Requirement::LOCALE_NUMERIC, "LC_NUMERIC of locale"},
      {Requirement::LOCALE_TIME, "LC_TIME of locale"},
      {Requirement::ICU_LOCALE, "ICU locale"},
      {Requirement::EXTENSION, "extension"},
      {Requirement::LIBRARY, "library"},
      {Requirement::TIME_ZONE, "time zone"},
      {Requirement::TIME_ZONE_RULES, "definition of time zone"},
      {Requirement::TIME_ZONE_ABBREVIATIONS, "time zone abbreviation file"},
      {Requirement::TEXT_SEARCH_FILE, "text search file"}};
  const auto description = descriptions.find(entry.kind());
  return fmt::format("{} {:?}", description == descriptions.end() ? "resource" : description->second,
                     entry.name());
}

void add_libraries(std::string_view list, std::string_view default_directory, Resources& resources) {
  const std::vector<std::string> names = absl::StrSplit(std::string(list), ',');
  for (std::string name : names) {
    absl::StripAsciiWhitespace(&name);
    std::erase(name, '"');
    if (name.empty()) continue;
    if (name.find('/') == std::string::npos) name.insert(0, default_directory);
    // Any other path is relative to the data directory.
    if (name.starts_with('/') || name.starts_with("$libdir/")) resources.insert({Requirement::LIBRARY, name});
  }
}

/// A value with a digit, such as "Etc/GMT+3", is also valid as an offset or a POSIX rule.
bool is_time_zone_name(std::string_view value) {
  return !value.empty() && !value.starts_with(':') && std::ranges::none_of(value, absl::ascii_isdigit);
}

}  // namespace

Requirement make_requirement(const Resource& resource, const std::string& fingerprint) {
  Requirement entry;
  entry.set_kind(resource.kind);
  entry.set_name(resource.name);
  entry.set_fingerprint(fingerprint);
  return entry;
}

bool has_owner(const Requirement& entry, uint32_t owner) {
  return std::ranges::count(entry.owners(), owner) > 0;
}

Resources list_owned_resources(const proto::Requirements& requirements, uint32_t owner) {
  Resources resources;
  for (const Requirement& entry : requirements.entries()) {
    if (has_owner(entry, owner)) resources.insert(get_resource(entry));
  }
  return resources;
}

bool is_locale_category(Kind kind) {
  return kind >= Requirement::LOCALE_COLLATE && kind <= Requirement::LOCALE_TIME;
}

void add_locale(Kind kind, std::string_view name, Resources& resources) {
  if (!name.empty() && name != "C" && name != "POSIX" && !name.starts_with("C."))
    resources.insert({kind, std::string(name)});
}

void add_character_classes(std::string_view name, Resources& resources) {
  if (name.starts_with("C.")) resources.insert({Requirement::LOCALE_CTYPE, std::string(name)});
}

void add_time_zone_rules(std::string_view name, Resources& resources) {
  if (name.empty() || name.size() > kMaxTimeZoneNameBytes || name.find('.') != std::string_view::npos ||
      absl::AsciiStrToLower(std::string(name)) == "utc")
    return;
  resources.insert({Requirement::TIME_ZONE_RULES, std::string(name)});
}

void add_setting_locale(std::string_view name, std::string_view value, Resources& resources) {
  for (const auto& [parameter, kind] : kLocaleParameters) {
    if (absl::AsciiStrToLower(std::string(name)) == parameter) add_locale(kind, value, resources);
  }
}

void add_setting_resources(std::string_view name, std::string_view value, Resources& resources) {
  add_setting_locale(name, value, resources);
  const std::string lower_name = absl::AsciiStrToLower(std::string(name));
  if (lower_name == "lc_messages") {
    add_locale(Requirement::LOCALE, value, resources);
  } else if ((lower_name == "timezone" || lower_name == "log_timezone") && is_time_zone_name(value)) {
    resources.insert({Requirement::TIME_ZONE, std::string(value)});
  } else if (lower_name == "timezone_abbreviations") {
    resources.insert({Requirement::TIME_ZONE_ABBREVIATIONS, std::string(value)});
  } else if (lower_name == "shared_preload_libraries" || lower_name == "session_preload_libraries") {
    add_libraries(value, "$libdir/", resources);
  } else if (lower_name == "local_preload_libraries") {
    add_libraries(value, "$libdir/plugins/", resources);
  }
}

Status check_requirement(const Requirement& entry, const Fingerprint& actual) {
  if (!actual) return make_error(StatusCode::kFailedPrecondition, "{} is missing", describe_resource(entry));
  if (entry.fingerprint().empty() || entry.fingerprint() == *actual) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition, "{} has version {}, but the tenant's data requires {}",
                    describe_resource(entry), *actual, entry.fingerprint());
}

Status check_size_limit(const proto::Requirements& requirements) {
  if (requirements.entries_size() <= kMaxEntryCount) return OkStatus();
  return make_error(StatusCode::kResourceExhausted, "{} locales, extensions and files exceed the limit of {}",
                    requirements.entries_size(), kMaxEntryCount);
}

StatusOr<proto::Requirements> parse_requirements(std::string_view content) {
  proto::Requirements requirements;
  if (content.empty()) return requirements;
  RETURN_IF_ERROR(
      add_context(decode_stored_message(content, requirements), "cannot parse the tenant's requirements"));
  return requirements;
}

proto::Requirements apply_settings(proto::Requirements recorded,
                                   const std::map<std::string, std::string>& settings) {
  Resources resources;
  for (const auto& [name, value] : settings) add_setting_resources(name, value, resources);
  replace_requirements(kSettingsOwner, resources, [](const Resource&) { return Fingerprint(""); }, recorded);
  return recorded;
}

void add_requirements(uint32_t owner, const Resources& resources, FingerprintReader read_fingerprint,
                      proto::Requirements& requirements) {
  Resources new_resources = resources;
  for (Requirement& entry : *requirements.mutable_entries()) {
    if (new_resources.erase(get_resource(entry)) == 0) continue;
    if (!has_owner(entry, owner)) entry.add_owners(owner);
    if (lacks_fingerprint(entry)) entry.set_fingerprint(read_fingerprint(get_resource(entry)).value_or(""));
  }
  for (const Resource& resource : new_resources) {
    if (const Fingerprint fingerprint = read_fingerprint(resource)) {
      (*requirements.add_entries() = make_requirement(resource, *fingerprint)).add_owners(owner);
    } else {
      mark_unscanned(owner, requirements);
    }
  }
  for (const Requirement& entry : requirements.entries()) {
    if (lacks_fingerprint(entry) && has_owner(entry, owner)) mark_unscanned(owner, requirements);
  }
}

void replace_requirements(uint32_t owner, const Resources& resources, FingerprintReader read_fingerprint,
                          proto::Requirements& requirements) {
  retain_resources(owner, resources, requirements);
  remove_owner(owner, requirements.mutable_unscanned_owners());
  add_requirements(owner, resources, read_fingerprint, requirements);
}

void mark_unscanned(uint32_t owner, proto::Requirements& requirements) {
  if (std::ranges::count(requirements.unscanned_owners(), owner) == 0)
    requirements.add_unscanned_owners(owner);
}

void inherit_requirements(uint32_t database, proto::Requirements& requirements) {
  if (std::ranges::any_of(requirements.unscanned_owners(), is_database))
    mark_unscanned(database, requirements);
  for (Requirement& entry : *requirements.mutable_entries()) {
    if (std::ranges::none_of(entry.owners(), is_database)) continue;
    if (!has_owner(entry, database)) entry.add_owners(database);
    mark_unscanned(database, requirements);
  }
}

void set_databases(const std::set<uint32_t>& databases, proto::Requirements& requirements) {
  const auto is_dropped = [&](uint32_t owner) { return is_database(owner) && !databases.contains(owner); };
  for (Requirement& entry : *requirements.mutable_entries())
    erase_elements(entry.mutable_owners(), is_dropped);
  remove_unowned_entries(requirements);
  erase_elements(requirements.mutable_unscanned_owners(), is_dropped);
  if (requirements.is_initialized()) return;
  requirements.set_is_initialized(true);
  for (const uint32_t database : databases) mark_unscanned(database, requirements);
}

void adopt_fingerprints(FingerprintReader read_fingerprint, proto::Requirements& requirements) {
  for (Requirement& entry : *requirements.mutable_entries()) {
    if (const Fingerprint fingerprint = read_fingerprint(get_resource(entry))) {
      entry.set_fingerprint(*fingerprint);
      continue;
    }
    for (const uint32_t owner : entry.owners()) mark_unscanned(owner, requirements);
    entry.clear_owners();
  }
  remove_unowned_entries(requirements);
}

}  // namespace baton::environment
