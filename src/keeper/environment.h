#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "common/units.h"
#include "object_store/object_store.h"
#include "protocol/catalog.pb.h"
#include "protocol/keeper_peer.pb.h"

/// Everything outside the keeper's logic. NodeEnvironment implements it with Asio, files and etcd, and
/// testing/ with a deterministic event queue.
namespace baton::keeper {

/// Identifies an accepted connection. Never reused.
using ConnectionId = uint64_t;

template <class Message>
using ReplyHandler = std::function<void(const StatusOr<Message>&)>;
/// The second argument is the reply's payload, valid only during the call.
template <class Message>
using PayloadReplyHandler = std::function<void(const StatusOr<Message>&, std::string_view)>;

/// The journal's segment files. Methods block and are thread-safe.
class JournalStorage {
 public:
  virtual ~JournalStorage() = default;

  /// Returns the identifiers in increasing order.
  virtual StatusOr<std::vector<uint64_t>> list_segments() = 0;
  /// Returns fewer bytes at the end of the file.
  virtual StatusOr<std::string> read(uint64_t segment_id, uint64_t offset, uint64_t size_bytes) = 0;
  /// The data is durable on return; until then, a power loss keeps any subset of the sectors. The address and
  /// size of `data` and `offset` are multiples of kBlockBytes. One thread at a time calls `write` and `sync`.
  virtual Status write(uint64_t segment_id, uint64_t offset, std::string_view data) = 0;
  /// Blocks while a further `write` would exceed the request rate that the disk sustains.
  virtual void wait_for_write_capacity() {}
  /// Makes durable what a killed process has written.
  virtual Status sync(uint64_t segment_id) = 0;

  /// These three are durable when they return. A full disk is ResourceExhausted and leaves no file.
  /// Zeros are written while `should_fill` is set, so that later writes change no file system metadata.
  virtual Status create_segment(uint64_t segment_id, uint64_t size_bytes,
                                const std::atomic<bool>& should_fill) = 0;
  virtual Status rename_segment(uint64_t segment_id, uint64_t new_segment_id) = 0;
  virtual Status remove_segment(uint64_t segment_id) = 0;

  /// A summary need not be durable. It is removed when its segment is renamed or removed.
  virtual Status write_summary(uint64_t segment_id, std::string_view bytes) = 0;
  virtual StatusOr<std::string> read_summary(uint64_t segment_id) = 0;

  /// Replaces the segment's sector table atomically and durably. It is removed like a summary.
  virtual Status write_sector_table(uint64_t segment_id, std::string_view bytes) = 0;
  virtual StatusOr<std::string> read_sector_table(uint64_t segment_id) = 0;

  virtual StatusOr<uint64_t> get_free_bytes() = 0;
  /// Returns a value that changes when the journal is replaced by a file-level copy.
  virtual StatusOr<std::string> get_identity() = 0;
};

/// A marker for each recent disk, in the machine's memory. It outlives the process, but not the boot.
class LocalWitness {
 public:
  virtual ~LocalWitness() = default;

  virtual std::optional<proto::DiskMarker> read_local_marker(uint64_t disk_id) = 0;
  /// Also returns a marker that remove_local_marker has withdrawn as evidence of a stale disk.
  virtual std::optional<proto::DiskMarker> read_last_marker(uint64_t disk_id) {
    return read_local_marker(disk_id);
  }
  /// Does not block.
  virtual void write_local_marker(const proto::DiskMarker& marker) = 0;
  virtual void remove_local_marker(uint64_t disk_id) = 0;
};

/// One unbroken connection on which etcd has delivered this keeper's markers.
struct EtcdSession {
  /// Never reused. 0 without such a connection.
  uint64_t id = 0;
  proto::DiskMarker last_marker;
};

/// The keepers' witness records in etcd, and the catalog. Methods block.
class ControlPlane {
 public:
  virtual ~ControlPlane() = default;

  /// Returns an empty record if there is none. The read is linearizable.
  virtual StatusOr<proto::WitnessRecord> read_witness_record(const std::string& keeper_id) = 0;
  /// Writes this keeper's record, whose last marker is the current one. Never replaces a later record, even
  /// if the request is delayed. Returns AlreadyExists if the record has a later incarnation.
  virtual Status write_witness_record(const proto::WitnessRecord& record) = 0;
  /// Returns a list that includes every change made before the call.
  virtual StatusOr<std::vector<proto::TenantRecord>> list_tenants() = 0;
};

/// Background work of one kind never waits for work of another kind. Work of kind kJournalWrite runs and
/// finishes sequentially, in the order of submission.
enum class WorkKind { kJournalWrite, kSegmentFile, kJournalRead, kUpload, kArchiveRead, kControlPlane };

/// One thread calls the keeper, these methods and their callbacks. No callback runs inside the call that
/// takes it, and none runs after the keeper is destroyed.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual TimePoint get_time() = 0;
  /// Makes a new incarnation likely to exceed those that a lost disk had; peers correct a wrong value.
  virtual uint64_t get_unix_time_us() = 0;
  virtual uint64_t generate_random_id() = 0;

  virtual JournalStorage& get_storage() = 0;
  virtual LocalWitness& get_local_witness() = 0;
  virtual ControlPlane& get_control_plane() = 0;
  /// The connection may have broken since it delivered its last marker.
  virtual EtcdSession get_etcd_session() = 0;
  virtual std::shared_ptr<object_store::ObjectStore> get_object_store() = 0;
  /// Fails unless the page servers use this keeper's bucket. Blocks, on any thread but the keeper's.
  /// An upload that no controller has requested also needs another keeper to use it.
  virtual Status check_bucket(TimelineId /*timeline*/, bool /*is_requested*/) { return OkStatus(); }
  /// Whether the log may be older than the timeline's other stores; see cold/README.md.
  virtual bool is_log_cold(TimelineId /*timeline*/) { return false; }

  /// Runs `action` after the messages that have already been received.
  virtual void defer(std::function<void()> action) = 0;
  /// Runs the blocking `work` on another thread, then `finish` on the keeper's.
  virtual void start_work(WorkKind kind, std::function<void()> work, std::function<void()> finish) = 0;

  /// Queues a notification, in order with the replies on that connection.
  virtual void send_notification(ConnectionId connection, const google::protobuf::Message& message) = 0;
  /// `handler` runs exactly once, with an error after `timeout`.
  virtual void poll_peer(const proto::NodeAddress& peer, proto::PollPeerRequest request, Duration timeout,
                         ReplyHandler<proto::PollPeerReply> handler) = 0;
  virtual void fetch_wal(const proto::NodeAddress& peer, proto::FetchWalRequest request, Duration timeout,
                         PayloadReplyHandler<proto::FetchWalReply> handler) = 0;
  /// The notification may be lost.
  virtual void send_upload_progress(const proto::NodeAddress& peer, proto::UploadProgress progress) = 0;

  /// The journal is unusable, so the keeper acknowledges nothing further. The process must exit.
  virtual void report_fatal_error(const Status& error) = 0;
  /// Another process has used this keeper's identifier. This one must exit, and the next checks the disk
  /// again.
  virtual void exit_as_superseded(const Status& evidence) = 0;

  /// Runs the blocking `work` on another thread, then `finish` with its result on the keeper's.
  template <class Work, class Finish>
  void run_in_background(WorkKind kind, Work work, Finish finish) {
    auto result = std::make_shared<std::invoke_result_t<Work>>();
    start_work(
        kind, [result, work = std::move(work)]() mutable { *result = work(); },
        [result, finish = std::move(finish)] { finish(std::move(*result)); });
  }
};

}  // namespace baton::keeper
