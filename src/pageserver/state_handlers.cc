#include <boost/asio/use_future.hpp>

#include "common/lost_data.h"
#include "pageserver/read_handlers.h"
#include "pageserver/remote/restoration.h"
#include "pageserver/timeline_handlers.h"
#include "protocol/planned_swap.pb.h"
#include "protocol/shard_warming.pb.h"
#include "protocol/wal_distribution.pb.h"
#include "wal/replication_files.h"
#include "wal/startup/startup.h"

namespace baton::pageserver {
namespace {

constexpr Duration kFlushTimeout = 60s;
constexpr Duration kIngesterPollInterval = 2ms;
constexpr Duration kWarmingStartDelay = 2ms;

proto::TimelineStatus get_status(const Timeline& timeline) {
  proto::TimelineStatus status;
  status.set_ingested_lsn(std::max(timeline.ingested_lsn, timeline.layers.get_sealed_lsn()).value);
  status.set_uploaded_lsn(timeline.layers.get_uploaded_lsn().value);
  status.set_is_owner(timeline.get_role() == Role::kOwner);
  status.set_ingest_error(std::string(timeline.ingest_error.message()));
  status.set_read_lsn(timeline.read_position.lsn());
  status.set_read_term(timeline.read_position.term());
  if (timeline.ingester)
    status.set_requirements_file(timeline.ingester->get_file_content(wal::kRequirementsFile));
  return status;
}

}  // namespace

Task<Status> wait_for_ingester(TimelinePtr timeline, Lsn lsn) {
  const TimePoint deadline = Clock::now() + timeline->context.options.read_wait_timeout;
  while (!timeline->ingester || timeline->ingested_lsn < lsn) {
    if (!timeline->is_running() || Clock::now() > deadline) {
      co_return make_error(StatusCode::kUnavailable, "{} has not ingested lsn={}", to_string(timeline->key),
                           lsn);
    }
    co_await timeline->changed.wait(Clock::now() + kIngesterPollInterval);
  }
  co_return timeline->ingest_error;
}

namespace {

Task<Status> upload_through(TimelinePtr timeline, Lsn lsn, bool checks_history) {
  CO_RETURN_IF_ERROR(co_await wait_for_ingester(timeline, lsn));
  const Lsn end_lsn = std::min(lsn, timeline->ingester->get_record_end_lsn());
  // Nothing else would notice a rollback if there is nothing to upload.
  if (const Status status = co_await timeline->refresh_manifest(); !status.ok()) {
    if (absl::IsDataLoss(timeline->sync.error)) co_return timeline->sync.error;
    co_return make_error(StatusCode::kUnavailable, "{}", status);
  }
  const auto is_uploaded = [&] { return timeline->layers.get_uploaded_lsn() >= end_lsn; };
  if (!is_uploaded()) timeline->freeze_memtable();
  co_await timeline->changed.wait_until(
      [&] {
        return is_uploaded() || !timeline->is_running() || timeline->get_role() != Role::kOwner ||
               !timeline->ingester || timeline->sync.is_rolled_back;
      },
      Clock::now() + kFlushTimeout);
  if (is_uploaded()) {
    const Status status = co_await timeline->context.upload_pool.run(timeline->key.timeline, [&] {
      // The position that a loss of current layers reports depends on the history's layers.
      LayerStore& layers = timeline->context.layers;
      const Status history_status =
          checks_history ? restore_history_layers(layers, timeline->key) : OkStatus();
      Status current_status = restore_missing_layers(layers, timeline->key);
      current_status.Update(history_status);
      return current_status;
    });
    // A split may have retired the shard meanwhile.
    co_return absl::IsNotFound(status) ? make_error(StatusCode::kUnavailable, "{}", status) : status;
  }
  co_return make_error(
      StatusCode::kUnavailable, "{} is uploaded up to {}, not {}: {}", to_string(timeline->key),
      timeline->layers.get_uploaded_lsn(), end_lsn,
      timeline->get_role() == Role::kOwner ? "the upload is pending" : "this node is not its owner");
}

/// Returns false if the stored manifest is unreadable or current, or if this node has failed to restore it.
Task<bool> start_rollback_repair(TimelinePtr timeline) {
  // refresh_manifest alone would make a follower adopt a newer manifest before it has downloaded the layers.
  const ManifestVersion known = get_version(timeline->layers.get_manifest());
  const Status status = co_await timeline->context.download_pool.run(timeline->key.timeline, [&] {
    return read_active_manifest(*timeline->context.objects, timeline->key, known).status();
  });
  if (!is_rollback(status)) co_return false;
  (co_await timeline->refresh_manifest()).IgnoreError();
  co_return !absl::IsDataLoss(timeline->sync.error);
}

/// For branches, and restorations by release 0.2.0. An operator may reset the setting before the first start.
bool may_lack_commits(const proto::TenantRecord& tenant) {
  return tenant.settings().contains(kDataLostAfterParameter) ||
         (!tenant.former_timelines().empty() && tenant.previous_settings().contains(kDataLostAfterParameter));
}

class StateHandlers {
 public:
  StateHandlers(Context& context, Registry& registry) : context_(context), registry_(registry) {}

  Task<StatusOr<rpc::Response<proto::StartupReply>>> get_startup_archive(
      proto::GetStartupArchiveRequest request) {
    CO_ASSIGN_OR_RETURN(const ShardKey key, parse_shard(request.timeline(), request.shard()));
    if (key.shard.index != 0)
      co_return make_error(StatusCode::kInvalidArgument, "only shard 0 has start-up archives");
    const Lsn lsn(request.lsn());
    std::shared_ptr<const wal::StartupState> state;
    std::string requirements_file;
    CO_RETURN_IF_ERROR(co_await run_on_timeline(key, lsn, [&](TimelinePtr timeline) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await wait_for_ingester(timeline, lsn));
      if (!request.is_replica() && timeline->ingested_lsn != lsn) {
        co_return make_error(StatusCode::kOutOfRange,
                             "timeline {} is stored up to {}, beyond the keepers' log at lsn={}",
                             key.timeline, timeline->ingested_lsn, lsn);
      }
      state = request.is_replica() ? timeline->ingester->get_replica_state()
                                   : timeline->ingester->get_primary_state();
      // The checkpoint shows whether a term has started since that position.
      const proto::TenantRecord& tenant = *timeline->tenant;
      const Lsn discarded_lsn(may_lack_commits(tenant) ? tenant.start_lsn() : tenant.restored_lsn());
      const Lsn redo_lsn = timeline->ingester->get_checkpoint_redo_lsn();
      if (!request.is_replica() && redo_lsn < discarded_lsn) {
        state = wal::skip_xid_epochs(*state, tenant.former_timelines_size() + tenant.xid_range_offset(),
                                     redo_lsn < Lsn(tenant.site_recovery_lsn()));
      }
      requirements_file = timeline->ingester->get_file_content(wal::kRequirementsFile);
      co_return OkStatus();
    }));
    const Executor executor = co_await asio::this_coro::executor;
    const wal::PageReader reader = [&](std::span<const PageKey> keys, Lsn page_lsn) {
      return asio::co_spawn(executor, read_pages(key, keys, page_lsn), asio::use_future).get();
    };
    const auto scope = request.is_minimal() ? wal::ArchiveScope::kMinimal : wal::ArchiveScope::kComplete;
    CO_ASSIGN_OR_RETURN(wal::Startup startup, co_await context_.startup_pool.run(key.timeline, [&] {
      return wal::build_startup(*state, reader, scope);
    }));
    rpc::Response<proto::StartupReply> response{.payload = std::move(startup.archive)};
    response.message.set_term_start_wal(std::move(startup.term_start_wal));
    response.message.set_start_lsn(startup.start_lsn.value);
    response.message.set_requirements_file(std::move(requirements_file));
    co_return response;
  }

  Task<StatusOr<proto::StoredUnloggedRelations>> find_unlogged_relations(
      proto::FindStoredUnloggedRelationsRequest request) {
    CO_ASSIGN_OR_RETURN(const ShardKey key, parse_shard(request.timeline(), request.shard()));
    const Lsn lsn(request.lsn());
    proto::StoredUnloggedRelations relations;
    CO_RETURN_IF_ERROR(co_await run_on_timeline(key, lsn, [&](TimelinePtr timeline) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await wait_for_ingester(timeline, lsn));
      relations.set_exist(wal::has_unlogged_relations(*timeline->ingester->get_primary_state()));
      co_return OkStatus();
    }));
    co_return relations;
  }

  Task<StatusOr<proto::DatabaseSize>> get_database_size(proto::GetDatabaseSizeRequest request) {
    CO_ASSIGN_OR_RETURN(const ShardKey key, parse_shard(request.timeline(), request.shard()));
    const Lsn lsn(request.position().not_modified_since());
    proto::DatabaseSize size;
    CO_RETURN_IF_ERROR(co_await run_on_timeline(key, lsn, [&](TimelinePtr timeline) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await wait_for_ingester(timeline, lsn));
      size.set_block_count(
          timeline->ingester->get_logged_block_count(request.database(), request.tablespace()));
      size.set_fork_count(
          timeline->ingester->get_database_fork_count(request.database(), request.tablespace()));
      co_return OkStatus();
    }));
    co_return size;
  }

  Task<StatusOr<proto::TimelineStatus>> get_timeline_status(proto::GetTimelineStatusRequest request) {
    CO_ASSIGN_OR_RETURN(const ShardKey key, parse_shard(request.timeline(), request.shard()));
    proto::TimelineStatus status;
    CO_RETURN_IF_ERROR(co_await run_on_timeline(key, Lsn(), [&](TimelinePtr timeline) -> Task<Status> {
      status = get_status(*timeline);
      if (request.checks_manifest())
        status.set_is_repairing_rollback(co_await start_rollback_repair(timeline));
      if (!request.requires_wal_access()) co_return OkStatus();
      CO_RETURN_IF_ERROR(timeline->gate.get_error());
      co_return timeline->has_keeper_access ? OkStatus() : absl::UnavailableError("no keeper answers");
    }));
    co_return status;
  }

  Task<StatusOr<proto::WarmingStatus>> warm_shard(proto::WarmShardRequest request) {
    CO_ASSIGN_OR_RETURN(const ShardKey key, parse_shard(request.timeline(), request.shard()));
    proto::WarmingStatus status;
    CO_RETURN_IF_ERROR(co_await run_on_timeline(key, Lsn(), [&](TimelinePtr timeline) -> Task<Status> {
      timeline->is_move_target = timeline->get_role() == Role::kUnassigned;
      // The warming task updates is_warming once it has run.
      timeline->changed.notify_all();
      co_await sleep_for(kWarmingStartDelay);
      const SyncState& sync = timeline->sync;
      status.set_is_warm(!timeline->is_warming &&
                         (sync.is_manifest_current || sync.is_object_storage_failing));
      status.set_is_object_storage_failing(sync.is_object_storage_failing);
      co_return OkStatus();
    }));
    co_return status;
  }

  Task<StatusOr<proto::IngestPositions>> list_ingest_positions(proto::ListIngestPositionsRequest) {
    proto::IngestPositions positions;
    for (const TimelinePtr& timeline : registry_.list_timelines()) {
      const Lsn ingested_lsn = timeline->gate.get_ingested_lsn();
      if (ingested_lsn == Lsn()) continue;
      proto::IngestPositions::Entry& entry = *positions.add_entries();
      entry.set_timeline(timeline->key.timeline.value);
      entry.mutable_shard()->set_index(timeline->key.shard.index);
      entry.mutable_shard()->set_count(timeline->key.shard.count);
      entry.set_ingested_lsn(ingested_lsn.value);
    }
    co_return positions;
  }

  Task<StatusOr<proto::IngestedLsn>> get_ingested_lsn(proto::GetIngestedLsnRequest request) {
    CO_ASSIGN_OR_RETURN(const ShardKey key, parse_shard(request.timeline(), request.shard()));
    proto::IngestedLsn reply;
    if (const TimelinePtr timeline = registry_.find_timeline(key))
      reply.set_lsn(timeline->gate.get_ingested_lsn().value);
    co_return reply;
  }

  Task<StatusOr<proto::TimelineStatus>> flush_timeline(proto::FlushTimelineRequest request) {
    CO_ASSIGN_OR_RETURN(const ShardKey key, parse_shard(request.timeline(), request.shard()));
    proto::TimelineStatus status;
    CO_RETURN_IF_ERROR(
        co_await run_on_timeline(key, Lsn(request.lsn()), [&](TimelinePtr timeline) -> Task<Status> {
          CO_RETURN_IF_ERROR(co_await upload_through(timeline, Lsn(request.lsn()), request.checks_history()));
          status = get_status(*timeline);
          co_return OkStatus();
        }));
    co_return status;
  }

 private:
  /// Waits until `lsn` is readable, then runs `make_task` on the timeline's event loop.
  Task<Status> run_on_timeline(ShardKey key, Lsn lsn, std::function<Task<Status>(TimelinePtr)> make_task) {
    CO_ASSIGN_OR_RETURN(TimelineSnapshot snapshot, co_await wait_for_lsn(&context_, &registry_, key, lsn));
    snapshot.view.reset();
    co_return co_await run_on(snapshot.timeline->executor, make_task(snapshot.timeline));
  }

  Task<StatusOr<std::string>> read_pages(ShardKey key, std::span<const PageKey> keys, Lsn lsn) {
    std::string pages(keys.size() * kPageSize, '\0');
    CO_RETURN_IF_ERROR(co_await read_when_ingested(
        &context_, &registry_, key, lsn,
        [&](ViewReader& reader, Lsn) { return reader.read_pages(keys, lsn, pages.data()); }));
    co_return pages;
  }

  Context& context_;
  Registry& registry_;
};

}  // namespace

void add_state_handlers(rpc::Router& router, Context& context, Registry& registry) {
  const auto handlers = std::make_shared<StateHandlers>(context, registry);
  router.add_async_handler<proto::GetStartupArchiveRequest>(
      std::bind_front(&StateHandlers::get_startup_archive, handlers));
  router.add_async_handler<proto::FindStoredUnloggedRelationsRequest>(
      std::bind_front(&StateHandlers::find_unlogged_relations, handlers));
  router.add_async_handler<proto::GetDatabaseSizeRequest, rpc::Access::kTimeline>(
      std::bind_front(&StateHandlers::get_database_size, handlers));
  router.add_async_handler<proto::GetTimelineStatusRequest, rpc::Access::kTimeline>(
      std::bind_front(&StateHandlers::get_timeline_status, handlers));
  router.add_async_handler<proto::WarmShardRequest>(std::bind_front(&StateHandlers::warm_shard, handlers));
  router.add_async_handler<proto::ListIngestPositionsRequest>(
      std::bind_front(&StateHandlers::list_ingest_positions, handlers));
  router.add_async_handler<proto::GetIngestedLsnRequest>(
      std::bind_front(&StateHandlers::get_ingested_lsn, handlers));
  router.add_async_handler<proto::FlushTimelineRequest>(
      std::bind_front(&StateHandlers::flush_timeline, handlers));
}

}  // namespace baton::pageserver
