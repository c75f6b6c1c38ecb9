// Fingerprints are stored. A change to the input of one makes every agent decline the tenants that require
// it.

#include "environment/fingerprint.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <gnu/libc-version.h>
#include <langinfo.h>
#include <unicode/uchar.h>
#include <unicode/ucol.h>
#include <unistd.h>

#include <algorithm>
#include <clocale>
#include <cwchar>
#include <cwctype>
#include <numeric>

#include "common/bytes.h"
#include "common/crypto.h"
#include "common/file.h"
#include "environment/source_files.h"

namespace baton::environment {
namespace {

namespace fs = std::filesystem;
using proto::Requirement;

/// The first two planes of Unicode have all characters except rare ideographs and tags.
constexpr wchar_t kCodePointLimit = 0x20000;
constexpr wchar_t kSampleLength = 32;
constexpr size_t kDigestBytes = 8;

std::string compute_digest(std::string_view data) {
  return encode_hex(compute_sha256(data).substr(0, kDigestBytes));
}

void append_sort_key(locale_t locale, const std::wstring& text, std::string& output) {
  std::wstring key(8 * text.size(), L'\0');
  const size_t length = wcsxfrm_l(key.data(), text.c_str(), key.size(), locale);
  if (length >= key.size()) {
    key.resize(length + 1);
    wcsxfrm_l(key.data(), text.c_str(), key.size(), locale);
  }
  output.append(reinterpret_cast<const char*>(key.data()), length * sizeof(wchar_t));
}

/// Returns the sort keys of all characters, and of the pairs of ASCII characters, which may be contractions.
std::string sample_sort_keys(locale_t locale) {
  std::string keys;
  std::wstring text(kSampleLength, L'\0');
  for (wchar_t first = 1; first < kCodePointLimit; first += kSampleLength) {
    std::iota(text.begin(), text.end(), first);
    append_sort_key(locale, text, keys);
  }
  for (wchar_t first = L'A'; first <= L'z'; ++first) {
    for (wchar_t second = L'A'; second <= L'z'; ++second) append_sort_key(locale, {first, second}, keys);
  }
  return keys;
}

std::string sample_character_classes(locale_t locale) {
  std::string sample;
  for (const char* class_name : {"alpha", "digit", "lower", "print", "punct", "space", "upper"}) {
    const wctype_t character_class = wctype_l(class_name, locale);
    for (wint_t character = 1; character < kCodePointLimit; ++character)
      sample += iswctype_l(character, character_class, locale) != 0 ? '1' : '0';
  }
  for (wint_t character = 1; character < kCodePointLimit; ++character) {
    const std::array cases = {character, towlower_l(character, locale), towupper_l(character, locale)};
    if (cases[1] != cases[2]) sample += view_bytes(cases);
  }
  return sample;
}

std::string read_items(locale_t locale, const std::vector<nl_item>& items, size_t max_bytes = SIZE_MAX) {
  std::string values;
  for (const nl_item item : items)
    values.append(std::string_view(nl_langinfo_l(item, locale)).substr(0, max_bytes)).push_back('\n');
  return values;
}

std::string sample_monetary_format(locale_t locale) {
  return read_items(locale, {CURRENCY_SYMBOL, MON_DECIMAL_POINT, MON_THOUSANDS_SEP, MON_GROUPING,
                             POSITIVE_SIGN, NEGATIVE_SIGN}) +
         read_items(locale,
                    {FRAC_DIGITS, P_CS_PRECEDES, P_SEP_BY_SPACE, P_SIGN_POSN, N_CS_PRECEDES, N_SEP_BY_SPACE,
                     N_SIGN_POSN},
                    /*max_bytes=*/1);
}

std::string sample_day_and_month_names(locale_t locale) {
  std::vector<nl_item> items(MON_12 - ABDAY_1 + 1);
  std::iota(items.begin(), items.end(), static_cast<nl_item>(ABDAY_1));
  return read_items(locale, items);
}

/// Returns null if the locale is missing. PostgreSQL validates names with setlocale, which accepts some that
/// newlocale refuses.
locale_t load_locale(int category, const std::string& name) {
  const std::string previous_name = setlocale(category, nullptr);
  if (setlocale(category, name.c_str()) == nullptr) return nullptr;
  const locale_t locale = duplocale(LC_GLOBAL_LOCALE);
  setlocale(category, previous_name.c_str());
  return locale;
}

Fingerprint digest_locale(int category, const std::string& name, std::string (*sample_locale)(locale_t)) {
  const locale_t locale = load_locale(category, name);
  if (locale == nullptr) return std::nullopt;
  const absl::Cleanup free_locale = [&] { freelocale(locale); };
  return sample_locale == nullptr ? "" : compute_digest(sample_locale(locale));
}

/// The sample distinguishes definitions under one release. The release covers the code that compares strings.
Fingerprint fingerprint_collation(const std::string& name) {
  const Fingerprint digest = digest_locale(LC_COLLATE, name, sample_sort_keys);
  return digest ? Fingerprint(fmt::format("{}/{}", gnu_get_libc_version(), *digest)) : std::nullopt;
}

std::string format_version(const UVersionInfo version) {
  std::array<char, U_MAX_VERSION_STRING_LENGTH> text = {};
  u_versionToString(version, text.data());
  return text.data();
}

/// The collator's version covers the order, and that of Unicode the case mappings and character classes.
Fingerprint fingerprint_icu_locale(const std::string& name) {
  UErrorCode error = U_ZERO_ERROR;
  UCollator* collator = ucol_open(name.c_str(), &error);
  if (U_FAILURE(error) != 0) return std::nullopt;
  UVersionInfo collator_version;
  ucol_getVersion(collator, collator_version);
  ucol_close(collator);
  UVersionInfo unicode_version;
  u_getUnicodeVersion(unicode_version);
  return fmt::format("{}/{}", format_version(collator_version), format_version(unicode_version));
}

/// An extension's library supports the versions that its scripts install or update, and no later one.
bool has_extension_script(const fs::path& directory, const std::string& name_and_version) {
  const std::pair<std::string, std::string> required = absl::StrSplit(name_and_version, "--");
  std::error_code error;
  for (fs::recursive_directory_iterator file(directory, error), end; file != end; file.increment(error)) {
    if (file->path().extension() != ".sql") continue;
    const std::vector<std::string> parts = absl::StrSplit(file->path().stem().string(), "--");
    if (parts[0] == required.first && std::count(parts.begin() + 1, parts.end(), required.second) > 0)
      return true;
  }
  return false;
}

Fingerprint fingerprint_file(const fs::path& installation, const Resource& resource) {
  const fs::path path = find_source_file(installation, resource);
  std::error_code error;
  if (!fs::is_regular_file(path, error) || access(path.c_str(), R_OK) != 0) return std::nullopt;
  // A control file may name another directory of `share` for its scripts.
  if (resource.kind == Requirement::EXTENSION && !has_extension_script(installation / "share", resource.name))
    return std::nullopt;
  if (resource.kind != Requirement::TEXT_SEARCH_FILE) return "";
  const StatusOr<std::string> content = read_file(path);
  return content.ok() ? Fingerprint(compute_digest(*content)) : std::nullopt;
}

std::string read_all_time_zones(const fs::path& installation) {
  std::set<fs::path> paths = {installation / "share/timezonesets/Default"};
  std::error_code error;
  for (fs::recursive_directory_iterator file(installation / "share/timezone", error), end; file != end;
       file.increment(error)) {
    if (file->is_regular_file(error)) paths.insert(file->path());
  }
  std::string content;
  for (const fs::path& path : paths)
    content += path.lexically_relative(installation).string() + read_file(path).value_or("");
  return content;
}

/// PostgreSQL tries `name` as an abbreviation, which may refer to a zone, then as a file, then as a POSIX
/// rule.
std::string read_time_zone(const fs::path& installation, const std::string& name) {
  const auto read_source = [&](Kind kind, const std::string& file_name) {
    return read_file(find_source_file(installation, {kind, file_name})).value_or("");
  };
  for (const auto line : absl::StrSplit(read_source(Requirement::TIME_ZONE_ABBREVIATIONS, "Default"), '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
    if (fields.size() >= 2 && absl::EqualsIgnoreCase(fields[0], name))
      return fields[1] + read_source(Requirement::TIME_ZONE, fields[1]);
  }
  return read_source(Requirement::TIME_ZONE, name);
}

}  // namespace

Fingerprint compute_fingerprint(const fs::path& installation, const Resource& resource) {
  switch (resource.kind) {
    case Requirement::LOCALE:
      return digest_locale(LC_ALL, resource.name, nullptr);
    case Requirement::LOCALE_COLLATE:
      return fingerprint_collation(resource.name);
    case Requirement::LOCALE_CTYPE:
      return digest_locale(LC_CTYPE, resource.name, sample_character_classes);
    case Requirement::LOCALE_MONETARY:
      return digest_locale(LC_MONETARY, resource.name, sample_monetary_format);
    case Requirement::LOCALE_NUMERIC:
      return digest_locale(LC_NUMERIC, resource.name,
                           [](locale_t locale) { return read_items(locale, {RADIXCHAR, THOUSEP}); });
    case Requirement::LOCALE_TIME:
      return digest_locale(LC_TIME, resource.name, sample_day_and_month_names);
    case Requirement::ICU_LOCALE:
      return fingerprint_icu_locale(resource.name);
    case Requirement::TIME_ZONE_RULES:
      return compute_digest(resource.name == kAllTimeZones ? read_all_time_zones(installation)
                                                           : read_time_zone(installation, resource.name));
    default:
      return fingerprint_file(installation, resource);
  }
}

}  // namespace baton::environment
