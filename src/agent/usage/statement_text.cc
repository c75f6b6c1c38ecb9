#include "agent/usage/statement_text.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace baton::agent {
namespace {

enum class TokenKind { kSpace, kConstant, kOther };
struct Token {
  TokenKind kind;
  size_t size_bytes;
};

bool is_name_character(char character) {
  return absl::ascii_isalnum(character) || character == '_' || !absl::ascii_isascii(character);
}

template <class Predicate>
size_t skip_characters(std::string_view sql, size_t offset, Predicate predicate) {
  return std::find_if_not(sql.begin() + offset, sql.end(), predicate) - sql.begin();
}

size_t measure_block_comment(std::string_view sql) {
  int depth = 0;
  for (size_t offset = 0; offset < sql.size(); ++offset) {
    const std::string_view pair = sql.substr(offset, 2);
    if (pair != "/*" && pair != "*/") continue;
    depth += pair == "/*" ? 1 : -1;
    if (++offset; depth == 0) return offset + 1;
  }
  return sql.size();
}

size_t measure_string(std::string_view sql) {
  for (size_t offset = sql.find('\'', 1); offset != std::string_view::npos && sql[offset - 1] != '\\';
       offset = sql.find('\'', offset + 2)) {
    if (sql.substr(offset, 2) != "''") return offset + 1;
  }
  return sql.size();
}

/// Returns the size up to the end of the next `delimiter` from `offset` on, or else of all `sql`.
size_t measure_until(std::string_view sql, std::string_view delimiter, size_t offset) {
  const size_t delimiter_offset = sql.find(delimiter, offset);
  return delimiter_offset == std::string_view::npos ? sql.size() : delimiter_offset + delimiter.size();
}

Token read_token(std::string_view sql) {
  const char first = sql.front();
  if (first == ' ' || absl::ascii_iscntrl(first)) return {TokenKind::kSpace, 1};
  if (sql.starts_with("--")) return {TokenKind::kSpace, std::min(sql.find_first_of("\r\n"), sql.size())};
  if (sql.starts_with("/*")) return {TokenKind::kSpace, measure_block_comment(sql)};
  if (first == '\'') return {TokenKind::kConstant, measure_string(sql)};
  if (first == '"') return {TokenKind::kOther, measure_until(sql, "\"", 1)};
  const bool precedes_digit = sql.size() > 1 && absl::ascii_isdigit(sql[1]);
  if (absl::ascii_isdigit(first) || ((first == '$' || first == '.') && precedes_digit)) {
    return {TokenKind::kConstant,
            skip_characters(sql, 1, [](char next) { return is_name_character(next) || next == '.'; })};
  }
  if (is_name_character(first))
    return {TokenKind::kOther,
            skip_characters(sql, 1, [](char next) { return is_name_character(next) || next == '$'; })};
  if (first != '$') return {TokenKind::kOther, 1};
  const std::string_view tag = sql.substr(0, skip_characters(sql, 1, is_name_character) + 1);
  return {TokenKind::kConstant, measure_until(sql, tag, tag.size())};
}

void append_constant(std::string& text) {
  // A minus sign that directly follows an operand is a subtraction.
  if (text.size() > 1 && text.ends_with('-') &&
      std::string_view(" (,=<>").find(text[text.size() - 2]) != std::string_view::npos)
    text.pop_back();
  if (text.ends_with("?, ") || text.ends_with("?,")) text.resize(text.rfind('?'));
  text += '?';
}

}  // namespace

std::string normalize_statement(std::string_view sql) {
  std::string text;
  while (!sql.empty()) {
    const auto [kind, size_bytes] = read_token(sql);
    if (kind == TokenKind::kConstant) append_constant(text);
    if (kind == TokenKind::kOther) text += sql.substr(0, size_bytes);
    if (kind == TokenKind::kSpace && !text.ends_with(' ')) text += ' ';
    sql.remove_prefix(size_bytes);
  }
  std::ranges::replace_if(text, absl::ascii_iscntrl, ' ');
  absl::StripAsciiWhitespace(&text);
  return text;
}

}  // namespace baton::agent
