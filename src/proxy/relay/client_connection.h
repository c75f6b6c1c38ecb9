#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/address.h"
#include "proxy/login/startup_packet.h"
#include "proxy/poller.h"
#include "proxy/relay/compute_finder.h"
#include "proxy/relay/session_registry.h"
#include "proxy/session/client_session.h"
#include "proxy/transport.h"

namespace baton::proxy {

class ComputeLink;

/// What every compute needs to open an authenticated client's session.
struct SessionIdentity {
  ComputeFinder::Route route;
  StartupPacket packet;
  uint32_t role_oid = 0;
  uint32_t database_oid = 0;
  HostPort client_address;
  Duration wait_limit{};
  /// The part of wait_limit that the login has used.
  Duration login_wait_time{};
};

/// Connects a ClientSession to its client's socket and to its current link. It belongs to one relay loop at
/// a time.
class ClientConnection final : public Poller::Listener, private ClientSession::Output {
 public:
  /// The connections that their loop has to serve.
  using RunQueue = std::vector<ClientConnection*>;

  ClientConnection(std::unique_ptr<Transport> transport, SessionIdentity identity, SessionRegistry& registry);
  ~ClientConnection() override;

  void join_loop(RelayLoop& loop, Poller& poller, RunQueue& run_queue);
  /// Requires that the connection is not scheduled and has no link.
  void leave_loop();

  /// Adds the connection to the run queue, unless it is there.
  void schedule() {
    if (!std::exchange(is_scheduled_, true)) run_queue_->push_back(this);
  }
  /// A turn is one call of each of these. `scratch` is the read buffer.
  std::string_view read_input(std::span<char> scratch);
  void handle_input(std::string_view bytes);
  void write_output();
  [[nodiscard]] bool has_readable_input() const {
    return transport_->can_read() && session_.can_accept_input();
  }
  [[nodiscard]] bool is_finished() const;
  /// Advances the timeouts of an interrupted or closed session.
  void handle_tick(Duration elapsed);
  /// Whether the compute has outlived the session's interruption, which is therefore final.
  [[nodiscard]] bool has_interruption_expired() const;
  /// Returns the time since the connection's last turn.
  [[nodiscard]] Duration get_inactive_time() const { return inactive_time_; }
  /// Whether the client has waited for less than the wait limit. Timeouts that add up ticks, or that include
  /// the earlier part of an outage, can expire before that.
  [[nodiscard]] bool is_within_wait_limit() const;
  void terminate(std::string_view cause);
  /// Sets what the error names if the outstanding request reaches the wait limit.
  void set_stall_cause(std::string cause) { stall_cause_ = std::move(cause); }

  [[nodiscard]] uint64_t get_id() const { return id_; }
  [[nodiscard]] const SessionIdentity& get_identity() const { return identity_; }
  [[nodiscard]] ClientSession& get_session() { return session_; }
  [[nodiscard]] ComputeLink* get_link() const { return link_; }
  [[nodiscard]] bool is_tenant_suspended() const { return suspended_link_ && suspended_link_->is_suspended; }

 private:
  friend class ComputeLink;

  /// Applies one wait limit to the sum of the outages, handovers and searches that delay a reply.
  void limit_stall_time(Duration elapsed);
  /// Ends the session if its tenant exceeds kMaxTenantMemoryBytes and its charge is at least the average.
  void enforce_tenant_memory_limit();
  /// Returns the tenant's usage, or an empty one if this session has no charge and had none.
  SessionRegistry::MemoryUsage set_memory_charge(size_t charged_bytes);

  void handle_events(uint32_t events) override;
  void send_open(uint64_t next_request_number, const PortableState::Entries& state) override;
  void send_data(std::string_view bytes) override;
  void send_cancel(uint64_t request_number) override;
  void send_credit(size_t size_bytes) override;
  void send_close() override;
  void report_error(std::string_view sqlstate) override { SessionRegistry::count_error(sqlstate); }

  std::unique_ptr<Transport> transport_;
  const SessionIdentity identity_;
  SessionRegistry& registry_;
  const uint64_t id_;
  ClientSession session_;

  RelayLoop* loop_ = nullptr;
  Poller* poller_ = nullptr;
  RunQueue* run_queue_ = nullptr;
  /// ComputeLink maintains these four.
  ComputeLink* link_ = nullptr;
  LinkPtr suspended_link_;
  bool is_in_held_list_ = false;
  uint64_t last_active_tick_ = 0;

  bool is_scheduled_ = false;
  bool is_watching_output_ = false;
  bool is_cancel_key_registered_ = false;
  bool is_output_closed_ = false;
  bool is_abandoned_ = false;
  /// The tenant's memory limit has ended the session. It has no charge, and is freed within kCloseTimeout.
  bool is_evicted_ = false;
  size_t charged_bytes_ = 0;
  Duration interruption_time_{};
  Duration stall_time_ = identity_.login_wait_time;
  /// How long the outstanding request's current attachment has been healthy: in all, and since its last
  /// outage.
  Duration healthy_time_{};
  Duration recovery_time_{};
  /// No earlier than the start of the wait for the outstanding request's next output.
  std::optional<TimePoint> wait_start_time_ = Clock::now() - identity_.login_wait_time;
  std::string stall_cause_;
  Duration closing_time_{};
  Duration inactive_time_{};
};

}  // namespace baton::proxy
