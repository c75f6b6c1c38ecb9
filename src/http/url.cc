#include "http/url.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

namespace baton::http {

std::string encode_percent(std::string_view text, std::string_view preserved) {
  constexpr std::string_view kUnreservedPunctuation = "-._~";
  std::string encoded;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || kUnreservedPunctuation.find(character) != std::string_view::npos ||
        preserved.find(character) != std::string_view::npos) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return encoded;
}

StatusOr<std::string> decode_percent(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    uint8_t byte = text[index];
    if (byte == '%') {
      const char* digits = text.data() + index + 1;
      if (index + 2 >= text.size() || std::from_chars(digits, digits + 2, byte, 16).ptr != digits + 2) {
        return make_error(StatusCode::kInvalidArgument, "invalid percent-encoding at offset {}", index);
      }
      index += 2;
    }
    decoded += static_cast<char>(byte);
  }
  return decoded;
}

std::string encode_query(const Fields& parameters) {
  std::string query;
  for (const auto& [name, value] : parameters) {
    query += fmt::format("{}{}={}", query.empty() ? "" : "&", encode_percent(name), encode_percent(value));
  }
  return query;
}

StatusOr<Fields> decode_query(std::string_view query) {
  std::string text(query);
  std::replace(text.begin(), text.end(), '+', ' ');
  Fields parameters;
  for (const absl::string_view parameter : absl::StrSplit(text, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    ASSIGN_OR_RETURN(const std::string name, decode_percent(parts.first));
    ASSIGN_OR_RETURN(parameters[name], decode_percent(parts.second));
  }
  return parameters;
}

}  // namespace baton::http
