#include "compute/gateway/backend_table.h"

#include <unistd.h>

#include "common/bytes.h"
#include "compute/gateway/connection_routing.h"

#include "compute/postgres_api.h"

extern "C" {
#include "storage/proc.h"
}

namespace baton::compute::gateway {
namespace {

/// Returns whether `wait_event` waits for a short critical section, so that more backends would lengthen it.
bool is_contention_event(uint32_t wait_event) {
  return (wait_event & 0xFF000000) == PG_WAIT_LWLOCK ||
         wait_event == (PG_WAIT_LOCK | LOCKTAG_RELATION_EXTEND) ||
         wait_event == WAIT_EVENT_PROCARRAY_GROUP_UPDATE || wait_event == WAIT_EVENT_XACT_GROUP_UPDATE;
}

/// Returns the size of the event that `bytes` starts with, or that of a header if it is incomplete.
size_t get_event_size(std::string_view bytes) {
  if (bytes.size() < sizeof(EventHeader)) return sizeof(EventHeader);
  return sizeof(EventHeader) + load_value<EventHeader>(bytes.data()).body_bytes;
}

/// The postmaster sends SIGQUIT once it has logged the backend's crash, which can take long under memory
/// pressure. Until then, the gateway must report neither the end of that session nor a handover.
[[noreturn]] void wait_for_crash_shutdown() {
  constexpr unsigned kTimeoutSeconds = 10;
  sleep(kTimeoutSeconds);
  _exit(2);
}

}  // namespace

bool BackendTable::start_backend(uint32_t backend_index) {
  BackendSlot& slot = shared_state.backends[backend_index];
  slot.command = Command::kNone;
  slot.is_sleeping = slot.is_event_ring_full = slot.has_exited_normally = false;
  slot.events.reset_positions();
  StatusOr<FileDescriptor> connection = start_backend_process(postmaster_address_, backend_index);
  if (!connection.ok()) {
    ereport(LOG,
            errmsg("cannot start a pooled backend: %s", std::string(connection.status().message()).c_str()));
    return false;
  }
  poller_.add_descriptor(connection->get(), {Poller::Kind::kBackend, backend_index}, EPOLLRDHUP);
  backends_[backend_index].connection = *std::move(connection);
  return true;
}

void BackendTable::send_command(uint32_t backend_index, Command command) {
  BackendSlot& slot = shared_state.backends[backend_index];
  if (command == Command::kYield) {
    Command no_command = Command::kNone;
    slot.command.compare_exchange_strong(no_command, command);
    return;
  }
  slot.command = command;
  request_wakeup(backend_index);
}

BackendWait BackendTable::get_backend_wait(uint32_t backend_index) {
  const BackendSlot& slot = shared_state.backends[backend_index];
  if (slot.is_sleeping) return BackendWait::kOther;
  const uint32_t wait_event = std::atomic_ref(GetPGProcByNumber(slot.process_number)->wait_event_info).load();
  if (wait_event == WAIT_EVENT_DATA_FILE_READ) return BackendWait::kPage;
  // Without `is_sleeping`, WAIT_EVENT_CLIENT_READ means that the input has arrived.
  const bool is_running =
      wait_event == 0 || wait_event == WAIT_EVENT_CLIENT_READ || is_contention_event(wait_event);
  return is_running ? BackendWait::kNone : BackendWait::kOther;
}

bool BackendTable::is_waiting_for_lock(uint32_t backend_index) {
  PGPROC* process = GetPGProcByNumber(shared_state.backends[backend_index].process_number);
  return std::atomic_ref(process->waitStatus).load() == PROC_WAIT_STATUS_WAITING;
}

void BackendTable::read_events(uint32_t backend_index, EventHandler handle_event) {
  BackendSlot& slot = shared_state.backends[backend_index];
  size_t unread_bytes = slot.events.get_size();
  if (unread_bytes == 0) return;
  // An event is copied only if it wraps around or is incomplete.
  std::string& partial_event = backends_[backend_index].partial_event;
  while (unread_bytes > 0) {
    std::string_view bytes = slot.events.view_bytes(unread_bytes);
    bytes =
        bytes.substr(0, get_event_size(partial_event.empty() ? bytes : partial_event) - partial_event.size());
    std::string_view event = bytes;
    if (!partial_event.empty() || bytes.size() < get_event_size(bytes)) event = partial_event.append(bytes);
    if (event.size() == get_event_size(event)) {
      const auto header = load_value<EventHeader>(event.data());
      const std::string_view body = event.substr(sizeof(header));
      if (header.kind == EventKind::kFailed) backends_[backend_index].error_response = body;
      handle_event(header, body);
      partial_event.clear();
    }
    slot.events.remove_bytes(bytes.size());
    unread_bytes -= bytes.size();
  }
  if (slot.is_event_ring_full) request_wakeup(backend_index);
}

std::string BackendTable::remove_backend(uint32_t backend_index, EventHandler handle_event) {
  BackendSlot& slot = shared_state.backends[backend_index];
  if (slot.pid != 0 && !slot.has_exited_normally) wait_for_crash_shutdown();
  slot.is_sleeping = false;
  slot.pid = 0;
  read_events(backend_index, handle_event);
  return std::exchange(backends_[backend_index], {}).error_response;
}

void BackendTable::interrupt_backend(uint32_t backend_index) {
  if (const pid_t pid = shared_state.backends[backend_index].pid; pid != 0) kill(pid, SIGUSR2);
}

void BackendTable::request_wakeup(uint32_t backend_index) {
  if (!shared_state.backends[backend_index].is_sleeping) return;
  IndexQueue& queue = shared_state.gateway->wake_queue;
  while (queue.get_size() == IndexQueue::kCapacity) wake_queued_backends();
  queue.push_index(backend_index);
}

bool BackendTable::flush_wakeups() {
  wake_queued_backends();
  return !shared_state.gateway->wake_queue.is_empty();
}

}  // namespace baton::compute::gateway
