#include "common/transaction_start.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <cstdint>
#include <optional>

namespace baton {
namespace {

using namespace std::string_view_literals;

/// Removes everything through the first `delimiter`, or all of `text` if it has none.
void skip_through(std::string_view& text, std::string_view delimiter) {
  const size_t offset = text.find(delimiter);
  text.remove_prefix(offset == std::string_view::npos ? text.size() : offset + delimiter.size());
}

void skip_string(std::string_view& body) { skip_through(body, "\0"sv); }

std::optional<size_t> consume_count(std::string_view& body) {
  if (body.size() < 2) return std::nullopt;
  const size_t count = static_cast<uint8_t>(body[0]) << 8 | static_cast<uint8_t>(body[1]);
  body.remove_prefix(2);
  return count;
}

bool may_lead_with_begin(std::string_view sql) {
  while (!sql.empty() && !absl::ascii_isalpha(sql[0])) {
    if (absl::ascii_isspace(sql[0])) {
      sql.remove_prefix(1);
    } else if (sql.starts_with("--") && sql.find_first_of("\r\n") != std::string_view::npos) {
      sql.remove_prefix(sql.find_first_of("\r\n"));
    } else if (sql.starts_with("/*") && sql.find("/*", 2) > sql.find("*/", 2)) {
      sql.remove_prefix(2);
      skip_through(sql, "*/");
    } else {
      return true;
    }
  }
  const absl::string_view keyword(sql.data(), std::min<size_t>(sql.size(), 5));
  return absl::StartsWithIgnoreCase("begin", keyword) || absl::StartsWithIgnoreCase("start", keyword);
}

bool has_parameters(std::string_view bind_body) {
  skip_string(bind_body);
  skip_string(bind_body);
  const size_t format_bytes = 2 * consume_count(bind_body).value_or(0);
  bind_body.remove_prefix(std::min(format_bytes, bind_body.size()));
  return consume_count(bind_body).value_or(0) > 0;
}

}  // namespace

bool may_start_transaction(char type, std::string_view body_prefix) {
  if (type == 'B') return !has_parameters(body_prefix);
  if (type == 'P') skip_string(body_prefix);
  return (type == 'P' || type == 'Q') && may_lead_with_begin(body_prefix);
}

}  // namespace baton
