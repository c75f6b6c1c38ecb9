#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/ids.h"
#include "consensus/quorum.h"

namespace baton::consensus {

/// Which logs are watched on which keepers, and a QuorumView of each log. Follows configuration changes.
/// Performs no I/O: the owner keeps one stream to each keeper for which find_keeper is not null.
class WatchTable {
 public:
  struct Keeper {
    std::string address;
    absl::btree_set<TimelineId> timelines;

    /// Returns the first message of a new stream.
    [[nodiscard]] proto::WatchLogsRequest make_initial_request() const;
  };

  /// Sends `request` if the keeper's stream is open, and otherwise has the stream opened. It must not
  /// modify the table.
  using Sender = std::function<void(const std::string& keeper_id, const proto::WatchLogsRequest& request)>;

  explicit WatchTable(Sender send_request) : send_request_(std::move(send_request)) {}

  /// Starts watching, or adopts `configuration` if it is newer. Returns whether an existing view changed.
  bool watch(TimelineId timeline, const proto::Configuration& configuration);
  void unwatch(TimelineId timeline);

  /// Records a notification from the stream of `keeper_id`. Returns false if it was ignored.
  bool update_state(const std::string& keeper_id, const proto::LogState& state);
  /// Forgets the states of a keeper whose stream closed. Returns the timelines whose views changed.
  std::vector<TimelineId> clear_states(const std::string& keeper_id);

  /// Returns null unless the log is watched. Valid until unwatch.
  [[nodiscard]] const QuorumView* find_view(TimelineId timeline) const;
  /// Returns null unless the keeper belongs to a watched log. Valid until the table is modified.
  [[nodiscard]] const Keeper* find_keeper(const std::string& keeper_id) const;

 private:
  struct Log {
    QuorumView view;
    /// The keepers on which the log is watched.
    absl::btree_set<std::string> keeper_ids;
  };

  void set_keepers(TimelineId timeline, Log& log, const std::vector<proto::NodeAddress>& keepers);

  Sender send_request_;
  std::map<TimelineId, Log> logs_;
  absl::btree_map<std::string, Keeper> keepers_;
};

}  // namespace baton::consensus
