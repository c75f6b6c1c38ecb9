#pragma once

#include <absl/functional/function_ref.h>
#include <sys/socket.h>

#include <string>
#include <vector>

#include "compute/gateway/poller.h"
#include "compute/gateway/shared_state.h"

namespace baton::compute::gateway {

/// The gateway's side of the pooled backend processes: it starts, wakes and signals them, and reads their
/// events.
class BackendTable {
 public:
  using EventHandler = absl::FunctionRef<void(const EventHeader& header, std::string_view body)>;

  explicit BackendTable(Poller& poller) : poller_(poller), backends_(shared_state.backends.size()) {}

  void set_postmaster_address(const sockaddr_storage& address) { postmaster_address_ = address; }

  /// Returns false if no process was started. Otherwise the poller reports the process's exit.
  bool start_backend(uint32_t backend_index);
  /// Reads the last events of a backend that has exited. Returns the ErrorResponse that ended it while it
  /// had no session, or an empty string.
  std::string remove_backend(uint32_t backend_index, EventHandler handle_event);

  static void send_command(uint32_t backend_index, Command command);
  /// Wakes the backend if it sleeps. This and send_command() take effect in flush_wakeups().
  static void request_wakeup(uint32_t backend_index);
  /// Wakes the first backends, which wake the others. Returns whether any remain, in which case the
  /// caller repeats the call soon.
  static bool flush_wakeups();
  /// Makes the backend check whether its session is canceled or terminated.
  static void interrupt_backend(uint32_t backend_index);
  static BackendWait get_backend_wait(uint32_t backend_index);
  /// False as soon as the lock is granted, even if the backend has not run since.
  static bool is_waiting_for_lock(uint32_t backend_index);

  void read_events(uint32_t backend_index, EventHandler handle_event);

 private:
  struct Backend {
    FileDescriptor connection;
    /// The beginning of an event that has not been written completely.
    std::string partial_event;
    std::string error_response;
  };

  Poller& poller_;
  std::vector<Backend> backends_;
  sockaddr_storage postmaster_address_{};
};

}  // namespace baton::compute::gateway
