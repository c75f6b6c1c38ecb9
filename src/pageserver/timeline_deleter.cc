#include "pageserver/timeline_deleter.h"

#include <spdlog/spdlog.h>

#include "common/file.h"
#include "log_client/wal_archive.h"
#include "pageserver/remote/family.h"

namespace baton::pageserver {
namespace {

constexpr Duration kFirstDelay = 4s;
/// The doubling delays add up to more than the 30 minutes for which a creation may run.
constexpr Duration kLastDelay = 1024s;

}  // namespace

TimelineDeleter::TimelineDeleter(Executor executor, Context& context, std::filesystem::path directory)
    : executor_(std::move(executor)), context_(context), directory_(std::move(directory)) {
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, ignored_error)) {
    if (const auto timeline = parse_timeline_id(entry.path().filename().string()); timeline.ok())
      spawn(executor_, repeat_deletion(*timeline));
  }
}

Task<Status> TimelineDeleter::delete_timeline(TimelineId timeline) {
  CO_RETURN_IF_ERROR(co_await context_.upload_pool.run(timeline, [&] { return delete_objects(timeline); }));
  spawn(executor_, repeat_deletion(timeline));
  co_return OkStatus();
}

Task<> TimelineDeleter::repeat_deletion(TimelineId timeline) {
  if (!repeated_timelines_.insert(timeline).second) co_return;
  Status status;
  for (Duration delay = kFirstDelay; delay <= kLastDelay || !status.ok();
       delay *= delay <= kLastDelay ? 2 : 1) {
    co_await sleep_for(delay);
    // An operator may have restored the catalog and the bucket.
    const catalog::TenantPtr tenant = context_.catalog->find_tenant(timeline);
    if (tenant && tenant->state() == proto::TenantRecord::ACTIVE) break;
    status = co_await context_.upload_pool.run(timeline, [&] { return delete_objects(timeline); });
    if (!status.ok())
      spdlog::info("timeline {}: postponed the deletion of late uploads: {}", timeline, status);
  }
  remove_tree(directory_ / to_string(timeline)).IgnoreError();
  repeated_timelines_.erase(timeline);
}

Status TimelineDeleter::delete_objects(TimelineId timeline) const {
  ObjectStore& objects = *context_.objects;
  const std::filesystem::path path = directory_ / to_string(timeline);
  ASSIGN_OR_RETURN(const std::optional<TimelineId> family, find_family(objects, timeline));
  const StatusOr<std::string> stored_family = read_file(path);
  if (family || !stored_family.ok()) {
    Status status = make_directories(directory_);
    status.Update(write_file_atomically(path, family ? to_string(*family) : ""));
    // A full disk must not prevent a deletion.
    if (!status.ok()) spdlog::warn("cannot record the deletion of timeline {}: {}", timeline, status);
  }
  RETURN_IF_ERROR(delete_shards(objects, timeline));
  // Only the family's manifests tell which layers a branch still needs.
  if (const StatusOr<TimelineId> earlier_family = parse_timeline_id(stored_family.value_or(""));
      earlier_family.ok())
    RETURN_IF_ERROR(remove_late_objects(objects, *earlier_family, timeline));
  return log_client::WalArchive(context_.objects, timeline).remove_below(Lsn(UINT64_MAX));
}

}  // namespace baton::pageserver
