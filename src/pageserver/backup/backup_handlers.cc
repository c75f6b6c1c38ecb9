#include "pageserver/backup/backup_handlers.h"

#include "backup/jobs.h"
#include "backup/object_copy.h"
#include "common/crypto.h"
#include "common/file.h"
#include "pageserver/backup/wal_streams.h"
#include "pageserver/remote/family.h"

namespace baton::pageserver {
namespace {

using backup::ObjectCopier;
using log_client::WalArchive;

/// Limits a request, so that a large tenant does not occupy a thread for hours.
constexpr Duration kCopyDuration = 30s;

ObjectCopier make_copier(backup::StorePtr source, backup::StorePtr target) {
  // Each thread has one object in memory.
  static asio::thread_pool pool(8);
  return {.source = std::move(source),
          .target = std::move(target),
          .pool = pool,
          .verify_layer = verify_layer,
          .deadline = Clock::now() + kCopyDuration};
}

StatusOr<proto::ShardCopy> copy_shard(const node::Node& node, const proto::CopyShardRequest& request) {
  const ShardKey key{TimelineId(request.timeline()), {request.shard().index(), request.shard().count()}};
  const backup::Bucket bucket = backup::open_bucket(request.bucket());
  ObjectCopier copier =
      make_copier(backup::make_fallback_store(node.object_store, node.secret), bucket.objects);
  proto::Manifest previous;
  if (!request.previous_manifest_key().empty())
    RETURN_IF_ERROR(backup::read_message(*bucket.root, request.previous_manifest_key(), previous));
  ASSIGN_OR_RETURN(StoredManifest stored, read_active_manifest(*copier.source, key, get_version(previous)));
  proto::Manifest& manifest = stored.manifest;
  manifest.clear_pending_runs();
  manifest.clear_unlinked_objects();
  // The copy is stored whole.
  manifest.clear_snapshot_key();
  ASSIGN_OR_RETURN(auto objects, backup::list_manifest_objects(*copier.source, manifest, previous));
  ASSIGN_OR_RETURN(const bool is_complete, copier.copy_objects(std::move(objects)));
  proto::ShardCopy reply;
  reply.set_uploaded_lsn(get_uploaded_lsn(manifest).value);
  reply.set_copied_bytes(copier.copied_bytes);
  if (manifest.sequence() == previous.sequence()) {
    reply.set_manifest_key(request.previous_manifest_key());
  } else if (is_complete) {
    reply.set_manifest_key(
        fmt::format("{}{}-{:016x}", backup::kManifestPrefix, to_string(key), generate_random_id()));
    RETURN_IF_ERROR(bucket.root->put(reply.manifest_key(), encode_stored_message(manifest)));
  }
  return reply;
}

StatusOr<proto::WalCopy> copy_wal(const node::Node& node, const proto::CopyWalRequest& request) {
  const TimelineId timeline(request.timeline());
  const Lsn replay_lsn(request.replay_lsn());
  ObjectCopier copier = make_copier(node.object_store, backup::open_bucket(request.bucket()).objects);
  ASSIGN_OR_RETURN(const auto oldest_segments, WalArchive(copier.source, timeline).list_segments(Lsn(), 1));
  const Lsn start_lsn =
      oldest_segments.empty() ? replay_lsn : std::min(replay_lsn, oldest_segments[0].start_lsn);
  RETURN_IF_ERROR(copier.copy_tail(request.tail_key()));
  ASSIGN_OR_RETURN(const bool is_complete, copier.copy_wal(timeline, start_lsn));
  ASSIGN_OR_RETURN(const Lsn end_lsn, WalArchive(copier.target, timeline).find_contiguous_end(replay_lsn));
  ASSIGN_OR_RETURN(const auto gaps, backup::list_wal_gaps(copier.target, timeline, start_lsn, replay_lsn));
  proto::WalCopy reply;
  reply.mutable_gaps()->Add(gaps.begin(), gaps.end());
  reply.set_start_lsn(start_lsn.value);
  reply.set_end_lsn(is_complete ? end_lsn.value : 0);
  reply.set_copied_bytes(copier.copied_bytes);
  return reply;
}

StatusOr<proto::Manifest> read_copied_manifest(const backup::Bucket& bucket, const proto::TimelineCopy& copy,
                                               uint32_t shard_index) {
  if (std::cmp_greater_equal(shard_index, copy.manifest_keys_size()))
    return make_error(StatusCode::kInvalidArgument, "the copy has no shard_index={}", shard_index);
  proto::Manifest manifest;
  RETURN_IF_ERROR(
      backup::read_message(*bucket.root, copy.manifest_keys(static_cast<int>(shard_index)), manifest));
  RETURN_IF_ERROR(check_manifest(manifest));
  return manifest;
}

StatusOr<bool> restore_metadata(const backup::Bucket& bucket, const proto::BackupEntry& entry,
                                ObjectCopier& copier) {
  ShardKey key{TimelineId(entry.record().timeline()),
               {0, static_cast<uint32_t>(entry.copy().manifest_keys_size())}};
  Lsn replay_lsn(UINT64_MAX);
  for (; key.shard.index < key.shard.count; ++key.shard.index) {
    ASSIGN_OR_RETURN(const proto::Manifest manifest,
                     read_copied_manifest(bucket, entry.copy(), key.shard.index));
    // Damage must not keep the tenant from starting. restore_layers reports it, and copies the repaired
    // object.
    for (const proto::HistoryInfo& history : manifest.history()) {
      ASSIGN_OR_RETURN(const object_store::Object object, copier.source->get(history.object_key()));
      RETURN_IF_ERROR(copier.target->put(history.object_key(), object.content));
    }
    // The timeline has no owner in this cluster, so no other write can conflict.
    RETURN_IF_ERROR(copier.target->put(get_manifest_key(to_string(key)), encode_stored_message(manifest)));
    RETURN_IF_ERROR(register_family_member(*copier.target, TimelineId(manifest.family()), key));
    replay_lsn = std::min(replay_lsn, get_uploaded_lsn(manifest));
  }
  RETURN_IF_ERROR(copier.copy_tail(entry.copy().is_final() ? entry.record().history_end().tail_key() : ""));
  return copier.copy_wal(key.timeline, replay_lsn);
}

/// Fails if the backup's history object is damaged, and otherwise replaces a damaged copy of it.
Status repair_history_object(const std::string& key, ObjectCopier& copier) {
  ASSIGN_OR_RETURN(const std::string content,
                   backup::read_verified_object(*copier.source, {key, {}}, verify_layer));
  const Status status = backup::read_verified_object(*copier.target, {key, {}}, verify_layer).status();
  if (absl::IsDataLoss(status)) return copier.target->put(key, content);
  return absl::IsNotFound(status) ? OkStatus() : status;
}

StatusOr<bool> restore_layers(const proto::Manifest& manifest, ObjectCopier& copier) {
  proto::Manifest intact = manifest;
  intact.clear_history();
  Status damage;
  for (const proto::HistoryInfo& history : manifest.history()) {
    const Status status = repair_history_object(history.object_key(), copier);
    if (!absl::IsDataLoss(status) && !absl::IsNotFound(status)) RETURN_IF_ERROR(status);
    if (status.ok()) *intact.add_history() = history;
    damage.Update(status);
  }
  ASSIGN_OR_RETURN(auto objects, backup::list_manifest_objects(*copier.source, intact));
  ASSIGN_OR_RETURN(const bool is_complete, copier.copy_objects(std::move(objects)));
  if (is_complete) RETURN_IF_ERROR(damage);
  return is_complete;
}

StatusOr<bool> restore_part(const node::Node& node, const proto::RestoreObjectsRequest& request) {
  const backup::Bucket bucket = backup::open_bucket(request.bucket());
  const proto::BackupEntry& entry = request.entry();
  ObjectCopier copier = make_copier(bucket.objects, node.object_store);
  copier.max_lsn = Lsn(entry.copy().end_lsn());
  copier.defers_damage = true;
  if (request.part() == proto::RestoreObjectsRequest::METADATA)
    return restore_metadata(bucket, entry, copier);
  if (request.part() == proto::RestoreObjectsRequest::OLD_WAL)
    return copier.copy_wal(TimelineId(entry.record().timeline()), Lsn(entry.copy().wal_start_lsn()));
  ASSIGN_OR_RETURN(const proto::Manifest manifest,
                   read_copied_manifest(bucket, entry.copy(), request.shard_index()));
  return restore_layers(manifest, copier);
}

StatusOr<proto::RestorationProgress> restore_objects(const node::Node& node,
                                                     const proto::RestoreObjectsRequest& request) {
  ASSIGN_OR_RETURN(const bool is_complete, restore_part(node, request));
  proto::RestorationProgress reply;
  reply.set_is_complete(is_complete);
  return reply;
}

Executor get_request_executor() {
  static asio::thread_pool pool(16);
  return pool.get_executor();
}

template <class Reply, class Request>
void add_blocking_handler(node::Node& node, StatusOr<Reply> (*handler)(const node::Node&, const Request&)) {
  node.router->add_async_handler<Request>([&node, handler](Request request) {
    return run_blocking(get_request_executor(),
                        [&node, handler, request = std::move(request)] { return handler(node, request); });
  });
}

const Executor& get_stream_executor() {
  static const Executor executor = node::start_event_loops("ps-backup", 1).front();
  return executor;
}

WalStreams& get_streams(node::Node& node) {
  static WalStreams streams(node, get_stream_executor());
  return streams;
}

}  // namespace

void add_backup_handlers(node::Node& node) {
  add_blocking_handler(node, copy_shard);
  add_blocking_handler(node, copy_wal);
  add_blocking_handler(node, restore_objects);
  node.router->add_async_handler<proto::SetBackupStreamsRequest>(
      [&node](proto::SetBackupStreamsRequest request) {
        return run_on(get_stream_executor(), get_streams(node).set_streams(std::move(request)));
      });
  node.router->add_async_handler<proto::GetStreamedJobRequest>([&node](const proto::GetStreamedJobRequest&) {
    return run_on(get_stream_executor(), get_streams(node).get_job());
  });
}

}  // namespace baton::pageserver
