#include "pageserver/stored_ends_handler.h"

#include "log_client/wal_archive.h"
#include "protocol/stored_ends.pb.h"

namespace baton::pageserver {
namespace {

using proto::StoredEnds;

constexpr uint32_t kMaxShardCount = 256;

void add_manifest_ends(const proto::Manifest& manifest, StoredEnds& report) {
  *report.add_ends() = manifest.read_position();
  report.add_ends()->set_lsn(get_uploaded_lsn(manifest).value);
}

StatusOr<StoredEnds> read_archive_end(const log_client::WalArchive& archive, Lsn min_lsn) {
  StoredEnds report;
  ASSIGN_OR_RETURN(const auto segments, archive.list_segments(Lsn(std::max<uint64_t>(min_lsn.value, 1) - 1)));
  if (segments.empty()) return report;
  ASSIGN_OR_RETURN(const auto end_term, archive.read_end_term(segments.back()));
  proto::CommittedPosition& end = *report.add_ends();
  end.set_lsn(segments.back().end_lsn.value);
  end.set_term(end_term.term.value);
  end.set_nonce(end_term.nonce);
  return report;
}

Task<StatusOr<StoredEnds>> read_object_storage_ends(Context* context, TimelineId timeline,
                                                    uint32_t shard_count) {
  const auto read_shard = [&](uint32_t index) {
    return context->download_pool.run(timeline, [=] {
      return read_manifest(*context->objects, to_string(ShardKey{timeline, {index, shard_count}}));
    });
  };
  // During an outage, the request occupies only one thread.
  std::vector manifests = {co_await read_shard(0)};
  std::vector<Task<StatusOr<StoredManifest>>> reads;
  for (uint32_t index = 1; index < shard_count && !is_retryable(manifests[0].status()); ++index)
    reads.push_back(read_shard(index));
  std::ranges::move(co_await await_all(std::move(reads)), std::back_inserter(manifests));
  StoredEnds report;
  Lsn uploaded_lsn;
  for (const StatusOr<StoredManifest>& stored : manifests) {
    if (absl::IsNotFound(stored.status())) continue;
    CO_RETURN_IF_ERROR(stored.status());
    add_manifest_ends(stored->manifest, report);
    uploaded_lsn = std::max(uploaded_lsn, get_uploaded_lsn(stored->manifest));
  }
  CO_ASSIGN_OR_RETURN(const StoredEnds archive_report, co_await context->download_pool.run(timeline, [&] {
    return read_archive_end(log_client::WalArchive(context->objects, timeline), uploaded_lsn);
  }));
  report.MergeFrom(archive_report);
  co_return report;
}

/// Runs on the timeline's event loop.
Task<StoredEnds> get_memory_ends(TimelinePtr timeline) {
  StoredEnds report;
  *report.add_ends() = timeline->read_position;
  report.add_ends()->set_lsn(std::max(timeline->ingested_lsn, timeline->layers.get_sealed_lsn()).value);
  co_return report;
}

/// Covers every shard count, because the caller's catalog may predate a split.
Task<StatusOr<StoredEnds>> read_local_ends(Context* context, Registry* registry, TimelineId timeline) {
  std::vector<ShardKey> keys;
  for (uint32_t count = 1; count <= kMaxShardCount; count *= 2) {
    for (uint32_t index = 0; index < count; ++index) keys.push_back({timeline, {index, count}});
  }
  // A shard that is detached meanwhile has written its file.
  StoredEnds report;
  for (const ShardKey& key : keys) {
    if (const TimelinePtr shard = registry->find_timeline(key))
      report.MergeFrom(co_await run_on(shard->executor, get_memory_ends(shard)));
  }
  CO_RETURN_IF_ERROR(co_await context->seal_pool.run(timeline, [&]() -> Status {
    for (const ShardKey& key : keys) {
      proto::LocalTimeline stored;
      const Status status = read_message_file(get_local_state_path(*context, key), stored);
      if (absl::IsNotFound(status)) continue;
      RETURN_IF_ERROR(status);
      add_manifest_ends(stored.manifest(), report);
      *report.add_ends() = stored.read_position();
      for (const proto::RunInfo& run : stored.local_runs()) report.add_ends()->set_lsn(run.end_lsn());
    }
    return OkStatus();
  }));
  co_return report;
}

Task<StatusOr<StoredEnds>> get_stored_ends(Context* context, Registry* registry,
                                           proto::GetStoredEndsRequest request) {
  if (request.recipient_id() != context->node_id) {
    co_return make_error(StatusCode::kUnavailable, "the address of {} belongs to {}", request.recipient_id(),
                         context->node_id);
  }
  if (request.shard_count() > kMaxShardCount) {
    co_return make_error(StatusCode::kInvalidArgument, "shard_count={} exceeds {}", request.shard_count(),
                         kMaxShardCount);
  }
  const TimelineId timeline(request.timeline());
  if (request.reads_object_storage())
    co_return co_await read_object_storage_ends(context, timeline, request.shard_count());
  co_return co_await read_local_ends(context, registry, timeline);
}

}  // namespace

void add_stored_ends_handler(rpc::Router& router, Context& context, Registry& registry) {
  router.add_async_handler<proto::GetStoredEndsRequest>(
      std::bind_front(get_stored_ends, &context, &registry));
}

}  // namespace baton::pageserver
