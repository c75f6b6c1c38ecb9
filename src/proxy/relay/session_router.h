#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <vector>

#include "proxy/options.h"
#include "proxy/relay/compute_link.h"

namespace baton::proxy {

/// Owns one relay loop's links, attaches the loop's sessions to them, and moves the sessions of a link that
/// has ended.
class SessionRouter {
 public:
  SessionRouter(RelayLoop& loop, Poller& poller, consensus::TermCheck& term_check, ComputeFinder& finder,
                const Options& options)
      : loop_(loop), poller_(poller), term_check_(term_check), finder_(finder), options_(options) {}

  void add_link(LinkPtr handle, link::Connection connection);
  /// Returns null if the link has ended.
  ComputeLink* find_open_link(const LinkHandle& handle);

  /// Does nothing if the link has ended; update_connection then finds another one.
  void attach_connection(ClientConnection& connection, const Destination& destination, uint64_t session_key);
  /// Acts on the session's phase, after each turn of the connection.
  void update_connection(ClientConnection& connection);
  /// Attaches a session that has no request, at a limited rate, so that its compute counts it and
  /// pg_terminate_backend can end it. It resumes no suspended tenant. Call it in every tick.
  void reopen_session(ClientConnection& connection);
  void end_interrupted_session(ClientConnection& connection);

  void schedule_links(const consensus::TermCheck::Primary& primary);
  [[nodiscard]] bool has_scheduled_links() const { return !queues_.scheduled_links.empty(); }
  /// Passes the scheduled links' input and term check progress to their sessions.
  void serve_links();
  void flush_links();
  void handle_tick(Duration elapsed);

 private:
  struct OutcomeRequest {
    LinkPtr link;
    OutcomeQuery query;
    std::vector<uint64_t> connection_ids;
    TimePoint start_time;
  };

  struct WaitingConnection {
    uint64_t id = 0;
    /// A replica's position is only valid for the sessions that were waiting when the search began.
    bool is_in_search = false;
  };
  /// The sessions that need a compute. A search runs as long as this exists.
  struct WaitList {
    TimePoint start_time = Clock::now();
    std::vector<WaitingConnection> connections;
  };
  /// From a session's first need of a compute until one has opened it.
  struct Wait {
    Duration elapsed{};
    std::string cause = "the attempt to connect has not finished";
    bool is_listed = false;
  };

  void request_compute(ClientConnection& connection);
  void start_search(const ComputeFinder::Route& route);
  void handle_destination(const ComputeFinder::Route& route, const StatusOr<Destination>& destination);
  [[nodiscard]] bool has_expired(const Wait& wait, const ClientConnection& connection) const {
    return wait.elapsed >= options_.wait_limit && !connection.is_within_wait_limit();
  }
  void enforce_wait_limit(Duration elapsed);

  void check_link(ComputeLink& link, Duration elapsed);
  /// Finds the outcomes of those `connections` that need one, once the compute has retired `handle`.
  void resolve_sessions(const ComputeLink& link, const LinkPtr& handle,
                        const std::vector<ClientConnection*>& connections);
  void request_outcome(const OutcomeRequest& request);
  /// Repeats `request` for the sessions that `outcome` does not cover.
  void handle_outcome(OutcomeRequest request, const StatusOr<TermOutcome>& outcome);
  void remove_link(ComputeLink& link);

  RelayLoop& loop_;
  Poller& poller_;
  consensus::TermCheck& term_check_;
  ComputeFinder& finder_;
  const Options& options_;

  ComputeLink::Queues queues_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<ComputeLink>> links_;
  absl::flat_hash_map<TimelineId, std::vector<ComputeLink*>> primary_links_;
  std::map<ComputeFinder::Route, WaitList> wait_lists_;
  absl::flat_hash_map<uint64_t, Wait> waits_;
  size_t reopened_count_ = 0;
};

}  // namespace baton::proxy
