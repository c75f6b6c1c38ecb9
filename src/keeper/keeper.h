#pragma once

#include <functional>
#include <string_view>

#include "keeper/journal/append_scheduler.h"
#include "keeper/recovery/synchronizer.h"
#include "keeper/serving/read_server.h"
#include "keeper/serving/silence_detector.h"
#include "keeper/serving/streams.h"
#include "keeper/store/space_manager.h"
#include "protocol/keeper_disk.pb.h"

namespace baton::keeper {

/// A keeper without I/O: one method per message of keeper.proto and keeper_peer.proto. Time, threads,
/// the disk and the network come from the Environment. A reply handler runs exactly once, possibly inside
/// the call, and must queue its reply in order with Environment::send_notification. Destroying a keeper
/// at any point is a crash.
class Keeper {
 public:
  struct Statistics {
    size_t log_count = 0;
    size_t incomplete_log_count = 0;
    uint64_t unuploaded_bytes = 0;
    float max_quota_usage = 0;
    uint64_t journal_bytes = 0;
    uint64_t available_bytes = 0;
    bool has_upload_error = false;
    uint64_t cache_bytes = 0;
    uint64_t appended_bytes = 0;
    uint64_t dropped_append_count = 0;
    uint64_t fetched_bytes = 0;
    uint64_t background_rate_bytes = 0;
    Journal::Statistics journal;
    Uploader::Statistics uploads;
  };

  Keeper(Options options, Environment& environment);
  Keeper(const Keeper&) = delete;

  /// Replays the journal, which blocks, and starts a new incarnation. Call it first.
  Status start();
  /// Call it every kTickInterval.
  void tick();
  /// Stops acknowledging, records a clean shutdown in the witness, and runs `finish`.
  void stop(std::function<void()> finish);

  /// A tenant's record in the catalog, at start-up and after each change.
  void handle_tenant(const proto::TenantRecord& tenant);
  void handle_create_log(const proto::CreateLogRequest& request, ReplyHandler<proto::LogState> handler);
  void handle_set_configuration(const proto::SetConfigurationRequest& request,
                                ReplyHandler<proto::LogState> handler);
  void handle_delete_log(const proto::DeleteLogRequest& request, ReplyHandler<proto::Empty> handler);
  void handle_get_log_state(const proto::GetLogStateRequest& request, ReplyHandler<proto::LogState> handler);
  void handle_list_logs(const proto::ListLogsRequest& request, ReplyHandler<proto::LogStateList> handler);
  void handle_upload_log(const proto::UploadLogRequest& request, ReplyHandler<proto::LogState> handler);

  void handle_confirm_disk(const proto::ConfirmDiskRequest& request,
                           ReplyHandler<proto::ConfirmDiskReply> handler);

  void handle_watch_logs(ConnectionId connection, const proto::WatchLogsRequest& request);
  void handle_ping(ConnectionId connection, const proto::Ping& ping);
  void handle_vote(const proto::VoteRequest& request, ReplyHandler<proto::VoteReply> handler);
  /// `is_cluster_node` is false for a compute, whose configuration is not adopted: it would make the
  /// keeper present the cluster's credential to addresses that a tenant chose.
  void handle_waive_clean_stop(const proto::WaiveCleanStopRequest& request,
                               ReplyHandler<proto::CleanStopWaiver> handler);
  void handle_attach(ConnectionId connection, bool is_cluster_node, const proto::AttachRequest& request,
                     ReplyHandler<proto::LogState> handler);
  void handle_append(ConnectionId connection, const proto::Append& append, std::string_view wal);
  void handle_disconnect(ConnectionId connection) { streams_.remove_connection(connection); }

  void handle_read_wal(const proto::ReadWalRequest& request,
                       PayloadReplyHandler<proto::ReadWalReply> handler);
  void handle_reader_progress(const proto::ReaderProgress& progress);

  void handle_poll_peer(const proto::PollPeerRequest& request, ReplyHandler<proto::PollPeerReply> handler);
  void handle_fetch_wal(const proto::FetchWalRequest& request,
                        PayloadReplyHandler<proto::FetchWalReply> handler);
  void handle_upload_progress(const proto::UploadProgress& progress);

  /// Whether CreateLogRequest.is_new can succeed.
  [[nodiscard]] bool can_create_logs() const { return verifier_.has_all_logs(); }
  /// Whether a log may be missing, is not active yet, or lacks WAL that is not in object storage.
  [[nodiscard]] bool is_recovering() const;
  /// Adds the logs that cannot become active until other nodes answer.
  void collect_waits(std::vector<Wait>& waits) const { synchronizer_.collect_waits(waits); }
  /// Returns an error while the journal completes no write.
  [[nodiscard]] Status check_health() const;
  [[nodiscard]] Statistics get_statistics();
  /// Visits each log that has a writer, WAL to upload or a fork.
  void visit_busy_logs(const std::function<void(const proto::LogState&, const proto::LogPressure&)>& visit);
  /// Returns 0 without a live replica.
  [[nodiscard]] Lsn get_slowest_replay_lsn(TimelineId timeline) const {
    return readers_.get_oldest_replica_lsn(timeline, environment_.get_time());
  }
  [[nodiscard]] Status get_upload_error(TimelineId timeline) const {
    return uploader_.get_upload_error(timeline);
  }
  /// Whether the journal is the one that the previous process left, and the machine has not rebooted since.
  [[nodiscard]] bool has_continuous_journal() const { return verifier_.has_local_continuity(); }
  [[nodiscard]] CertificateList list_certificates(const Log& log) const {
    return certificates_.list_for_log(log);
  }
  /// Whether etcd and the bucket have listed `exclusion` in this incarnation. Otherwise starts to read them.
  bool check_listings(const proto::Exclusion& exclusion) {
    return prover_.check_listings(exclusion).get_kind() == Verdict::kCurrent;
  }
  /// Another store has committed different WAL, at `fork_lsn` or later.
  void record_fork(TimelineId timeline, Lsn fork_lsn);
  [[nodiscard]] const auto& get_logs() const { return store_.get_logs(); }
  [[nodiscard]] const Log* find_log(TimelineId timeline) const { return store_.find_log(timeline); }

 private:
  /// Returns NotFound for a deleted log, and Unavailable for another that this keeper does not have.
  StatusOr<Log*> get_hosted_log(uint64_t timeline) const;
  [[nodiscard]] bool is_from_writer(ConnectionId connection, const Log& log,
                                    const proto::Append& append) const;
  void apply_append(ConnectionId connection, Log& log, const proto::Append& append, std::string_view wal);
  void reply_when_durable(TimelineId timeline, ReplyHandler<proto::LogState> handler);
  void handle_log_change(Log& log);
  void handle_commit(Log& log);
  void handle_silence_change(Log& log);
  proto::LogPressure get_pressure(Log& log);

  const Options options_;
  Environment& environment_;
  BackgroundRate background_rate_{options_.min_background_rate_bytes, options_.max_background_rate_bytes};
  CongestionTracker congestion_{background_rate_};
  LogStore store_;
  Exclusions exclusions_;
  Certificates certificates_;
  WalReader reader_;
  ReaderTracker readers_{environment_.get_time()};
  Streams streams_;
  AppendScheduler scheduler_;
  SilenceDetector silence_detector_;
  ReadServer read_server_;
  Uploader uploader_;
  SpaceManager space_manager_;
  DiskVerifier verifier_;
  BucketWitness bucket_witness_;
  Membership membership_;
  PeerPoller poller_;
  LogProver prover_;
  Synchronizer synchronizer_;
  uint64_t appended_bytes_ = 0;
  uint64_t dropped_append_count_ = 0;
};

}  // namespace baton::keeper
