#pragma once

#include "pageserver/timeline/timeline.h"

/// Detects keepers that were all restored from a backup, while object storage has later commits. A primary on
/// their log would write another history at the same positions. Both run on the timeline's event loop.
namespace baton::pageserver {

/// Sets Timeline::archived_lsn, as soon as object storage answers.
Task<> read_archived_lsn(TimelinePtr timeline);

/// Returns AlreadyExists if this node or object storage has WAL or pages beyond `end_lsn`, the end of the
/// keepers' log. Waits only briefly for object storage, because a primary must also start during its outage.
Task<Status> check_log_end(TimelinePtr timeline, Lsn end_lsn);

}  // namespace baton::pageserver
