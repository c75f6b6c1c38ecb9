#pragma once

#include "pageserver/timeline/timeline.h"

/// Detects keepers that were all restored from a backup, while object storage has later commits. A primary on
/// their log would write another history at the same positions. All run on the timeline's event loop.
namespace baton::pageserver {

/// Sets Timeline::archived_lsn, as soon as object storage answers.
Task<> read_archived_lsn(TimelinePtr timeline);

/// Returns the end of the committed WAL and pages that this node has, or has found in object storage.
Lsn get_stored_lsn(const Timeline& timeline);

/// Returns whether get_stored_lsn covers what object storage had at the timeline's attachment.
bool has_read_object_storage(const Timeline& timeline);

/// Waits briefly until has_read_object_storage holds or get_stored_lsn exceeds `end_lsn`.
Task<> wait_for_stored_lsn(TimelinePtr timeline, Lsn end_lsn = Lsn(UINT64_MAX));

/// Returns AlreadyExists if this node or object storage has WAL or pages beyond `end_lsn`, the end of the
/// keepers' log. Waits only briefly for object storage, because a primary must also start during its outage.
Task<Status> check_log_end(TimelinePtr timeline, Lsn end_lsn);

}  // namespace baton::pageserver
