#include "common/process.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <fstream>
#include <iterator>
#include <tuple>

namespace baton {
namespace {

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

/// Runs between vfork and exec, so it makes system calls only. Returns errno on failure.
int execute_child(const ProcessOptions& options, int null_descriptor, pid_t parent_pid, char** arguments,
                  char** environment) {
  std::array descriptors = {options.input_descriptor, options.output_descriptor, options.error_descriptor};
  // Copying first keeps a source among 0 to 2 from being overwritten before it is used.
  for (int& descriptor : descriptors)
    descriptor = fcntl(descriptor < 0 ? null_descriptor : descriptor, F_DUPFD, 3);
  for (int target = 0; target < 3; ++target) {
    if (dup2(descriptors[target], target) < 0) return errno;
  }
  if (close_range(3, ~0U, CLOSE_RANGE_CLOEXEC) != 0 || setsid() < 0) return errno;
  if (!options.working_directory.empty() && chdir(options.working_directory.c_str()) != 0) return errno;
  // glibc's wrappers would change the credentials of the parent's threads too.
  if (options.user &&
      (syscall(SYS_setgroups, 0, nullptr) != 0 || syscall(SYS_setgid, options.user->gid) != 0 ||
       syscall(SYS_setuid, options.user->uid) != 0)) {
    return errno;
  }
  if (options.parent_death_signal != 0) {
    if (prctl(PR_SET_PDEATHSIG, options.parent_death_signal) != 0) return errno;
    if (getppid() != parent_pid) return ESRCH;
  }
  for (int signal_number = 1; signal_number < SIGRTMIN; ++signal_number) signal(signal_number, SIG_DFL);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  execve(arguments[0], arguments, environment);
  return errno;
}

StatusOr<FileDescriptor> create_memory_file() {
  FileDescriptor file(memfd_create("baton", MFD_CLOEXEC));
  if (!file.is_open()) return make_errno_error(errno, "cannot create a memory file");
  return file;
}

}  // namespace

StatusOr<Process> spawn_process(const ProcessOptions& options) {
  ASSIGN_OR_RETURN(const auto null_file, open_file("/dev/null", O_RDWR));
  std::vector<char*> arguments = make_pointer_array(options.arguments);
  std::vector<char*> environment =
      options.environment ? make_pointer_array(*options.environment) : std::vector<char*>();
  const pid_t parent_pid = getpid();
  // The child's errno comes through a pipe, because ThreadSanitizer replaces vfork with fork.
  std::array<int, 2> error_pipe = {};
  if (pipe2(error_pipe.data(), O_CLOEXEC) != 0) return make_errno_error(errno, "cannot create a pipe");
  const FileDescriptor error_reader(error_pipe[0]);

  // The child shares this memory until exec, so no signal handler may run in it.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  // NOLINTNEXTLINE(bugprone-unsafe-functions): posix_spawn cannot change the user or set a death signal.
  const pid_t pid = vfork();
  if (pid == 0) {
    const int error_writer = fcntl(error_pipe[1], F_DUPFD_CLOEXEC, 3);
    const int child_error_number = execute_child(options, null_file.get(), parent_pid, arguments.data(),
                                                 options.environment ? environment.data() : environ);
    std::ignore = write(error_writer, &child_error_number, sizeof(child_error_number));
    _exit(127);
  }
  int error_number = pid < 0 ? errno : 0;
  close(error_pipe[1]);
  // Reads nothing once exec has closed the child's end.
  std::ignore = read(error_reader.get(), &error_number, sizeof(error_number));
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);

  Process process{.pid = pid};
  if (error_number == 0) {
    process.exit_descriptor = FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
    if (process.exit_descriptor.is_open()) return process;
    error_number = errno;
    kill(pid, SIGKILL);
  }
  if (pid > 0) wait_for_exit(process);
  return make_errno_error(error_number, "cannot run " + options.arguments[0]);
}

int wait_for_exit(const Process& process) {
  int status = 0;
  BATON_CHECK(TEMP_FAILURE_RETRY(waitpid(process.pid, &status, 0)) == process.pid, "pid={}", process.pid);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

StatusOr<std::string> run_process(ProcessOptions options, std::string_view input) {
  ASSIGN_OR_RETURN(const auto input_file, create_memory_file());
  ASSIGN_OR_RETURN(const auto output_file, create_memory_file());
  RETURN_IF_ERROR(write_at(input_file.get(), input, 0));
  options.input_descriptor = input_file.get();
  options.output_descriptor = options.error_descriptor = output_file.get();
  ASSIGN_OR_RETURN(const Process process, spawn_process(options));
  const int exit_status = wait_for_exit(process);
  std::string output(lseek(output_file.get(), 0, SEEK_END), '\0');
  RETURN_IF_ERROR(read_at(output_file.get(), output, 0));
  if (exit_status == 0) return output;
  return make_error(StatusCode::kInternal, "{} exited with status {}: {}", options.arguments[0], exit_status,
                    absl::StripAsciiWhitespace(output));
}

Status replace_process(const std::vector<std::string>& arguments) {
  execvp(arguments[0].c_str(), make_pointer_array(arguments).data());
  return make_errno_error(errno, "cannot run " + arguments[0]);
}

std::vector<pid_t> list_child_processes(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/children", pid));
  return {std::istream_iterator<pid_t>(file), std::istream_iterator<pid_t>()};
}

std::filesystem::path get_install_directory() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
}

}  // namespace baton
