#include "cli/commands.h"
#include "cli/roles.h"

namespace baton::cli {

void add_serve_command(CLI::App& app, CommandLine& command_line) {
  struct Options {
    CLI::App* command = nullptr;
    std::string role;
    std::string config_file;
    bool is_check = false;
  };
  const auto options = std::make_shared<Options>();
  options->command =
      command_line.add_command(app, "serve", "Run one node in the foreground", [options]() -> Status {
        ASSIGN_OR_RETURN(Settings settings,
                         Settings::load(options->config_file, options->command->remaining()));
        return options->is_check ? check_role_settings(options->role, settings)
                                 : run_role(options->role, settings);
      });
  options->command->fallthrough(false)->allow_extras()->footer(
      "Any setting can also be given as --KEY=VALUE.");
  options->command->add_option("ROLE", options->role)->required()->check(CLI::IsMember(list_roles()));
  options->command->add_option("--config", options->config_file, "A TOML file with the node's settings");
  options->command->add_flag("--check", options->is_check, "Validate the settings and exit");
}

}  // namespace baton::cli
