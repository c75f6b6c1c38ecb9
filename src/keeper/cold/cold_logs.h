#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "keeper/cold/listing_watch.h"
#include "keeper/cold/store_survey.h"
#include "keeper/keeper.h"

namespace baton::keeper {

/// Knows which of a keeper's logs are cold, and collects the evidence that makes them warm; README.md has the
/// rules. Belongs to the main event loop and lives until the process exits.
class ColdLogs {
 public:
  ColdLogs(node::Node& node, Keeper& keeper) : node_(node), keeper_(keeper), survey_(node) {}

  /// Call it after Keeper::start, before the event loop runs.
  Status start();

  [[nodiscard]] bool is_cold(TimelineId timeline) const {
    return !file_.proven_lsns().contains(timeline.value);
  }
  /// Returns Unavailable, with the reason, if the keeper has this log and it is cold.
  Status check_warm(TimelineId timeline);
  /// Also accepts a cold log that the stores and the archived WAL have been compared with, because a recovery
  /// or a deletion of a log that is behind needs its WAL.
  Status check_compared(TimelineId timeline);
  /// Also accepts a page server's read of a log that is sealed or released.
  Status check_readable(const proto::ReadWalRequest& request);
  /// Returns once such reads are accepted, or with their error after a few seconds.
  Task<Status> release_wal(TimelineId timeline);
  /// No store has anything of a timeline that is being created.
  void add_new_log(TimelineId timeline) { mark_warm(timeline, Lsn()); }
  /// The operator's statement that the disk is no copy. It replaces the reports of silent stores.
  void confirm_disk();

  [[nodiscard]] proto::WarmLogList list_warm_logs(const proto::ListWarmLogsRequest& request) const;
  void collect_waits(std::vector<Wait>& waits) const;

 private:
  struct ColdLog {
    const TimelineId timeline;
    const TimePoint start_time = Clock::now();
    Verdict verdict = Verdict::make_unknown({kAwaitedEtcd});
    std::map<std::string, proto::WarmLog> warm_peers;
    /// The first sufficient one, because a lagging keeper might never reach the latest.
    std::optional<proto::WarmLog> peer_report;
    log_client::StoreReports reports;
    /// TimePoint::max() while a survey is queued or running.
    TimePoint survey_time;
    bool has_finished_survey = false;
    bool is_comparing_archive = false;
    bool has_compared_archive = false;
    bool is_confirmed = false;
    bool is_released = false;
  };
  using ColdLogPtr = std::shared_ptr<ColdLog>;

  /// Returns null for a log that is warm, removed or diverged.
  ColdLogPtr track_log(const Log* log);
  void track_all_logs();
  void mark_warm(TimelineId timeline, Lsn proven_lsn);
  /// Also remembers the current page servers of `tenant`.
  AwaitedNodes update_stores(const proto::TenantRecord& tenant);
  void evaluate_evidence(ColdLog& cold_log);
  /// Accepts the report of a peer whose certificate shows that the other two members have committed nothing
  /// without it.
  void accept_certified_report(ColdLog& cold_log, const Log& log);
  void record_corroborated_certificates();
  /// Whether etcd may have been restored since the previous round.
  [[nodiscard]] bool has_lost_etcd() const;
  void handle_peer_report(const Log& log, const std::string& peer_id, const proto::WarmLog& report);
  void query_peers();
  void start_surveys();
  Task<> query_peer(proto::NodeAddress peer, proto::ListWarmLogsRequest request);
  Task<> compare_archive(ColdLogPtr cold_log);
  Task<> run_surveys();
  Task<> run_rounds();
  Task<> save_changes();

  node::Node& node_;
  Keeper& keeper_;
  StoreSurvey survey_;
  proto::WarmLogsFile file_;
  bool has_unsaved_changes_ = false;
  AsyncCondition file_changed_{node_.executor};
  std::map<TimelineId, ColdLogPtr> cold_logs_;
  /// See WarmLog.is_corroborated.
  absl::flat_hash_set<TimelineId> corroborated_timelines_;
  /// The sessions of `listing_watch_` for the certificates that each log had when it was last corroborated.
  absl::flat_hash_map<TimelineId, std::vector<uint64_t>> corroborated_session_ids_;
  uint64_t etcd_session_ = 0;
  TimePoint round_time_;
  AsyncCondition round_requested_{node_.executor};
  ListingWatch listing_watch_{node_, [this] { round_requested_.notify_all(); }};
  std::set<std::string> queried_peer_ids_;
  std::deque<ColdLogPtr> survey_queue_;
  size_t survey_count_ = 0;
};

}  // namespace baton::keeper
