#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "compute/gateway/backend_table.h"
#include "compute/gateway/drain.h"
#include "compute/gateway/request_boundary.h"
#include "compute/gateway/scheduler.h"
#include "link/connection.h"

namespace baton::compute::gateway {

/// The link that a message came from.
struct Origin {
  link::Connection* connection = nullptr;
  uint64_t link_id = 0;
};

/// Owns the sessions, and moves their bytes between the links and the pooled backends.
class SessionTable final : Scheduler::Host {
 public:
  SessionTable(Poller& poller, Scheduler::Limits limits);

  BackendTable& get_backends() { return backends_; }
  Scheduler& get_scheduler() { return scheduler_; }
  /// Sets the time of the following calls.
  void set_time(TimePoint now) { now_ = now; }

  /// Handles a message that concerns one session. An error means that the message is invalid.
  Status handle_message(Origin origin, const link::Message& message);
  /// Cancels a session's current request (SIGINT), or ends the session with 57P01 (SIGTERM).
  void signal_session(uint64_t session_key, int signal_number);

  [[nodiscard]] bool has_backend_events() const;
  void read_backend_events();
  void handle_backend_exit(uint32_t backend_index);

  /// Ends the sessions of a link without sending it anything more. Returns the keys of those that were
  /// inside a transaction, and of the listeners that have not sent their last notifications.
  std::vector<uint64_t> abandon_sessions(uint64_t link_id, bool is_handover);
  /// Returns the sessions of this link for which a backend may still execute a request.
  [[nodiscard]] std::vector<uint64_t> list_session_keys(uint64_t link_id) const;
  /// Whether a session of the link has a request, a transaction, or state such as an advisory lock.
  bool may_hold_locks(uint64_t link_id) const;
  Drain::Activity sample_activity();
  [[nodiscard]] proto::link::GatewayStatus get_status() const;

  /// While paused, no session starts a transaction.
  void set_paused(bool is_paused);
  /// Lets each listener that waits for credit send a further window, which its proxy then buffers. Returns
  /// whether one of them may have more to send.
  bool extend_listener_windows();
  /// Makes each idle listener send its last notifications, as soon as no further one can commit. Returns
  /// whether that is complete. It requires a pause and session::block_notifications.
  bool flush_notifications();

 private:
  enum class Phase : uint8_t { kIdle, kQueued, kActive };

  struct Session {
    uint32_t index = 0;
    uint64_t key = 0;
    /// Without a connection, the session has ended for its client and awaits its backend.
    Origin origin;
    uint32_t pool_index = 0;
    Phase phase = Phase::kIdle;
    session::Pin pin = session::Pin::kNone;
    /// It only reads a login.
    bool is_login = false;
    /// What its backend is owed when the gateway learns which one has claimed it.
    bool is_interrupt_pending = false;
    /// From OpenSession.
    bool has_ordered_cancels = false;
    bool is_wakeup_pending = false;
    /// Once it is idle, it has sent every notification that committed before the end of this pause.
    bool is_notification_flush_started = false;
    /// Set while it is active or pinned.
    std::optional<uint32_t> backend_index;
    /// Of the current transaction.
    RunTimeClock run_time_clock{};
    Duration backend_timeout{};
    /// Input that did not fit into the ring, from `backlog_offset` on.
    std::string backlog;
    size_t backlog_offset = 0;
    /// Negative while the ring receives the body of the task, which the window does not cover.
    int64_t owed_credit_bytes = 0;
    /// What extend_listener_windows has granted and the proxy's credit has not yet repaid.
    uint64_t extra_credit_bytes = 0;
    /// Set while the gateway discards the rest of a request that it has answered with an error.
    std::optional<RequestSkipper> canceled_request;
  };

  bool start_backend(uint32_t backend_index) override { return backends_.start_backend(backend_index); }
  void send_command(uint32_t backend_index, Command command) override {
    BackendTable::send_command(backend_index, command);
  }
  BackendWait get_backend_wait(uint32_t backend_index) override {
    return BackendTable::get_backend_wait(backend_index);
  }
  std::string_view find_statement_text(uint32_t session_index, std::string_view name) override {
    return session::find_statement_text(shared_state.sessions[session_index].handle, name);
  }
  std::vector<uint32_t> list_deadlocked_backends() override;
  void abort_lock_wait(uint32_t backend_index) override;
  void reject_session(uint32_t session_index, std::string_view error_response) override;
  void expire_session(uint32_t session_index, bool are_backends_busy) override;

  Status open_session(Origin origin, const link::Message& message);
  void move_session(Session& session, Origin origin);
  /// Returns null at the session limit.
  Session* create_session(Origin origin, const link::Message& message, const PoolKey& pool_key,
                          size_t session_limit, uint64_t replay_lsn = 0);
  void append_input(Session& session, std::string_view bytes);
  void write_backlog(Session& session);
  void return_credit(Session& session, size_t size_bytes);
  /// Makes a backend look at the session's input, or destroys a session that has ended.
  void schedule_session(Session& session);
  void resume_pinned_session(Session& session);
  /// `request_number` becomes SessionSlot::canceled_request_number.
  void cancel_request(Session& session, uint64_t request_number);
  /// Answers a canceled request that no backend has claimed. schedule_session() must follow.
  void cancel_queued_request(Session& session);
  void skip_canceled_request(Session& session);
  void interrupt_backend(Session& session);
  /// Tells the proxy that the session has ended, after `error_response` if that is not empty.
  void report_session_end(Session& session, std::string_view error_response);
  void disconnect_session(Session& session);
  void destroy_session(Session& session);

  void handle_event(uint32_t backend_index, const EventHeader& header, std::string_view body);

  BackendTable backends_;
  Scheduler scheduler_;
  std::vector<std::unique_ptr<Session>> sessions_;
  /// Omits logins, and sessions that have ended for their client.
  absl::flat_hash_map<uint64_t, Session*> sessions_by_key_;
  IndexAllocator session_allocator_;
  std::vector<Session*> sessions_by_backend_;
  TimePoint now_;
  uint64_t opened_session_count_ = 0;
  uint64_t data_message_count_ = 0;
  bool is_paused_ = false;
};

}  // namespace baton::compute::gateway
