#pragma once

#include "backup/wal_batch.h"
#include "log_client/log_reader.h"
#include "log_client/log_watcher.h"
#include "node/node.h"

namespace baton::pageserver {

/// Copies the committed WAL of some timelines from their keepers to the second bucket, once a second. It
/// continues without a controller, etcd and the first bucket. It belongs to `executor`, and lives until the
/// process exits.
class WalStreams {
 public:
  WalStreams(node::Node& node, const Executor& executor);

  Task<StatusOr<proto::StreamPositions>> set_streams(proto::SetBackupStreamsRequest request);
  Task<StatusOr<proto::StreamedJob>> get_job();

 private:
  struct Stream {
    /// Advances only once the bucket has the WAL below it.
    proto::StreamPosition position;
    /// Of the byte before `position`.
    log_client::WalArchive::EndTerm end_term{};
    /// Such a stream writes WAL objects of its own.
    TimePoint is_busy_until = TimePoint::min();
    bool is_stopped = false;
  };
  struct Batch {
    backup::WalBatch content;
    std::optional<Status> result;
  };

  Task<> run_stream(std::shared_ptr<Stream> stream);
  Task<Status> copy_committed_wal(Stream* stream, log_client::LogReader* reader);
  /// Returns a committed position, with a time before which every acknowledged commit is below it.
  Task<StatusOr<proto::StreamPosition>> find_commit_position(catalog::TenantPtr tenant);
  Task<Status> upload_wal_objects(TimelineId timeline, Lsn lsn, std::string_view wal);
  Task<Status> add_to_batch(proto::StreamPosition end, std::string_view wal,
                            log_client::WalArchive::EndTerm end_term);
  Task<> upload_batches();
  void stop_streams_except(const std::set<uint64_t>& timelines);

  node::Node& node_;
  Executor executor_;
  rpc::Client client_;
  log_client::LogWatcher watcher_;
  asio::thread_pool pool_{16};
  proto::BackupJob job_;
  TimePoint request_time_;
  std::map<uint64_t, std::shared_ptr<Stream>> streams_;
  std::shared_ptr<Batch> open_batch_ = std::make_shared<Batch>();
  AsyncCondition batch_finished_;
};

}  // namespace baton::pageserver
