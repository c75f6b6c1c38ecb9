#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/asio/signal_set.hpp>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/process.h"
#include "runtime/async.h"

namespace baton::agent {

/// Starts and reaps all children of this process. PostgreSQL's processes each have their own session, so
/// no signal reaches a whole compute. This process is their subreaper instead, and kills every
/// descendant that loses its parent. It belongs to the main thread.
class ProcessReaper {
 public:
  /// Receives a description such as "was terminated by signal 9", and whether the cause was SIGKILL.
  using ExitHandler = std::function<void(const std::string& description, bool is_killed)>;

  explicit ProcessReaper(const Executor& executor);

  /// `handle_exit` runs once the process has been reaped, its System V segment removed and its
  /// children sent SIGKILL.
  StatusOr<pid_t> spawn(const ProcessOptions& options, ExitHandler handle_exit);

  /// Returns since when a signal has stopped the child `pid`; nullopt while it runs.
  [[nodiscard]] std::optional<TimePoint> get_stop_time(pid_t pid) const;

  /// Whether no child remains, orphans and zombies included.
  [[nodiscard]] static bool is_idle();

 private:
  struct Child {
    ExitHandler handle_exit;
    std::optional<TimePoint> stop_time;
  };

  void await_signal();
  void reap_children();

  asio::signal_set signals_;
  absl::flat_hash_map<pid_t, Child> children_;
};

/// Returns the state letter of /proc/PID/stat, such as 'R' or 'T'; 0 if there is no such process.
char read_process_state(pid_t pid);

/// Marks the System V segment that the postmaster `pid` created for removal at its last detach.
void remove_shared_memory_segment(pid_t pid);

/// Kills the processes, and removes the segments and data directories, that a previous agent left in
/// `computes_directory`. Blocks.
Status remove_stale_computes(const std::filesystem::path& computes_directory);

}  // namespace baton::agent
