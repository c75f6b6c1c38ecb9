#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "proxy/keeper_streams.h"
#include "proxy/options.h"
#include "proxy/session.h"

namespace baton::proxy {

/// One thread that relays sessions, with its own term check. It runs until the process exits.
class RelayLoop {
 public:
  enum class DrainPhase {
    kNone,
    /// Sessions end as soon as they are outside a transaction with no outstanding request.
    kIdleSessions,
    kAllSessions,
  };

  /// Runs on the relay thread, repeatedly, while packets to a session's primary go unanswered.
  using SuspicionHandler = std::function<void(const std::string& tenant_name)>;

  RelayLoop(Options options, rpc::Credential credential, SessionRegistry& registry,
            SuspicionHandler suspect_primary);
  ~RelayLoop();

  [[noreturn]] void run();

  /// These are thread-safe.
  void add_session(SessionSetup setup);
  /// Ends the current and future sessions of a timeline that a forced recovery has replaced.
  void abandon_timeline(TimelineId timeline);
  void set_drain_phase(DrainPhase phase);
  [[nodiscard]] size_t get_session_count() const { return session_count_; }

 private:
  struct Entry;
  /// The sessions of one primary.
  struct Group {
    consensus::TermCheck::Primary* primary = nullptr;
    size_t session_count = 0;
    /// The sessions with held replies.
    std::vector<Entry*> waiting_entries;
    uint64_t probe_ticket = 0;
    /// For how long the primary has had no quorum, or has been silent.
    Duration outage_time{};
  };

  /// Updates now_.
  void wait_for_events(TimePoint deadline);
  void adopt_new_sessions();
  void adopt_session(SessionSetup setup);
  void end_abandoned_sessions();
  void schedule_entry(Entry& entry);
  void relay_scheduled_entries();
  void relay_entry(Entry& entry);
  void remove_entry(Entry& entry);
  void handle_progress(const consensus::TermCheck::Primary& primary);

  void run_tick();
  void probe_group(Group& group, Duration elapsed);
  void check_compute_link(Entry& entry, Duration elapsed);
  void enforce_timeouts(Entry& entry, Duration elapsed);
  std::string describe_outage(const Group& group);

  const Options options_;
  SessionRegistry& registry_;
  SuspicionHandler suspect_primary_;
  Poller poller_;
  TimePoint now_;
  TimePoint last_tick_time_;
  KeeperStreams keepers_;
  std::vector<char> scratch_;

  absl::flat_hash_map<Entry*, std::unique_ptr<Entry>> entries_;
  absl::node_hash_map<const consensus::TermCheck::Primary*, Group> groups_;
  std::vector<Entry*> scheduled_entries_;
  std::vector<Entry*> running_entries_;
  size_t relay_count_ = 0;
  bool is_busy_ = false;

  std::atomic<size_t> session_count_ = 0;
  std::atomic<DrainPhase> drain_phase_ = DrainPhase::kNone;
  std::atomic<bool> has_new_sessions_ = false;
  std::mutex mutex_;
  /// Bounded by max_connections.
  std::vector<SessionSetup> new_sessions_;
  std::set<TimelineId> abandoned_timelines_;
};

}  // namespace baton::proxy
