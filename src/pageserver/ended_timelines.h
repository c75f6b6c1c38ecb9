#pragma once

#include <map>

#include "catalog/timeline_records.h"
#include "node/node.h"

namespace baton::pageserver {

/// Follows the states of the timelines of which this node has a copy, and which its catalog cache does not
/// list. Controllers announce each change, so polling backs off. It belongs to the node's main event loop,
/// and lives until the process exits.
class EndedTimelines {
 public:
  /// `handle_record` runs after each successful read.
  EndedTimelines(node::Node& node, std::function<void(TimelineId)> handle_record);

  /// Starts following `timeline`, and returns its latest record, which is UNKNOWN before the first read.
  catalog::TimelineRecord follow_timeline(TimelineId timeline);
  void forget_timeline(TimelineId timeline) { entries_.erase(timeline); }
  /// Reads the record at once, if the timeline is followed.
  void request_read(TimelineId timeline);

 private:
  struct Entry {
    catalog::TimelineRecord record;
    TimePoint read_time;
    Duration poll_interval{};
  };

  Task<> poll_records();
  Task<> read_record(TimelineId timeline);

  node::Node& node_;
  std::function<void(TimelineId)> handle_record_;
  std::map<TimelineId, Entry> entries_;
  bool has_request_ = false;
  AsyncCondition requested_{node_.executor};
};

}  // namespace baton::pageserver
