#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <filesystem>
#include <set>

#include "common/ids.h"
#include "protocol/monitoring.pb.h"
#include "runtime/async.h"

namespace baton::node {

/// The latest tenant events that this node has recorded or copied. Adding one only changes memory; files
/// follow within a second, unsynced. It belongs to one event loop.
class EventLog {
 public:
  /// The oldest file is dropped when another one begins.
  static constexpr size_t kEventsPerFile = 512;
  static constexpr size_t kMaxFileCount = 64;
  static constexpr size_t kMaxReplyEventCount = 1000;

  /// Reads the files in `directory`, skipping damaged ones.
  EventLog(std::string node_id, std::filesystem::path directory);

  /// Returns the stored event, to which the caller may add fields before it yields.
  proto::Event& record_event(TimelineId timeline, std::string kind, std::string description, Term term = {});
  /// Stores another node's event, unless that node's latest stored event is as new.
  void copy_event(const proto::Event& event);
  /// Returns the time of the latest stored event of a node, or 0.
  [[nodiscard]] int64_t get_latest_time_us(const std::string& node_id) const;

  [[nodiscard]] proto::EventList list_events(const proto::ListEventsRequest& request) const;

  /// Writes the changed files on `blocking_executor`. After an error, the next call repeats the work.
  Task<Status> save_events(Executor blocking_executor);

 private:
  struct File {
    uint64_t number = 0;
    proto::EventList list;
  };

  proto::Event& append_event(proto::Event event);

  std::string node_id_;
  std::filesystem::path directory_;
  std::deque<File> files_;
  /// Files to write, or to remove if they are no longer in `files_`.
  std::set<uint64_t> changed_file_numbers_;
  absl::flat_hash_map<std::string, int64_t> latest_times_us_;
};

}  // namespace baton::node
