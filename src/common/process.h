#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/file.h"
#include "common/status.h"

namespace baton {

struct UserId {
  uid_t uid = 0;
  gid_t gid = 0;
};

struct ProcessOptions {
  /// arguments[0] is the path of the program.
  std::vector<std::string> arguments;
  /// NAME=value entries; unset inherits the parent's environment.
  std::optional<std::vector<std::string>> environment;
  /// Entered before the user changes, so its parents need not be accessible to that user.
  std::filesystem::path working_directory;
  std::optional<UserId> user;
  /// -1 selects /dev/null. No other descriptor is inherited.
  int input_descriptor = -1;
  int output_descriptor = -1;
  int error_descriptor = -1;
  /// Sent to the child when the spawning *thread* exits; 0 lets it outlive the parent.
  int parent_death_signal = 0;
};

struct Process {
  pid_t pid = 0;
  /// A pidfd: readable once the process has exited.
  FileDescriptor exit_descriptor;
};

/// Starts a process in a new session. The cost does not depend on the parent's memory size.
StatusOr<Process> spawn_process(const ProcessOptions& options);

/// Blocks until the child exits and reaps it. Returns its exit status, or 128 + the signal number.
int wait_for_exit(const Process& process);

/// Runs a process to completion with `input` as its standard input. Returns what it wrote to standard
/// output and error, or an error that contains that text if its exit status is not 0.
StatusOr<std::string> run_process(ProcessOptions options, std::string_view input = {});

/// Executes arguments[0], searching PATH, instead of this process. Returns only on failure.
Status replace_process(const std::vector<std::string>& arguments);

/// Returns the children of the main thread of `pid`.
std::vector<pid_t> list_child_processes(pid_t pid);

/// Returns the directory that holds bin/ and postgres/, from the path of the running executable.
std::filesystem::path get_install_directory();

}  // namespace baton
