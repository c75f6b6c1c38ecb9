#pragma once

#include <filesystem>
#include <optional>

#include "cli/local_layout.h"
#include "common/process.h"
#include "common/units.h"

namespace baton::cli {

/// The process of one node of the local cluster in `cluster_directory`, which is absolute.
class NodeProcess {
 public:
  NodeProcess(std::filesystem::path cluster_directory, LocalNode node);

  [[nodiscard]] const LocalNode& get_node() const { return node_; }
  [[nodiscard]] std::filesystem::path get_config_path() const {
    return directory_ / "nodes" / (node_.id + ".toml");
  }
  [[nodiscard]] std::filesystem::path get_data_directory() const { return directory_ / "data" / node_.id; }
  [[nodiscard]] std::filesystem::path get_log_path() const {
    return directory_ / "logs" / (node_.id + ".log");
  }

  /// Returns the node's process if it exists, frozen or not, after waiting up to `exit_wait` for it to exit.
  [[nodiscard]] std::optional<Process> find_process(Duration exit_wait = {}) const;

  /// Returns an error if one of the node's ports is taken.
  Status check_ports() const;

  /// Starts the process, which outlives this one.
  Status start() const;

  /// Sends SIGTERM. `wait_until_stopped` sends SIGKILL if that is not enough, and returns an error if
  /// an agent has lost unlogged rows.
  void request_stop() const;
  Status wait_until_stopped() const;

  /// Returns an error that quotes the end of the node's log.
  [[nodiscard]] Status make_start_error(std::string_view cause) const;

 private:
  Status check_stop_report() const;
  [[nodiscard]] std::filesystem::path get_stop_report_path() const;
  [[nodiscard]] std::filesystem::path get_pid_path() const {
    return directory_ / "run" / (node_.id + ".pid");
  }

  std::filesystem::path directory_;
  LocalNode node_;
};

}  // namespace baton::cli
