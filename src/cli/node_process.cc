#include "cli/node_process.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "node/node.h"
#include "protocol/agent.pb.h"
#include "rpc/server.h"

namespace baton::cli {
namespace {

constexpr Duration kStopTimeout = 20s;

/// Returns a text that no other process has had: its id, its start time and the boot id. `directory`
/// makes the pid files in a copy of a running cluster's directory invalid.
std::string get_process_identity(pid_t pid, const std::filesystem::path& directory) {
  constexpr size_t kStartTimeIndex = 20;
  const std::string attributes = read_file(fmt::format("/proc/{}/stat", pid)).value_or(")");
  const std::vector<std::string> fields = absl::StrSplit(attributes.substr(attributes.rfind(')')), ' ');
  if (fields.size() <= kStartTimeIndex) return {};
  return fmt::format("{} {} {} {}", pid, fields[kStartTimeIndex], directory.string(),
                     read_file("/proc/sys/kernel/random/boot_id").value_or(""));
}

}  // namespace

NodeProcess::NodeProcess(std::filesystem::path cluster_directory, LocalNode node)
    : directory_(std::move(cluster_directory)), node_(std::move(node)) {}

std::optional<Process> NodeProcess::find_process(Duration exit_wait) const {
  const std::string identity = read_file(get_pid_path()).value_or("");
  Process process;
  if (!absl::SimpleAtoi(identity.substr(0, identity.find(' ')), &process.pid)) return std::nullopt;
  process.exit_descriptor = FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, process.pid, 0)));
  if (!process.exit_descriptor.is_open() || get_process_identity(process.pid, directory_) != identity)
    return std::nullopt;
  pollfd request = {.fd = process.exit_descriptor.get(), .events = POLLIN};
  if (poll(&request, 1, static_cast<int>(to_milliseconds(exit_wait))) > 0) return std::nullopt;
  return process;
}

Status NodeProcess::check_ports() const {
  asio::io_context context;
  for (const auto& [key, address] : node_.listeners) {
    RETURN_IF_ERROR(add_context(rpc::open_listener(context.get_executor(), address).status(), node_.id));
  }
  return OkStatus();
}

Status NodeProcess::start() const {
  RETURN_IF_ERROR(make_directories(get_log_path().parent_path()));
  RETURN_IF_ERROR(make_directories(get_pid_path().parent_path()));
  ASSIGN_OR_RETURN(const auto log, open_file(get_log_path(), O_WRONLY | O_CREAT | O_APPEND));
  ASSIGN_OR_RETURN(const Process process,
                   spawn_process({.arguments = {std::filesystem::read_symlink("/proc/self/exe"), "serve",
                                                node_.role, "--config", get_config_path()},
                                  .working_directory = directory_,
                                  .output_descriptor = log.get(),
                                  .error_descriptor = log.get()}));
  Status status = write_file_atomically(get_pid_path(), get_process_identity(process.pid, directory_),
                                        Durability::kUnsynced);
  if (!status.ok()) kill(process.pid, SIGKILL);
  return status;
}

void NodeProcess::request_stop() const {
  remove_tree(get_stop_report_path()).IgnoreError();
  if (const auto process = find_process()) {
    kill(process->pid, SIGTERM);
    kill(process->pid, SIGCONT);
  }
}

Status NodeProcess::wait_until_stopped() const {
  // An agent rewrites its report for as long as its primaries make progress.
  std::error_code error;
  for (auto report_time = std::filesystem::file_time_type::min();
       const auto process = find_process(kStopTimeout);) {
    const auto previous_time =
        std::exchange(report_time, std::filesystem::last_write_time(get_stop_report_path(), error));
    if (report_time != previous_time) continue;
    kill(process->pid, SIGKILL);
    break;
  }
  if (const auto process = find_process(kStopTimeout)) {
    return make_error(StatusCode::kDeadlineExceeded, "{} (pid {}) does not exit after SIGKILL", node_.id,
                      process->pid);
  }
  RETURN_IF_ERROR(remove_tree(get_pid_path()));
  return check_stop_report();
}

Status NodeProcess::check_stop_report() const {
  proto::StopReport report;
  if (!read_message_file(get_stop_report_path(), report).ok()) return OkStatus();
  for (const std::string& warning : report.warnings()) fmt::print(stderr, "warning: {}\n", warning);
  if (!report.is_complete()) report.add_errors("its primaries had not stopped cleanly");
  if (report.errors().empty()) return OkStatus();
  return make_error(StatusCode::kDataLoss, "{} has stopped, but {}", node_.id,
                    fmt::join(report.errors(), "; "));
}

std::filesystem::path NodeProcess::get_stop_report_path() const {
  return get_data_directory() / node::kStopReportFile;
}

Status NodeProcess::make_start_error(std::string_view cause) const {
  const auto last_lines = run_process({.arguments = {"/usr/bin/tail", "-n", "3", get_log_path()}});
  return make_error(StatusCode::kFailedPrecondition, "{} {}; {} ends with:\n{}", node_.id, cause,
                    get_log_path().string(), absl::StripAsciiWhitespace(last_lines.value_or("")));
}

}  // namespace baton::cli
