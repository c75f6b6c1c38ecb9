#include "log_client/wal_archive.h"
#include "pageserver/backup/sweep_guard.h"
#include "pageserver/family_check.h"
#include "pageserver/read_handlers.h"
#include "pageserver/remote/branch.h"
#include "pageserver/remote/family.h"
#include "pageserver/timeline/missing_shards.h"
#include "pageserver/timeline/shard_archival.h"
#include "pageserver/timeline_handlers.h"
#include "protocol/object_access.pb.h"

namespace baton::pageserver {
namespace {

Status validate_shard_count(uint32_t shard_count) {
  proto::Shard shard;
  shard.set_count(shard_count);
  return parse_shard(0, shard).status();
}

class LifecycleHandlers {
 public:
  LifecycleHandlers(node::Node& node, Context& context, Registry& registry, TenantTemplate& tenant_template)
      : node_(node), context_(context), registry_(registry), template_(tenant_template) {}

  Task<StatusOr<proto::TimelineCreated>> create_timeline(proto::CreateTimelineRequest request) {
    return run_on(node_.executor, create_shards(std::move(request)));
  }

  Task<StatusOr<proto::Empty>> split_timeline(proto::SplitTimelineRequest request) {
    const TimelineId timeline(request.timeline());
    const uint32_t shard_count = request.new_shard_count();
    CO_RETURN_IF_ERROR(validate_shard_count(shard_count));
    if (shard_count < 2)
      co_return make_error(StatusCode::kInvalidArgument, "new_shard_count={} is below 2", shard_count);
    std::vector<Task<Status>> creations;
    for (ShardId shard{0, shard_count}; shard.index < shard_count; ++shard.index) {
      creations.push_back(context_.upload_pool.run(timeline, [this, timeline, shard] {
        return create_split_shard(*context_.objects, {timeline, shard});
      }));
    }
    for (const Status& status : co_await await_all(std::move(creations))) CO_RETURN_IF_ERROR(status);
    co_return proto::Empty();
  }

  Task<StatusOr<proto::Empty>> retire_shards(proto::RetireShardsRequest request) {
    const TimelineId timeline(request.timeline());
    const auto is_retired = [&](const proto::TenantRecord& tenant) {
      return request.shard_count() < static_cast<uint32_t>(tenant.shards_size());
    };
    CO_ASSIGN_OR_RETURN(const catalog::TenantPtr tenant, co_await registry_.get_tenant(timeline, is_retired));
    if (!is_retired(*tenant)) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "cannot retire shard_count={}: timeline {} has {} shards", request.shard_count(),
                           timeline, tenant->shards_size());
    }
    CO_RETURN_IF_ERROR(co_await context_.upload_pool.run(timeline, [&] {
      return delete_shards(*context_.objects, context_.check_members, timeline, request.shard_count());
    }));
    co_return proto::Empty();
  }

  Task<StatusOr<proto::ShardCoverage>> archive_ended_shard(proto::ArchiveShardRequest request) {
    proto::Shard shard;
    shard.set_index(request.shard_index());
    shard.set_count(request.tenant().shards_size());
    CO_ASSIGN_OR_RETURN(const ShardKey key, parse_shard(request.tenant().timeline(), shard));
    co_return co_await run_on(
        node_.executor, attach_and_archive(key, std::make_shared<proto::TenantRecord>(request.tenant())));
  }

  Task<StatusOr<proto::Empty>> check_timeline_state(proto::CheckTimelineStateRequest request) {
    asio::post(node_.executor, [this, timeline = TimelineId(request.timeline())] {
      registry_.check_timeline_state(timeline);
    });
    co_return proto::Empty();
  }

  Task<StatusOr<proto::DeleteTimelineReply>> delete_timeline(proto::DeleteTimelineRequest request) {
    const TimelineId timeline(request.timeline());
    const TimelineId family(request.family());
    proto::DeleteTimelineReply reply;
    const auto delete_objects = [&]() -> Status {
      ASSIGN_OR_RETURN(
          const TimelineId unrecorded_family,
          sweep_timeline(*context_.objects, std::bind_front(&FamilyCheck::check_members, &family_check_),
                         timeline, family));
      reply.set_unrecorded_family(unrecorded_family.value);
      if (unrecorded_family != TimelineId()) return OkStatus();
      RETURN_IF_ERROR(log_client::WalArchive(context_.objects, timeline).remove_below(Lsn(UINT64_MAX)));
      ASSIGN_OR_RETURN(const auto tails, context_.objects->list(fmt::format("{}/tail/", timeline)));
      for (const object_store::ObjectInfo& tail : tails)
        RETURN_IF_ERROR(context_.objects->remove({tail.key}));
      return OkStatus();
    };
    CO_RETURN_IF_ERROR(co_await context_.upload_pool.run(
        timeline, [&] { return sweep_guard_.run_sweep(timeline, family, delete_objects); }));
    reply.set_has_deleted_tails(reply.unrecorded_family() == 0);
    co_return reply;
  }

  Task<StatusOr<proto::FailingShards>> list_failing_shards(proto::ListFailingShardsRequest) {
    proto::FailingShards shards;
    for (const TimelinePtr& timeline : registry_.list_timelines()) {
      if (!timeline->sync.is_object_storage_failing) continue;
      proto::FailingShards::Entry& entry = *shards.add_entries();
      entry.set_timeline(timeline->key.timeline.value);
      entry.mutable_shard()->set_index(timeline->key.shard.index);
      entry.mutable_shard()->set_count(timeline->key.shard.count);
    }
    co_return shards;
  }

  Task<StatusOr<proto::Empty>> probe_object_storage(proto::ProbeObjectStorageRequest) {
    CO_RETURN_IF_ERROR(co_await context_.download_pool.run(
        TimelineId(), [&] { return node_.object_store->check_conditions(); }));
    co_return proto::Empty();
  }

 private:
  Task<StatusOr<proto::ShardCoverage>> attach_and_archive(ShardKey key, catalog::TenantPtr tenant) {
    const TimelinePtr timeline = registry_.attach_ended_shard(key, tenant);
    co_return co_await run_on(timeline->executor, archive_shard(timeline));
  }

  Task<StatusOr<proto::TimelineCreated>> create_shards(proto::CreateTimelineRequest request) {
    CO_RETURN_IF_ERROR(validate_shard_count(request.shard_count()));
    CO_ASSIGN_OR_RETURN(const catalog::TenantPtr source, co_await find_source(request));
    const uint32_t source_shard_count = source ? source->shards_size() : 1;
    const uint32_t shard_count = request.shard_count() != 0 ? request.shard_count() : source_shard_count;
    if (shard_count < source_shard_count) {
      co_return make_error(StatusCode::kInvalidArgument,
                           "a branch cannot have fewer shards ({}) than its source ({})", shard_count,
                           source_shard_count);
    }
    // Shard 0 determines the start position of the others.
    const TimelineId timeline(request.timeline());
    BranchPoint point{.lsn = Lsn(request.source_lsn()) + request.source_tail_wal().size(),
                      .tail_lsn = Lsn(request.source_lsn()),
                      .tail_wal = request.source_tail_wal(),
                      .sealed_position = request.source_sealed_position()};
    if (request.has_source_time_us()) point.time_us = request.source_time_us();
    if (source && point.time_us && *point.time_us < source->created_at_us()) {
      co_return make_error(StatusCode::kOutOfRange, "the time is before the creation of tenant {}",
                           source->name());
    }
    if (source) CO_RETURN_IF_ERROR(co_await recreate_missing_shards(&context_, node_.client.get(), source));
    std::vector<ShardKey> keys = {{timeline, {0, shard_count}}};
    CO_ASSIGN_OR_RETURN(auto start_lsns, co_await create_manifests(keys, source, point));
    CO_ASSIGN_OR_RETURN(const Lsn start_lsn, start_lsns.front());
    keys.clear();
    for (ShardId shard{1, shard_count}; shard.index < shard_count; ++shard.index)
      keys.push_back({timeline, shard});
    point.lsn = start_lsn;
    point.time_us.reset();
    CO_ASSIGN_OR_RETURN(start_lsns, co_await create_manifests(keys, source, point));
    for (const StatusOr<Lsn>& shard_lsn : start_lsns) {
      CO_RETURN_IF_ERROR(shard_lsn.status());
      if (*shard_lsn != start_lsn) {
        co_return make_error(StatusCode::kInternal, "the shards of timeline {} start at both {} and {}",
                             timeline, start_lsn, *shard_lsn);
      }
    }
    co_return co_await context_.upload_pool.run(timeline,
                                                [&] { return describe_timeline(request, shard_count); });
  }

  /// Blocks.
  StatusOr<proto::TimelineCreated> describe_timeline(const proto::CreateTimelineRequest& request,
                                                     uint32_t shard_count) {
    ASSIGN_OR_RETURN(
        const StoredManifest stored,
        read_active_manifest(*context_.objects, {TimelineId(request.timeline()), {0, shard_count}}));
    proto::TimelineCreated reply;
    reply.set_start_lsn(stored.manifest.start_lsn());
    reply.set_family(stored.manifest.family());
    // The source's log may never have committed source_tail_wal.
    if (request.source_timeline() != 0 && reply.start_lsn() > request.source_lsn()) return reply;
    proto::TimelineOrigin& origin = *reply.mutable_origin();
    origin.set_timeline(request.timeline());
    origin.set_source_timeline(request.source_timeline());
    if (request.source_timeline() == 0) origin.set_template_id(get_template_id(stored.manifest));
    return reply;
  }

  /// Returns null for a tenant that starts from the template.
  Task<StatusOr<catalog::TenantPtr>> find_source(proto::CreateTimelineRequest request) {
    if (request.source_timeline() == 0) co_return nullptr;
    if (request.has_retained_source())
      co_return std::make_shared<proto::TenantRecord>(request.retained_source());
    co_return co_await registry_.get_tenant(
        TimelineId(request.source_timeline()),
        [](const proto::TenantRecord& tenant) { return tenant.state() == proto::TenantRecord::ACTIVE; });
  }

  Task<StatusOr<std::vector<StatusOr<Lsn>>>> create_manifests(std::vector<ShardKey> keys,
                                                              catalog::TenantPtr source, BranchPoint point) {
    if (source) co_return co_await create_branch_shards(&context_, node_.client.get(), keys, source, point);
    std::vector<Task<StatusOr<Lsn>>> creations;
    creations.reserve(keys.size());
    for (const ShardKey& key : keys)
      creations.push_back(
          context_.upload_pool.run(key.timeline, [this, key] { return template_.create_shard(key); }));
    co_return co_await await_all(std::move(creations));
  }

  node::Node& node_;
  Context& context_;
  Registry& registry_;
  TenantTemplate& template_;
  FamilyCheck family_check_{context_, /*max_deletion_list_age=*/0s};
  SweepGuard sweep_guard_{context_};
};

}  // namespace

void add_lifecycle_handlers(node::Node& node, Context& context, Registry& registry,
                            TenantTemplate& tenant_template) {
  const auto handlers = std::make_shared<LifecycleHandlers>(node, context, registry, tenant_template);
  rpc::Router& router = *node.router;
  router.add_async_handler<proto::CreateTimelineRequest>(
      std::bind_front(&LifecycleHandlers::create_timeline, handlers));
  router.add_async_handler<proto::SplitTimelineRequest>(
      std::bind_front(&LifecycleHandlers::split_timeline, handlers));
  router.add_async_handler<proto::RetireShardsRequest>(
      std::bind_front(&LifecycleHandlers::retire_shards, handlers));
  router.add_async_handler<proto::ListFailingShardsRequest>(
      std::bind_front(&LifecycleHandlers::list_failing_shards, handlers));
  router.add_async_handler<proto::ProbeObjectStorageRequest>(
      std::bind_front(&LifecycleHandlers::probe_object_storage, handlers));
  router.add_async_handler<proto::ArchiveShardRequest>(
      std::bind_front(&LifecycleHandlers::archive_ended_shard, handlers));
  router.add_async_handler<proto::CheckTimelineStateRequest>(
      std::bind_front(&LifecycleHandlers::check_timeline_state, handlers));
  router.add_async_handler<proto::DeleteTimelineRequest>(
      std::bind_front(&LifecycleHandlers::delete_timeline, handlers));
}

}  // namespace baton::pageserver
