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
  struct Handlers {
    /// The view of `timeline` changed. Runs in stream order with handle_pong, never inside a call to the
    /// watcher, and may call the watcher. Either handler may be empty.
    std::function<void(TimelineId timeline)> handle_change;
    /// `keeper_id` answered ping `ping_id`, which reaffirms its current state in every view.
    std::function<void(const std::string& keeper_id, uint64_t ping_id)> handle_pong;
  };

  LogWatcher(Executor executor, rpc::Credential credential, Handlers handlers);
  ~LogWatcher();

  /// Starts watching, or updates the configuration if it is newer.
  void watch(TimelineId timeline, const proto::Configuration& configuration);
  void unwatch(TimelineId timeline);

  /// Returns null unless the log is watched. Valid until unwatch.
  [[nodiscard]] const consensus::QuorumView* find_view(TimelineId timeline) const;

  /// Queues a ping if the keeper's stream is open. `ping_id` is never 0, which the watcher itself uses.
  void send_ping(const std::string& keeper_id, uint64_t ping_id);

 private:
  struct Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace baton::log_client
