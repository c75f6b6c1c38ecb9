#include "pageserver/backup/sweep_guard.h"

#include "catalog/timeline_records.h"
#include "pageserver/remote/family.h"

namespace baton::pageserver {
namespace {

StatusOr<bool> has_objects(object_store::ObjectStore& objects, TimelineId timeline, TimelineId family) {
  ASSIGN_OR_RETURN(const auto listing, objects.list(fmt::format("{}/", timeline), "", 1));
  if (!listing.empty() || family == TimelineId()) return !listing.empty();
  ASSIGN_OR_RETURN(const std::set<ShardKey> members, list_family_members(objects, family));
  return std::ranges::count(members, timeline, &ShardKey::timeline) > 0;
}

}  // namespace

Status SweepGuard::run_sweep(TimelineId timeline, TimelineId family,
                             const std::function<Status()>& delete_objects) {
  std::unique_lock lock(mutex_);
  sweep_finished_.wait(lock, [&] { return swept_timelines_.insert(timeline).second; });
  lock.unlock();
  Status status = sweep_if_purged(timeline, family, delete_objects);
  status.Update(store_sweep_state(timeline, /*is_sweeping=*/false));
  lock.lock();
  swept_timelines_.erase(timeline);
  sweep_finished_.notify_all();
  return status;
}

Status SweepGuard::sweep_if_purged(TimelineId timeline, TimelineId family,
                                   const std::function<Status()>& delete_objects) {
  ASSIGN_OR_RETURN(const bool is_needed, has_objects(*context_.objects, timeline, family));
  if (!is_needed) return OkStatus();
  RETURN_IF_ERROR(store_sweep_state(timeline, /*is_sweeping=*/true));
  ASSIGN_OR_RETURN(const catalog::TimelineRecord record,
                   catalog::read_timeline_record(*context_.catalog, *context_.etcd, timeline));
  if (record.state == proto::TIMELINE_PURGED) return delete_objects();
  return make_error(StatusCode::kAborted, "timeline {} is not purged", timeline);
}

Status SweepGuard::store_sweep_state(TimelineId timeline, bool is_sweeping) {
  const auto modify = [&](std::optional<proto::Tombstone>& tombstone) {
    if (!tombstone) return make_error(StatusCode::kAborted, "timeline {} has no tombstone", timeline);
    auto& node_ids = *tombstone->mutable_sweeping_pageservers();
    const auto position = std::ranges::find(node_ids, context_.node_id);
    if (position == node_ids.end() && !is_sweeping) return absl::AlreadyExistsError("");
    if (position != node_ids.end()) node_ids.erase(position);
    if (is_sweeping) tombstone->add_sweeping_pageservers(context_.node_id);
    return OkStatus();
  };
  const Status status =
      catalog::modify_record<proto::Tombstone>(*context_.etcd, catalog::get_tombstone_key(timeline), modify)
          .status();
  return absl::IsAlreadyExists(status) ? OkStatus() : status;
}

}  // namespace baton::pageserver
