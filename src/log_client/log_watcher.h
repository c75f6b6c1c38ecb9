#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/ids.h"
#include "consensus/quorum.h"
#include "rpc/connection.h"

namespace baton::log_client {

/// Keeps one watch stream to each keeper of the watched logs and a QuorumView of each log. It
/// reconnects, follows configuration changes, and clears a keeper's states when its stream closes or
/// stops answering. It belongs to one event loop and lives until the process exits.
class LogWatcher {
 public:
  /// The view of `timeline` changed. It never runs inside a call to the watcher, and may call the watcher.
  using ChangeHandler = std::function<void(TimelineId timeline)>;

  LogWatcher(Executor executor, rpc::Credential credential, ChangeHandler handle_change);
  ~LogWatcher();

  /// Starts watching, or updates the configuration if it is newer.
  void watch(TimelineId timeline, const proto::Configuration& configuration);
  void unwatch(TimelineId timeline);

  /// Returns null unless the log is watched. Valid until unwatch.
  [[nodiscard]] const consensus::QuorumView* find_view(TimelineId timeline) const;

  /// Returns when the last ping that the keeper has answered was sent. Its states can lack later changes.
  [[nodiscard]] TimePoint get_confirmation_time(const std::string& keeper_id) const;

 private:
  struct Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace baton::log_client
