#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "proxy/keeper_streams.h"
#include "proxy/options.h"
#include "proxy/relay/client_connection.h"
#include "proxy/relay/session_router.h"

namespace baton::proxy {

/// One thread that serves sessions, with its own links and term check. It runs until the process exits.
class RelayLoop {
 public:
  enum class DrainPhase {
    kNone,
    /// Sessions end once they have been idle for a while, when no request is likely to be on its way.
    kUnusedSessions,
    /// Sessions end as soon as they are outside a transaction with no outstanding request.
    kIdleSessions,
    kAllSessions,
  };

  RelayLoop(Options options, rpc::Credential credential, ComputeFinder& finder);

  [[noreturn]] void run();

  // These are thread-safe, and take effect in the order of the calls. Callbacks run on the relay thread.

  template <class Function>
  void post(Function function) {
    post_task(std::packaged_task<void()>(std::move(function)));
  }
  void add_link(LinkPtr handle, link::Connection connection);
  void request_login(Destination destination, StartupPacket packet, ComputeLink::LoginCallback callback);
  /// A connection from another loop keeps its session key, under which its compute still has it.
  void add_connection(std::unique_ptr<ClientConnection> connection, Destination destination);
  /// Affects no request that the client sends after this call.
  void cancel_request(uint64_t connection_id);
  /// Moves up to `session_count` sessions of `source`, a link of this loop, to `target`, another loop's
  /// link to the same compute. It takes those that finish a transaction first.
  void transfer_sessions(LinkPtr source, LinkPtr target, size_t session_count);
  /// Ends the current and future sessions of a timeline that its tenant no longer has.
  void abandon_timeline(TimelineId timeline, std::string cause);
  void update_keepers(TimelineId timeline, proto::Configuration configuration);
  void set_drain_phase(DrainPhase phase, std::string cause);
  /// Returns the recent fraction of time that the thread spent working.
  [[nodiscard]] double get_utilization() const { return utilization_; }
  /// Returns whether the thread spent most of its last tick on large batches of sessions.
  [[nodiscard]] bool is_backlogged() const { return is_backlogged_; }

  /// Only for the relay thread.
  ClientConnection* find_connection(uint64_t connection_id);

 private:
  struct Transfer {
    LinkPtr target;
    size_t remaining_count = 0;
    TimePoint deadline;
  };

  void post_task(std::packaged_task<void()> task);
  void run_tasks();
  /// Updates now_.
  void wait_for_events(TimePoint deadline);
  void serve_connections();
  void finish_turn(ClientConnection& connection);
  void transfer_connection(ClientConnection& connection);
  void run_tick();

  const Options options_;
  Poller poller_;
  TimePoint now_;
  TimePoint last_tick_time_;
  Duration idle_time_{};
  Duration backlog_time_{};
  /// The thread's total at the last tick.
  Duration cpu_time_{};
  KeeperStreams keepers_;
  SessionRouter router_;
  std::vector<char> scratch_;

  absl::flat_hash_map<uint64_t, std::unique_ptr<ClientConnection>> connections_;
  ClientConnection::RunQueue run_queue_;
  ClientConnection::RunQueue running_connections_;
  /// By the id of the source link.
  absl::flat_hash_map<uint64_t, Transfer> transfers_;
  std::map<TimelineId, std::string> abandoned_timelines_;
  DrainPhase drain_phase_ = DrainPhase::kNone;
  std::string drain_cause_;
  prometheus::Counter& transfer_counter_ = metrics::get_counter(
      "baton_proxy_session_transfers_total", "Sessions that moved to another relay thread.");

  std::atomic<double> utilization_ = 0;
  std::atomic<bool> is_backlogged_ = false;
  std::atomic<bool> has_tasks_ = false;
  std::mutex mutex_;
  /// Bounded by the limits on connections.
  std::vector<std::packaged_task<void()>> tasks_;
};

}  // namespace baton::proxy
