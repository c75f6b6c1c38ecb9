#include "proxy/pg_protocol.h"

#include <absl/strings/cord.h>

namespace baton::proxy {
namespace {

constexpr absl::string_view kSqlStatePayload = "baton.sqlstate";
constexpr char kLocalizedSeverityField = 'S';

}  // namespace

void append_string(std::string& output, std::string_view text) {
  output.append(text);
  output.push_back('\0');
}

std::optional<std::string_view> consume_string(std::string_view& input) {
  const size_t length = input.find('\0');
  if (length == std::string_view::npos) return std::nullopt;
  const std::string_view text = input.substr(0, length);
  input.remove_prefix(length + 1);
  return text;
}

std::string encode_message(char type, std::string_view body) {
  return (type + encode_uint32(kLengthBytes + body.size())).append(body);
}

std::string encode_error(std::string_view severity, std::string_view code, std::string_view message) {
  std::string body;
  const auto append_field = [&](char field, std::string_view value) {
    body.push_back(field);
    append_string(body, value);
  };
  append_field(kLocalizedSeverityField, severity);
  append_field(error_field::kSeverity, severity);
  append_field(error_field::kSqlState, code);
  append_field(error_field::kMessage, message);
  body.push_back('\0');
  return encode_message(backend::kError, body);
}

std::string_view find_error_field(std::string_view body, char field) {
  for (auto entry = consume_string(body); entry && !entry->empty(); entry = consume_string(body)) {
    if (entry->front() == field) return entry->substr(1);
  }
  return {};
}

Status make_client_error(std::string_view code, std::string_view message) {
  Status error = make_error(StatusCode::kAborted, "{}", message);
  error.SetPayload(kSqlStatePayload, absl::Cord(absl::string_view(code.data(), code.size())));
  return error;
}

std::optional<std::string> get_sqlstate(const Status& error) {
  const auto payload = error.GetPayload(kSqlStatePayload);
  return payload ? std::optional(std::string(*payload)) : std::nullopt;
}

}  // namespace baton::proxy
