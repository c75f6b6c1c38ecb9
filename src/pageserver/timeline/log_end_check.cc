#include "pageserver/timeline/log_end_check.h"

#include "log_client/wal_archive.h"

namespace baton::pageserver {
namespace {

constexpr Duration kRetryDelay = 1s;
/// Counts from the timeline's attachment.
constexpr Duration kObjectStorageTimeout = 2s;
/// Lets the owner refuse first, since only it may have sealed the later WAL.
constexpr Duration kFollowerDelay = 500ms;

}  // namespace

Task<> read_archived_lsn(TimelinePtr timeline) {
  const log_client::WalArchive archive(timeline->context.objects, timeline->key.timeline);
  for (; timeline->is_running(); co_await sleep_for(kRetryDelay)) {
    const Lsn lsn = timeline->layers.get_sealed_lsn();
    const auto segments = co_await timeline->context.upload_pool.run(
        timeline->key.timeline, [&] { return archive.list_segments(lsn); });
    if (!segments.ok()) continue;
    timeline->archived_lsn = segments->empty() ? lsn : segments->back().end_lsn;
    timeline->changed.notify_all();
    break;
  }
}

Lsn get_stored_lsn(const Timeline& timeline) {
  return std::max(
      {timeline.archived_lsn.value_or(Lsn()), timeline.layers.get_sealed_lsn(), timeline.ingested_lsn});
}

bool has_read_object_storage(const Timeline& timeline) {
  return timeline.archived_lsn && (timeline.sync.is_manifest_current || timeline.sync.is_rolled_back);
}

Task<> wait_for_stored_lsn(TimelinePtr timeline, Lsn end_lsn) {
  co_await timeline->changed.wait_until(
      [&] {
        return get_stored_lsn(*timeline) > end_lsn || has_read_object_storage(*timeline) ||
               timeline->sync.is_object_storage_failing || !timeline->is_running();
      },
      timeline->attachment_time + kObjectStorageTimeout);
}

Task<Status> check_log_end(TimelinePtr timeline, Lsn end_lsn) {
  if (timeline->first_start_lsn == Lsn()) timeline->first_start_lsn = end_lsn;
  if (timeline->get_role() != Role::kOwner && timeline->first_start_lsn == end_lsn)
    co_await sleep_for(kFollowerDelay);
  co_await wait_for_stored_lsn(timeline, end_lsn);
  if (!timeline->is_running())
    co_return make_error(StatusCode::kUnavailable, "{} was detached", to_string(timeline->key));
  if (get_stored_lsn(*timeline) <= end_lsn) co_return OkStatus();
  co_return make_error(StatusCode::kAlreadyExists,
                       "timeline {} is stored up to {}, beyond the keepers' log at lsn={}; if their "
                       "disks were restored from a backup, run `baton tenant recover`",
                       timeline->key.timeline, get_stored_lsn(*timeline), end_lsn);
}

}  // namespace baton::pageserver
