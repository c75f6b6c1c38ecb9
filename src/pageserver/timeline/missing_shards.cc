#include "pageserver/timeline/missing_shards.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "catalog/timeline_records.h"
#include "pageserver/remote/branch.h"
#include "pageserver/remote/restoration.h"
#include "pageserver/remote/template.h"

namespace baton::pageserver {
namespace {

/// Returns null if `timeline` is PURGED or has no record.
Task<StatusOr<catalog::TenantPtr>> read_unpurged_record(Context* context, TimelineId timeline) {
  CO_ASSIGN_OR_RETURN(const catalog::TimelineRecord record, co_await context->upload_pool.run(timeline, [&] {
    return catalog::read_timeline_record(*context->catalog, *context->etcd, timeline);
  }));
  co_return record.state == proto::TIMELINE_PURGED ? nullptr : record.tenant;
}

/// Returns a record without keepers for a `timeline` of which only objects remain. Blocks.
StatusOr<catalog::TenantPtr> make_stored_record(ObjectStore& objects, TimelineId family,
                                                TimelineId timeline) {
  ASSIGN_OR_RETURN(const std::set<ShardKey> members, list_family_members(objects, family));
  std::map<uint32_t, uint32_t> active_counts_by_shard_count;
  for (const ShardKey& member : members) {
    if (member.timeline != timeline) continue;
    ASSIGN_OR_RETURN(const bool is_active, has_active_manifest(objects, member));
    active_counts_by_shard_count[member.shard.count] += is_active ? 1 : 0;
  }
  for (const auto& [shard_count, active_count] : std::views::reverse(active_counts_by_shard_count)) {
    if (active_count != shard_count) continue;
    auto record = std::make_shared<proto::TenantRecord>();
    record->set_timeline(timeline.value);
    for (uint32_t index = 0; index < shard_count; ++index) record->add_shards();
    return record;
  }
  return make_error(StatusCode::kDataLoss, "object storage lacks timeline {}, which no longer exists",
                    timeline);
}

/// Returns the record of the timeline that `tenant` was branched from, once that has its manifests.
Task<StatusOr<catalog::TenantPtr>> prepare_source(Context* context, rpc::Client* client,
                                                  catalog::TenantPtr tenant) {
  const TimelineId timeline(tenant->origin().source_timeline());
  CO_ASSIGN_OR_RETURN(const catalog::TenantPtr source, co_await read_unpurged_record(context, timeline));
  if (source) {
    CO_RETURN_IF_ERROR(co_await recreate_missing_shards(context, client, source));
    co_return source;
  }
  // FamilyCheck keeps the objects of a purged source while this branch is missing.
  co_return co_await context->upload_pool.run(timeline, [&] {
    return make_stored_record(*context->objects, TimelineId(tenant->family()), timeline);
  });
}

Task<Status> repeat_creation(Context* context, rpc::Client* client, catalog::TenantPtr tenant,
                             std::vector<ShardKey> keys) {
  // A purge and a split also delete manifests, but the catalog records them first.
  const TimelineId timeline(tenant->timeline());
  CO_ASSIGN_OR_RETURN(const catalog::TenantPtr current, co_await read_unpurged_record(context, timeline));
  if (!current) co_return absl::NotFoundError("its timeline is purged");
  if (current->shards_size() != tenant->shards_size()) co_return absl::UnavailableError("it has been split");
  const proto::TimelineOrigin& origin = tenant->origin();
  if (origin.timeline() != tenant->timeline())
    co_return absl::DataLossError("the catalog does not record its origin");
  if (origin.source_timeline() == 0) {
    for (const ShardKey& key : keys) {
      CO_RETURN_IF_ERROR(co_await context->upload_pool.run(key.timeline, [&] {
        return context->tenant_template->create_shard(key, origin.template_id()).status();
      }));
    }
    co_return OkStatus();
  }
  CO_ASSIGN_OR_RETURN(const catalog::TenantPtr source, co_await prepare_source(context, client, tenant));
  const BranchPoint point{.lsn = Lsn(tenant->start_lsn()), .is_repetition = true};
  CO_ASSIGN_OR_RETURN(const auto start_lsns,
                      co_await create_branch_shards(context, client, keys, source, point));
  for (const StatusOr<Lsn>& start_lsn : start_lsns) CO_RETURN_IF_ERROR(start_lsn.status());
  co_return OkStatus();
}

}  // namespace

Task<Status> recreate_missing_shards(Context* context, rpc::Client* client, catalog::TenantPtr tenant,
                                     std::optional<ShardId> shard) {
  const TimelineId timeline(tenant->timeline());
  CO_ASSIGN_OR_RETURN(std::vector<ShardKey> keys, co_await context->upload_pool.run(timeline, [&] {
    return restore_split_shards(*context->objects, context->check_members, *tenant);
  }));
  std::erase_if(keys, [&](const ShardKey& key) { return shard && key.shard != *shard; });
  if (keys.empty()) co_return OkStatus();
  const Status status = co_await repeat_creation(context, client, tenant, keys);
  if (status.ok()) {
    spdlog::error("object storage was replaced by an older copy: {} was missing, and starts again at lsn={}",
                  to_string(keys.front()), Lsn(tenant->start_lsn()));
    context->rollback_counter.Increment();
  }
  // OutOfRange stands for lost WAL of the source.
  co_return add_context(absl::IsOutOfRange(status) ? absl::DataLossError(status.message()) : status,
                        fmt::format("object storage lacks the manifest of {}, which cannot be created again",
                                    to_string(keys.front())));
}

}  // namespace baton::pageserver
