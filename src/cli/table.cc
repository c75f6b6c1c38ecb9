#include "cli/table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>

namespace baton::cli {
namespace {

/// An object shows as its first member.
std::string format_cell(const Json& value) {
  if (value.empty()) return "-";
  if (value.is_string()) return value.get<std::string>();
  if (value.is_object()) return format_cell(value.front());
  if (!value.is_array()) return value.dump();
  return absl::StrJoin(value.begin(), value.end(), ",",
                       [](std::string* output, const Json& item) { *output += format_cell(item); });
}

}  // namespace

void print_json(const Json& document) {
  fmt::print("{}\n", document.dump(2, ' ', false, Json::error_handler_t::replace));
}

void print_table(const Json& rows, const std::vector<std::string>& columns) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const std::string& column : columns) {
    size_t width = 0;
    for (size_t index = 0; index < lines.size(); ++index) {
      lines[index] +=
          index == 0 ? absl::AsciiStrToUpper(column) : format_cell(rows[index - 1].value(column, Json()));
      width = std::max(width, lines[index].size());
    }
    for (std::string& line : lines) line.resize(width + 2, ' ');
  }
  for (std::string& line : lines) {
    absl::StripTrailingAsciiWhitespace(&line);
    fmt::print("{}\n", line);
  }
}

}  // namespace baton::cli
