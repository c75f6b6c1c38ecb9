#pragma once

#include <set>

#include "pageserver/context.h"

namespace baton::pageserver {

/// Deletes the objects of a timeline, and repeats that at growing intervals, because an upload or a creation
/// that began earlier can take effect afterwards. A file for each timeline continues the repetitions after a
/// restart. It lives until the process exits, and its methods run on `executor`.
class TimelineDeleter {
 public:
  TimelineDeleter(Executor executor, Context& context, std::filesystem::path directory);

  /// Returns after the first deletion. Idempotent.
  Task<Status> delete_timeline(TimelineId timeline);

 private:
  Task<> repeat_deletion(TimelineId timeline);
  /// Blocks.
  [[nodiscard]] Status delete_objects(TimelineId timeline) const;

  Executor executor_;
  Context& context_;
  /// Each file is named after a timeline, and has its family, or nothing until a manifest has named that.
  std::filesystem::path directory_;
  std::set<TimelineId> repeated_timelines_;
};

}  // namespace baton::pageserver
