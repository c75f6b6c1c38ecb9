#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>
#include <mutex>

#include "keeper/journal/file_storage.h"
#include "keeper/recovery/etcd_control_plane.h"
#include "keeper/recovery/marker_watch.h"
#include "keeper/recovery/shared_memory_witness.h"
#include "node/bucket_probe.h"

namespace baton::keeper {

/// The Environment of a real node: its main event loop, thread pools, files, etcd and RPC connections.
class NodeEnvironment : public Environment {
 public:
  NodeEnvironment(node::Node& node, std::function<bool(TimelineId)> is_log_cold);

  /// Returns the identifier of `connection`. `handle_close` runs once when it closes.
  ConnectionId register_connection(const rpc::ConnectionPtr& connection,
                                   const std::function<void(ConnectionId)>& handle_close);

  TimePoint get_time() override { return Clock::now(); }
  uint64_t get_unix_time_us() override { return baton::get_unix_time_us(); }
  uint64_t generate_random_id() override;
  JournalStorage& get_storage() override { return storage_; }
  LocalWitness& get_local_witness() override { return local_witness_; }
  ControlPlane& get_control_plane() override { return control_plane_; }
  EtcdSession get_etcd_session() override { return marker_watch_.get_session(); }
  std::shared_ptr<object_store::ObjectStore> get_object_store() override { return node_.object_store; }
  Status check_bucket(TimelineId timeline, bool is_requested) override;
  bool is_log_cold(TimelineId timeline) override { return is_log_cold_(timeline); }
  void defer(std::function<void()> action) override;
  void start_work(WorkKind kind, std::function<void()> work, std::function<void()> finish) override;
  void send_notification(ConnectionId connection, const google::protobuf::Message& message) override;
  void poll_peer(const proto::NodeAddress& peer, proto::PollPeerRequest request, Duration timeout,
                 ReplyHandler<proto::PollPeerReply> handler) override;
  void fetch_wal(const proto::NodeAddress& peer, proto::FetchWalRequest request, Duration timeout,
                 PayloadReplyHandler<proto::FetchWalReply> handler) override;
  void send_upload_progress(const proto::NodeAddress& peer, proto::UploadProgress progress) override;
  void report_fatal_error(const Status& error) override;
  void exit_as_superseded(const Status& evidence) override;

 private:
  Status check_bucket_has_shards(TimelineId timeline);
  /// Repeats the probe, unless it has failed within the last kBucketRetryDelay.
  StatusOr<node::BucketAgreement> probe_bucket();
  Task<> check_bucket_in_advance();

  node::Node& node_;
  std::function<bool(TimelineId)> is_log_cold_;
  FileStorage storage_;
  SharedMemoryWitness local_witness_;
  EtcdControlPlane control_plane_;
  MarkerWatch marker_watch_;
  std::map<WorkKind, asio::thread_pool> thread_pools_;
  absl::flat_hash_map<const rpc::Connection*, ConnectionId> connection_ids_;
  absl::flat_hash_map<ConnectionId, rpc::ConnectionPtr> connections_;
  ConnectionId last_connection_id_ = 0;
  std::atomic<bool> has_found_shards_ = false;
  std::mutex bucket_mutex_;
  /// Another keeper has confirmed the bucket, and no node has contradicted it since.
  std::atomic<bool> is_bucket_shared_ = false;
  bool has_bucket_majority_ = false;
  Status bucket_error_;
  TimePoint bucket_retry_time_;
};

}  // namespace baton::keeper
