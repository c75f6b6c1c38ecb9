#include "agent/process/process_reaper.h"

#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <iterator>

namespace baton::agent {
namespace {

namespace fs = std::filesystem;

/// With mmap shared memory, PostgreSQL's segment holds only a header.
constexpr size_t kMaxPostmasterSegmentBytes = 256;

std::string describe_exit(int wait_status) {
  return WIFEXITED(wait_status) ? fmt::format("exited with status {}", WEXITSTATUS(wait_status))
                                : fmt::format("was terminated by signal {}", WTERMSIG(wait_status));
}

/// A compute's processes are those of the program `postgres` that work in its data directory.
void kill_computes_in(const fs::path& computes_directory) {
  const std::string prefix = computes_directory.string() + "/";
  std::error_code error;
  for (const auto& entry : fs::directory_iterator("/proc", error)) {
    const pid_t pid = std::atoi(entry.path().filename().c_str());
    if (pid <= 0 || !fs::read_symlink(entry.path() / "cwd", error).string().starts_with(prefix)) continue;
    std::string program;
    std::ifstream(entry.path() / "comm") >> program;
    if (program != "postgres") continue;
    kill(pid, SIGKILL);
    remove_shared_memory_segment(pid);
  }
}

}  // namespace

ProcessReaper::ProcessReaper(const Executor& executor) : signals_(executor, SIGCHLD) {
  BATON_CHECK(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0);
  await_signal();
}

StatusOr<pid_t> ProcessReaper::spawn(const ProcessOptions& options, ExitHandler handle_exit) {
  ASSIGN_OR_RETURN(const Process process, spawn_process(options));
  children_[process.pid] = {.handle_exit = std::move(handle_exit)};
  return process.pid;
}

std::optional<TimePoint> ProcessReaper::get_stop_time(pid_t pid) const {
  const auto child = children_.find(pid);
  return child == children_.end() ? std::nullopt : child->second.stop_time;
}

bool ProcessReaper::is_idle() { return list_child_processes(getpid()).empty(); }

void ProcessReaper::await_signal() {
  signals_.async_wait([this](const boost::system::error_code& error, int) {
    if (error) return;
    await_signal();
    reap_children();
  });
}

void ProcessReaper::reap_children() {
  std::vector<std::pair<ExitHandler, int>> exits;
  int wait_status = 0;
  pid_t pid = 0;
  while ((pid = waitpid(-1, &wait_status, WNOHANG | WUNTRACED | WCONTINUED)) > 0) {
    const auto child = children_.find(pid);
    if (child == children_.end()) continue;
    if (WIFSTOPPED(wait_status)) {
      child->second.stop_time = Clock::now();
    } else if (WIFCONTINUED(wait_status)) {
      child->second.stop_time.reset();
    } else {
      remove_shared_memory_segment(pid);
      exits.emplace_back(std::move(child->second.handle_exit), wait_status);
      children_.erase(child);
    }
  }
  for (const pid_t child_pid : list_child_processes(getpid())) {
    if (!children_.contains(child_pid)) kill(child_pid, SIGKILL);
  }
  for (const auto& [handle_exit, exit_status] : exits)
    handle_exit(describe_exit(exit_status), WIFSIGNALED(exit_status) && WTERMSIG(exit_status) == SIGKILL);
}

char read_process_state(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/stat", pid));
  std::string line;
  std::getline(file, line);
  const size_t name_end = line.rfind(") ");
  return name_end == std::string::npos ? '\0' : line[name_end + 2];
}

void remove_shared_memory_segment(pid_t pid) {
  shm_info usage{};
  const int last_index = shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&usage));
  for (int index = 0; index <= last_index; ++index) {
    shmid_ds segment{};
    const int segment_id = shmctl(index, SHM_STAT, &segment);
    if (segment_id >= 0 && segment.shm_cpid == pid && segment.shm_segsz <= kMaxPostmasterSegmentBytes) {
      shmctl(segment_id, IPC_RMID, nullptr);
    }
  }
}

Status remove_stale_computes(const fs::path& computes_directory) {
  kill_computes_in(computes_directory);
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(computes_directory, error)) {
    pid_t postmaster_pid = 0;
    std::ifstream(entry.path() / "postmaster.pid") >> postmaster_pid;
    if (postmaster_pid > 0 && read_process_state(postmaster_pid) == '\0') {
      remove_shared_memory_segment(postmaster_pid);
    }
  }
  return remove_tree(computes_directory);
}

}  // namespace baton::agent
