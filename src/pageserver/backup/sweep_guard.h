#pragma once

#include <condition_variable>
#include <mutex>
#include <set>

#include "pageserver/context.h"

namespace baton::pageserver {

/// Keeps the deletion of a purged timeline's objects apart from a restoration, which stores that timeline
/// again. A sweep adds this node to the tombstone, and then reads the timeline's state. A restoration stores
/// that state, and then reads the tombstone. So at least one of them sees the other. Thread-safe.
class SweepGuard {
 public:
  explicit SweepGuard(Context& context) : context_(context) {}

  /// Calls `delete_objects` if the timeline has objects, or returns Aborted if it is not PURGED. Afterwards
  /// the tombstone does not list this node, even if an earlier process has added it. Blocks.
  Status run_sweep(TimelineId timeline, TimelineId family, const std::function<Status()>& delete_objects);

 private:
  Status sweep_if_purged(TimelineId timeline, TimelineId family,
                         const std::function<Status()>& delete_objects);
  Status store_sweep_state(TimelineId timeline, bool is_sweeping);

  Context& context_;
  std::mutex mutex_;
  std::condition_variable sweep_finished_;
  std::set<TimelineId> swept_timelines_;
};

}  // namespace baton::pageserver
