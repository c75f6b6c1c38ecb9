#pragma once

#include <deque>

#include "log_client/log_reader.h"
#include "pageserver/context.h"
#include "protocol/wal_distribution.pb.h"
#include "wal/ingest/ingester.h"

namespace baton::pageserver {

/// One shard's share of some WAL. The other fields are those of proto::ShardWalReply.
struct ShardChunk {
  wal::ShardWal wal;
  proto::CommittedPosition read_position;
  Lsn commit_lsn;
  uint64_t background_rate_bytes = 0;
};

/// Reads one timeline's log from some position on, decodes it once, and buffers the shares of all shards for
/// a few seconds. It advances only on request, so no slow shard delays another. It belongs to the event loop
/// of `client`.
class WalFeed : public std::enable_shared_from_this<WalFeed> {
 public:
  /// Starts at the position of `ingester`, for the shard count and after the read_position of `request`.
  WalFeed(Context& context, rpc::Client& client, const proto::Configuration& keepers,
          const proto::ReadShardWalRequest& request, std::unique_ptr<wal::Ingester> ingester);
  WalFeed(const WalFeed&) = delete;
  ~WalFeed();

  /// Ignores a configuration that is not newer.
  void update_keepers(const proto::Configuration& keepers);

  /// Returns whether the buffer has WAL that continues the shard of `request`.
  [[nodiscard]] bool can_serve(const proto::ReadShardWalRequest& request) const;
  /// The result has no WAL unless can_serve.
  ShardChunk read_chunk(const proto::ReadShardWalRequest& request);

  /// Starts to decode the next slice, for which it waits up to `wait`, unless such a step is running.
  void start_step(Duration wait);
  /// Returns false at `deadline`, and true when a step has ended or has_keeper_access may have changed.
  Task<bool> wait_for_change(TimePoint deadline) { return changed_.wait(deadline); }
  /// Evicts the slices that exceed the buffer's size or age.
  void trim_buffer();

  [[nodiscard]] wal::IngestPosition get_position() const { return position_; }
  /// Returns the committed WAL that has yet to be decoded.
  [[nodiscard]] uint64_t get_lag_bytes() const {
    return commit_lsn_ - std::min(commit_lsn_, position_.received_lsn);
  }
  [[nodiscard]] uint64_t get_finished_step_count() const { return finished_step_count_; }
  /// The result of the last step. InvalidArgument reports WAL that cannot be decoded, and is final.
  [[nodiscard]] const Status& get_error() const { return error_; }
  [[nodiscard]] bool has_keeper_access() const { return has_keeper_access_; }
  /// Whether the last step has failed or the running one has exceeded its wait.
  [[nodiscard]] bool is_stalled() const { return !error_.ok() || Clock::now() > step_deadline_; }
  [[nodiscard]] bool is_expired() const;
  /// When read_chunk last returned WAL.
  [[nodiscard]] TimePoint get_read_time() const { return read_time_; }

 private:
  struct Slice {
    wal::SplitWal wal;
    /// The ends of the keeper's reply that contained the slice, and of the one before it.
    proto::CommittedPosition read_position;
    proto::CommittedPosition previous_read_position;
    TimePoint creation_time;
  };

  [[nodiscard]] std::deque<Slice>::const_iterator find_slice(Lsn received_lsn) const;
  Task<Status> decode_next_slice(Duration wait);

  log_client::LogReader reader_;
  uint64_t keeper_generation_;
  uint32_t shard_count_;
  std::unique_ptr<wal::Ingester> ingester_;
  wal::IngestPosition position_;
  AsyncCondition changed_;

  /// The last reply of `reader_`, and how much of it has been decoded.
  std::string wal_;
  size_t decoded_bytes_ = 0;
  proto::CommittedPosition read_position_;
  proto::CommittedPosition previous_read_position_;
  google::protobuf::RepeatedPtrField<proto::TermStart> history_;
  Lsn commit_lsn_;
  uint64_t background_rate_bytes_ = 0;
  bool has_keeper_access_ = true;

  std::deque<Slice> slices_;
  uint64_t buffered_bytes_ = 0;

  /// The maximum while no step runs.
  TimePoint step_deadline_ = TimePoint::max();
  TimePoint step_end_time_ = Clock::now();
  uint64_t finished_step_count_ = 0;
  Status error_;
  TimePoint read_time_;
};

/// Returns false if `left` and `right` cannot be positions of one log.
bool are_terms_consistent(const proto::CommittedPosition& left, const proto::CommittedPosition& right);

}  // namespace baton::pageserver
