#include "pageserver/ended_timelines.h"

#include <spdlog/spdlog.h>

namespace baton::pageserver {
namespace {

constexpr Duration kMinPollInterval = 1s;
constexpr Duration kMaxPollInterval = 10min;

}  // namespace

EndedTimelines::EndedTimelines(node::Node& node, std::function<void(TimelineId)> handle_record)
    : node_(node), handle_record_(std::move(handle_record)) {
  spawn(node.executor, poll_records());
}

catalog::TimelineRecord EndedTimelines::follow_timeline(TimelineId timeline) {
  const auto [entry, is_new] = entries_.try_emplace(timeline);
  if (is_new) request_read(timeline);
  return entry->second.record;
}

void EndedTimelines::request_read(TimelineId timeline) {
  const auto entry = entries_.find(timeline);
  if (entry == entries_.end()) return;
  entry->second.read_time = {};
  entry->second.poll_interval = {};
  has_request_ = true;
  requested_.notify_all();
}

Task<> EndedTimelines::poll_records() {
  while (true) {
    co_await requested_.wait_until([this] { return has_request_; }, Clock::now() + kMinPollInterval);
    has_request_ = false;
    if (!node_.catalog->is_current()) continue;
    std::vector<TimelineId> due_timelines;
    const TimePoint now = Clock::now();
    for (const auto& [timeline, entry] : entries_) {
      if (entry.read_time <= now) due_timelines.push_back(timeline);
    }
    for (const TimelineId timeline : due_timelines) co_await read_record(timeline);
  }
}

Task<> EndedTimelines::read_record(TimelineId timeline) {
  auto entry = entries_.find(timeline);
  if (entry == entries_.end()) co_return;
  const Duration interval = std::clamp(2 * entry->second.poll_interval, kMinPollInterval, kMaxPollInterval);
  entry->second.poll_interval = interval;
  entry->second.read_time = Clock::now() + interval;
  const StatusOr<catalog::TimelineRecord> record = co_await run_blocking(node_.blocking_executor, [&] {
    return catalog::read_timeline_record(*node_.catalog, *node_.etcd, timeline);
  });
  entry = entries_.find(timeline);
  if (entry == entries_.end()) co_return;
  if (!record.ok()) {
    entry->second.read_time = Clock::now() + kMinPollInterval;
    co_return;
  }
  if (record->state == proto::TIMELINE_UNKNOWN && interval == kMinPollInterval)
    spdlog::warn("keeping the files of timeline {}, which has no record in the catalog", timeline);
  // Only the purge remains, and thousands of timelines can await it. request_read may have reset read_time.
  if (record->state == proto::TIMELINE_ARCHIVED && entry->second.read_time != TimePoint())
    entry->second.read_time = Clock::now() + kMaxPollInterval;
  entry->second.record = *record;
  handle_record_(timeline);
}

}  // namespace baton::pageserver
