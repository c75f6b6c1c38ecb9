#pragma once

#include <CLI/CLI.hpp>

#include "cli/commands.h"

namespace baton::cli {

/// Runs the command that `app` has parsed. One that changes the cluster or reveals a secret without the API
/// also gets an audit entry. If etcd does not accept that, the command still works, and prints a warning.
Status run_audited_command(const CLI::App& app, const CommandLine& command_line);

}  // namespace baton::cli
