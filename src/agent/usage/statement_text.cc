#include "agent/usage/statement_text.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace baton::agent {
namespace {

enum class TokenKind { kSpace, kConstant, kOther };
struct Token {
  TokenKind kind;
  size_t size_bytes;
  bool is_valid = true;
};
struct NormalizedStatement {
  std::string text;
  /// Each string constant ends, and no backslash is a token.
  bool is_valid = true;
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

Token read_string(std::string_view sql, bool has_escapes) {
  for (size_t offset = 1; offset < sql.size(); ++offset) {
    if ((has_escapes && sql[offset] == '\\') || sql.substr(offset, 2) == "''") {
      ++offset;
    } else if (sql[offset] == '\'') {
      return {TokenKind::kConstant, offset + 1};
    }
  }
  return {TokenKind::kConstant, sql.size(), false};
}

/// Returns the size up to the end of the next `delimiter` from `offset` on, or else of all `sql`.
size_t measure_until(std::string_view sql, std::string_view delimiter, size_t offset) {
  const size_t delimiter_offset = sql.find(delimiter, offset);
  return delimiter_offset == std::string_view::npos ? sql.size() : delimiter_offset + delimiter.size();
}

Token read_token(std::string_view sql, bool has_escapes) {
  const char first = sql.front();
  if (first == ' ' || absl::ascii_iscntrl(first)) return {TokenKind::kSpace, 1};
  if (sql.starts_with("--")) return {TokenKind::kSpace, std::min(sql.find_first_of("\r\n"), sql.size())};
  if (sql.starts_with("/*")) return {TokenKind::kSpace, measure_block_comment(sql)};
  if (first == '\'') return read_string(sql, has_escapes);
  if (first == '"') return {TokenKind::kOther, measure_until(sql, "\"", 1)};
  const bool precedes_digit = sql.size() > 1 && absl::ascii_isdigit(sql[1]);
  if (absl::ascii_isdigit(first) || ((first == '$' || first == '.') && precedes_digit)) {
    return {TokenKind::kConstant,
            skip_characters(sql, 1, [](char next) { return is_name_character(next) || next == '.'; })};
  }
  if (is_name_character(first))
    return {TokenKind::kOther,
            skip_characters(sql, 1, [](char next) { return is_name_character(next) || next == '$'; })};
  if (first != '$') return {TokenKind::kOther, 1, first != '\\'};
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

NormalizedStatement normalize_tokens(std::string_view sql, bool has_standard_strings) {
  NormalizedStatement result;
  std::string& text = result.text;
  // The prefix E also applies to the strings that continue its constant on further lines.
  bool has_escape_prefix = false;
  while (!sql.empty()) {
    const auto [kind, size_bytes, is_valid] = read_token(sql, has_escape_prefix || !has_standard_strings);
    if (kind == TokenKind::kConstant) append_constant(text);
    if (kind == TokenKind::kOther) text += sql.substr(0, size_bytes);
    if (kind == TokenKind::kSpace && !text.ends_with(' ')) text += ' ';
    if (kind != TokenKind::kSpace && sql.front() != '\'')
      has_escape_prefix = sql.starts_with("E'") || sql.starts_with("e'");
    result.is_valid &= is_valid;
    sql.remove_prefix(size_bytes);
  }
  return result;
}

}  // namespace

std::string normalize_statement(std::string_view sql, bool is_complete) {
  const NormalizedStatement standard = normalize_tokens(sql, true), escaped = normalize_tokens(sql, false);
  std::string text(standard.text.begin(), std::ranges::mismatch(standard.text, escaped.text).in1);
  if (is_complete && standard.is_valid != escaped.is_valid)
    text = standard.is_valid ? standard.text : escaped.text;
  std::ranges::replace_if(text, absl::ascii_iscntrl, ' ');
  absl::StripAsciiWhitespace(&text);
  return text;
}

}  // namespace baton::agent
