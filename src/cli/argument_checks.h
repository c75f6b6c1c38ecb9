#pragma once

#include <CLI/CLI.hpp>
#include <span>

/// Refuses the arguments that CLI11 would read differently from their text, for all commands.
namespace baton::cli {

/// The type name of the only options that accept an empty value.
inline constexpr const char* kOptionalNameType = "NAME|''";

/// Makes the options of `command` and of its subcommands refuse empty values, and read integers as decimal.
void add_value_checks(CLI::App& command);

/// Throws CLI::ValidationError for `--NAME=`, which CLI11 reads as `--NAME`. `app` has parsed `arguments`.
void refuse_empty_assignments(const CLI::App& app, std::span<char*> arguments);

}  // namespace baton::cli
