#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "consensus/term_check.h"
#include "link/connection.h"
#include "proxy/relay/client_connection.h"

namespace baton::proxy {

/// A relay loop's link to one compute. It outlives its socket for as long as the replies that preceded a
/// handover wait for their term check.
class ComputeLink final : public Poller::Listener {
 public:
  using LoginCallback = std::function<void(StatusOr<RoleLogin>)>;
  /// The links on which their loop has to call serve and flush.
  struct Queues {
    std::vector<ComputeLink*> scheduled_links;
    std::vector<ComputeLink*> unflushed_links;
  };

  ComputeLink(LinkPtr handle, link::Connection connection, Poller& poller, consensus::TermCheck& term_check,
              Queues& queues);

  void request_login(const Destination& destination, const StartupPacket& packet, LoginCallback callback);
  void attach_connection(ClientConnection& connection, const Destination& destination, uint64_t session_key);
  void remove_connection(ClientConnection& connection);
  /// Returns the next batch to send, for the append functions of link/codec.h.
  std::string& get_batch();
  /// Returns the destination of the running attach_connection.
  [[nodiscard]] const Destination& get_destination() const { return *destination_; }

  void schedule() {
    if (!std::exchange(is_scheduled_, true)) queues_.scheduled_links.push_back(this);
  }
  /// Passes input and the progress of the term check to the sessions.
  void serve();
  void flush();
  void close(const Status& reason);
  /// Once the link is not open: removes the sessions that have lost their compute, after telling them so.
  std::vector<ClientConnection*> take_lost_connections();

  void handle_tick(Duration elapsed);
  /// Ends the sessions that wait for the primary or cannot move, and names the cause of its outage.
  void fail_outstanding_requests();
  /// Requires a positive get_outage_time().
  [[nodiscard]] std::string describe_outage() const;
  /// For how long the compute's machine has left packets unanswered.
  [[nodiscard]] Duration get_unresponsive_time() const { return unresponsive_time_; }
  /// For how long the primary has had no quorum, or has been silent.
  [[nodiscard]] Duration get_outage_time() const { return outage_time_; }
  /// Returns for how long the primary has had WAL that no quorum commits, or 0 if that is not unusually long
  /// and delays no reply of `session`. Keepers can answer pings nevertheless, with a hung disk or while one
  /// excludes the other.
  [[nodiscard]] Duration get_commit_stall_time(const ClientSession& session) const;
  [[nodiscard]] Duration get_unused_time() const { return unused_time_; }
  [[nodiscard]] bool is_unused() const { return connections_.empty() && logins_.empty(); }

  [[nodiscard]] const LinkPtr& get_handle() const { return handle_; }
  /// Null for a replica.
  [[nodiscard]] const consensus::TermCheck::Primary* get_primary() const { return primary_; }

 private:
  struct PendingLogin {
    LoginCallback callback;
    uint64_t ticket = 0;
    std::optional<proto::link::Login> answer;
  };

  void handle_events(uint32_t events) override;
  void send_heartbeat(Duration elapsed);
  Status receive_messages();
  Status handle_messages();
  Status handle_message(const link::Message& message);
  Status handle_session_message(ClientConnection& connection, const link::Message& message);
  void handle_handover(const proto::link::Handover& handover);
  void release_replies();
  void release_logins();

  const LinkPtr handle_;
  std::optional<link::Connection> connection_;
  Poller& poller_;
  consensus::TermCheck& term_check_;
  consensus::TermCheck::Primary* primary_ = nullptr;
  Queues& queues_;
  const Destination* destination_ = nullptr;

  /// By session key.
  absl::flat_hash_map<uint64_t, ClientConnection*> connections_;
  /// The connections with held replies.
  std::vector<ClientConnection*> held_list_;
  std::map<uint64_t, PendingLogin> logins_;
  uint64_t last_login_id_ = 0;
  /// Takes what sessions send between the end of the socket and take_lost_connections.
  std::string discarded_batch_;

  bool is_scheduled_ = false;
  bool is_unflushed_ = false;
  bool is_readable_ = false;
  bool is_watching_output_ = false;
  bool has_input_since_tick_ = false;
  Duration heartbeat_age_{};
  uint64_t tick_count_ = 1;
  size_t active_session_count_ = 0;
  uint64_t probe_ticket_ = 0;
  Duration unresponsive_time_{};
  Duration outage_time_{};
  Duration commit_stall_time_{};
  Lsn last_commit_lsn_;
  Duration unused_time_{};
  Duration fenced_time_{};
};

}  // namespace baton::proxy
