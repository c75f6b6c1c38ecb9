#include "cli/argument_checks.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace baton::cli {
namespace {

const std::set<std::string> kIntegerTypes = {"INT", "UINT", "WEIGHT"};
constexpr const char* kEmptyValueMessage = "the value is empty";

/// CLI11 reads a leading 0 as the prefix of an octal number.
std::string normalize_integer(const std::string& text) {
  if (text.empty() || !std::ranges::all_of(text, absl::ascii_isdigit))
    throw CLI::ValidationError(fmt::format("{:?} is not a nonnegative decimal integer", text));
  return text.substr(std::min(text.find_first_not_of('0'), text.size() - 1));
}

}  // namespace

void add_value_checks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // The descriptions of validators follow a colon.
    const std::string type = option->get_type_name().substr(0, option->get_type_name().find(':'));
    if (option->get_items_expected_max() == 0 || type == kOptionalNameType) continue;
    if (kIntegerTypes.contains(type)) option->transform(normalize_integer);
    option->check([](const std::string& text) { return text.empty() ? kEmptyValueMessage : ""; });
  }
  for (CLI::App* subcommand : command.get_subcommands(nullptr)) add_value_checks(*subcommand);
}

void refuse_empty_assignments(const CLI::App& app, std::span<char*> arguments) {
  // Such a command passes its arguments on.
  if (app.get_subcommands().front()->get_allow_extras()) return;
  for (const std::string argument : arguments) {
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1)
      throw CLI::ValidationError(argument, kEmptyValueMessage);
  }
}

}  // namespace baton::cli
