#include "common/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <initializer_list>
#include <optional>
#include <utility>

namespace baton {
namespace {

using UnitTable = std::initializer_list<std::pair<absl::string_view, double>>;

/// Returns the number in `text` times the factor of its unit, if that fits an int64_t.
std::optional<int64_t> parse_quantity(std::string_view text, UnitTable units) {
  const std::string lowercase = absl::AsciiStrToLower(absl::StripAsciiWhitespace({text.data(), text.size()}));
  const size_t unit_index = std::min(lowercase.find_first_not_of("0123456789."), lowercase.size());
  double number = 0;
  if (!absl::SimpleAtod(lowercase.substr(0, unit_index), &number)) return std::nullopt;
  const absl::string_view unit = absl::StripAsciiWhitespace(absl::string_view(lowercase).substr(unit_index));
  if (number == 0 && unit.empty()) return 0;
  for (const auto& [name, factor] : units) {
    // A positive value must not become 0, which often means "unlimited".
    const double value = number * factor;
    if (name == unit && value < 0x1p62 && (value >= 1 || number == 0)) return static_cast<int64_t>(value);
  }
  return std::nullopt;
}

}  // namespace

StatusOr<uint64_t> parse_size(std::string_view text) {
  const auto size = parse_quantity(text, {{"", 1},
                                          {"b", 1},
                                          {"k", 0x1p10},
                                          {"kb", 0x1p10},
                                          {"kib", 0x1p10},
                                          {"m", 0x1p20},
                                          {"mb", 0x1p20},
                                          {"mib", 0x1p20},
                                          {"g", 0x1p30},
                                          {"gb", 0x1p30},
                                          {"gib", 0x1p30},
                                          {"t", 0x1p40},
                                          {"tb", 0x1p40},
                                          {"tib", 0x1p40}});
  if (!size) return make_error(StatusCode::kInvalidArgument, "{:?} is not a size such as 256MB or 2GB", text);
  return *size;
}

StatusOr<Duration> parse_duration(std::string_view text) {
  if (absl::EndsWith(absl::StripAsciiWhitespace({text.data(), text.size()}), "M")) {
    return make_error(StatusCode::kInvalidArgument,
                      "the unit of {:?} may mean months or minutes; use d for days or min for minutes", text);
  }
  const auto nanoseconds = parse_quantity(text, {{"us", 1e3},
                                                 {"ms", 1e6},
                                                 {"s", 1e9},
                                                 {"sec", 1e9},
                                                 {"second", 1e9},
                                                 {"seconds", 1e9},
                                                 {"m", 60e9},
                                                 {"min", 60e9},
                                                 {"minute", 60e9},
                                                 {"minutes", 60e9},
                                                 {"h", 3600e9},
                                                 {"hour", 3600e9},
                                                 {"hours", 3600e9},
                                                 {"d", 86400e9},
                                                 {"day", 86400e9},
                                                 {"days", 86400e9}});
  if (!nanoseconds) {
    return make_error(StatusCode::kInvalidArgument, "{:?} is not a duration such as 500ms, 30s, 5min or 7d",
                      text);
  }
  return std::chrono::nanoseconds(*nanoseconds);
}

int64_t get_unix_time_us() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(now).count();
}

}  // namespace baton
