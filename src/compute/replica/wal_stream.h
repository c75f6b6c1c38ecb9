#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "compute/log/keeper_listener.h"
#include "protocol/keeper.pb.h"

namespace baton::compute {

/// Reads committed WAL from one keeper at a time and reports the replica's progress to all of them.
/// It never blocks. A keeper that fails, has nothing new or is slow to answer is followed by the next
/// one, but its late answer is still accepted. If retention has deleted the next WAL, or replay exceeds
/// get_max_replay_lag, the process exits, so that the agent starts a new replica from the latest checkpoint.
class WalStream final : KeeperListener {
 public:
  explicit WalStream(Lsn start_lsn);

  /// Appends the WAL that has arrived to `output` and returns the position of its first byte. If nothing
  /// was appended, call it again once get_descriptor is readable.
  Lsn read(std::string& output);
  [[nodiscard]] int get_descriptor() const { return connections_.get_descriptor(); }

 private:
  /// A keeper that has restarted knows nothing about this replica.
  void handle_connect(size_t /*index*/) override { progress_send_time_ = {}; }
  void handle_disconnect(size_t index) override;
  Status handle_frame(size_t index, const rpc::Frame& frame, TimePoint now) override;

  void handle_read_error(size_t index, const Status& error, TimePoint now);
  void handle_empty_reply(size_t index, TimePoint now);
  void apply_spec();
  void exit_if_stalled(TimePoint now);
  /// These two return when they next have work.
  TimePoint request_wal(TimePoint now);
  TimePoint report_progress(TimePoint now);
  void switch_keeper(TimePoint request_time);
  void set_timer(Duration delay);

  rpc::ChannelSet connections_;
  FileDescriptor timer_;
  TimePoint timer_deadline_;
  uint64_t spec_version_ = 0;
  /// The end of the received WAL.
  Lsn end_lsn_;
  /// The greatest commit position that a keeper has reported.
  Lsn commit_lsn_;
  /// When WAL last arrived, or a quorum last confirmed that there is no more.
  TimePoint reply_time_ = Clock::now();
  /// The keepers that have had no further WAL since reply_time_.
  std::set<std::string> confirming_keeper_ids_;
  /// An earlier value of commit_lsn_ with its time. It is renewed once replay has reached it.
  Lsn lag_sample_lsn_;
  TimePoint lag_sample_time_;
  /// Set during read.
  std::string* output_ = nullptr;
  /// By keeper, the start of its unanswered request.
  std::vector<std::optional<Lsn>> requested_lsns_;
  /// The keepers that have answered that the WAL at end_lsn_ was deleted.
  std::set<size_t> not_found_indexes_;
  size_t keeper_index_ = 0;
  /// When to send the next request or, while one is unanswered, when to try the next keeper.
  TimePoint request_time_;
  bool is_error_logged_ = false;
  proto::ReaderProgress reported_progress_;
  TimePoint progress_check_time_;
  TimePoint progress_send_time_;
};

}  // namespace baton::compute
