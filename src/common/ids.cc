#include "common/ids.h"

#include <algorithm>
#include <charconv>
#include <optional>

namespace baton {
namespace {

template <class Integer>
std::optional<Integer> parse_hexadecimal(std::string_view text) {
  Integer value = 0;
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value, 16);
  return result.ec == std::errc() && result.ptr == end ? std::optional(value) : std::nullopt;
}

}  // namespace

std::string to_string(Lsn lsn) {
  return fmt::format("{:X}/{:X}", lsn.value >> 32, static_cast<uint32_t>(lsn.value));
}
std::string to_string(Term term) { return std::to_string(term.value); }
std::string to_string(TimelineId timeline) { return fmt::format("{:016x}", timeline.value); }

StatusOr<Lsn> parse_lsn(std::string_view text) {
  if (const size_t slash_index = text.find('/'); slash_index != std::string_view::npos) {
    const auto high = parse_hexadecimal<uint32_t>(text.substr(0, slash_index));
    const auto low = parse_hexadecimal<uint32_t>(text.substr(slash_index + 1));
    if (high && low) return Lsn(uint64_t{*high} << 32 | *low);
  }
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not an LSN such as 0/16B3748", text);
}

StatusOr<TimelineId> parse_timeline_id(std::string_view text) {
  if (const auto value = parse_hexadecimal<uint64_t>(text); value && text.size() == 16)
    return TimelineId(*value);
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not a timeline id of 16 hexadecimal digits",
                    text);
}

Status validate_tenant_name(std::string_view name) {
  const auto is_letter = [](char character) { return character >= 'a' && character <= 'z'; };
  const auto is_allowed = [&](char character) {
    return is_letter(character) || (character >= '0' && character <= '9') || character == '_' ||
           character == '-';
  };
  if (name.empty() || name.size() > 63 || !is_letter(name[0]) || !std::ranges::all_of(name, is_allowed)) {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid tenant name {:?}: use 1 to 63 lowercase letters, digits, '_' or '-', "
                      "starting with a letter",
                      name);
  }
  if (name == "postgres" || name == "template0" || name == "template1") {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid tenant name {:?}: PostgreSQL reserves this database name", name);
  }
  return OkStatus();
}

}  // namespace baton
