#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>

#include "keeper/recovery/log_prover.h"
#include "keeper/store/uploader.h"

namespace baton::keeper {

/// Brings logs up to date from their peers: catch-up of a keeper that is behind, recovery of one that has
/// restarted or joined, and copying of skipped ranges. README.md has the rules. A log has state here only
/// until it is active, complete and as far as every reachable peer.
class Synchronizer {
 public:
  /// `handle_status_change` runs when a log has finished its first poll or its recovery.
  Synchronizer(const Options& options, Environment& environment, LogStore& store, PeerPoller& poller,
               LogProver& prover, Certificates& certificates, Membership& membership, Uploader& uploader,
               const BackgroundRate& background_rate, std::function<void(Log&)> handle_status_change);

  /// The log may be behind its peers or lack WAL. Repeated calls are cheap.
  void request_sync(Log& log);
  void handle_answer(Log& log, const std::string& peer_id, const proto::PeerLogState* state);
  /// Discards the answers that the new incarnation of `keeper_id` supersedes, and polls again.
  void handle_incarnation_change(const std::string& keeper_id);
  /// The log's index has lost committed WAL.
  void handle_damage(Log& log);
  /// etcd or an operator has given evidence, with which the answers so far may suffice.
  void reconsider_logs();
  void tick();

  /// Returns the number of logs that are not active yet, are excluded or far behind, or lack WAL that is not
  /// uploaded.
  [[nodiscard]] size_t count_incomplete_logs() const;
  void collect_waits(std::vector<Wait>& waits) const;
  [[nodiscard]] uint64_t get_fetched_bytes() const { return fetched_bytes_; }

 private:
  struct Sync {
    Log* log = nullptr;
    /// The latest answer of each peer.
    consensus::PeerStates peers;
    /// Peers that have been polled and have not yet answered or failed.
    absl::btree_set<std::string> awaited_peer_ids;
    /// Peers whose last poll or fetch failed.
    absl::btree_set<std::string> failed_peer_ids;
    LogProver::Proof proof;
    /// The index has no gap between uploaded_lsn and this position.
    Lsn contiguous_lsn;
    /// The greatest commit position in a fetch reply.
    Lsn fetch_commit_lsn;
    bool was_throttled = false;
    /// WAL that the writer has added during the catch-up. Copying that much is not rate-limited.
    uint64_t credit_bytes = 0;
    /// The moving average of that position's advance between two replies.
    uint64_t commit_growth_bytes = 0;
    TimePoint poll_time;
    Duration poll_interval{};
    bool is_poll_requested = false;
    /// A fetch, or a wait for the journal, refers to this entry.
    bool is_fetching = false;
  };
  struct Fetch {
    std::string peer_id;
    /// The peer's history agrees with the installed one up to the end of this range.
    LsnRange range;
    /// The range is below the end of the log.
    bool is_gap = false;
  };

  /// The peers may hear a writer that is silent here, and a reader may reach only this keeper.
  void sync_for_readers();
  void poll_peers(Sync& sync);
  /// Takes the next step that the answers so far allow. It can erase `sync`.
  void advance(Sync& sync);
  void adopt_peer_history(Sync& sync);
  void adopt_peer_positions(Sync& sync);
  void check_recovery(Sync& sync);
  /// Cuts the log off at its uncommitted gap if no peer has that WAL. Requires answers that give a target.
  void discard_unreplicated_wal(Sync& sync);
  /// Whether the log belongs to no live tenant, and only the return of a lost disk could complete it.
  [[nodiscard]] bool is_abandoned(const Sync& sync) const;
  [[nodiscard]] static bool is_excluded(const Sync& sync);
  [[nodiscard]] bool is_quorum_waiting(const Sync& sync) const;
  std::optional<Fetch> find_fetch(Sync& sync);
  void start_fetch(Sync& sync, const Fetch& fetch);
  static void record_commit_growth(Sync& sync, Lsn commit_lsn);
  void finish_fetch(Sync& sync);
  /// Returns whether any WAL was stored.
  bool store_fetched_wal(Sync& sync, const Fetch& fetch, const proto::FetchWalReply& reply,
                         std::string_view wal);
  static std::optional<LsnRange> find_gap(const Sync& sync);

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  PeerPoller& poller_;
  LogProver& prover_;
  Certificates& certificates_;
  Membership& membership_;
  Uploader& uploader_;
  const BackgroundRate& background_rate_;
  std::function<void(Log&)> handle_status_change_;
  /// Running fetches refer to their entries, so the container keeps addresses stable.
  std::map<TimelineId, Sync> syncs_;
  /// Logs that wait for a fetch slot or for the rate limit.
  absl::btree_set<TimelineId> throttled_timelines_;
  /// The logs whose writer is silent.
  absl::btree_set<TimelineId> silent_timelines_;
  size_t running_fetch_count_ = 0;
  int64_t fetch_budget_bytes_ = 0;
  /// From the last fetch reply. A keeper that is not active gets no verdicts from writers itself.
  uint64_t peer_rate_bytes_ = UINT64_MAX;
  uint64_t fetched_bytes_ = 0;
};

}  // namespace baton::keeper
