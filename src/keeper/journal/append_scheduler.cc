#include "keeper/journal/append_scheduler.h"

#include <utility>

namespace baton::keeper {
namespace {

constexpr Duration kContentionDuration = 10s;
/// Twice a writer's window, so that only retransmissions are dropped.
constexpr uint64_t kMaxQueueBytes = 32 * kMiB;
constexpr uint64_t kMaxTotalQueueBytes = 512 * kMiB;

}  // namespace

bool AppendScheduler::submit(ConnectionId connection, Log& log, const proto::Append& append,
                             std::string_view wal) {
  const TimelineId previous_timeline = std::exchange(last_timeline_, log.timeline);
  if (previous_timeline != log.timeline && previous_timeline != TimelineId())
    contention_end_ = environment_.get_time() + kContentionDuration;
  if (!has_deferred_appends(log) && !should_defer(log, wal.size())) {
    handle_append_(connection, log, append, wal);
    return true;
  }
  if (total_queued_bytes_ >= kMaxTotalQueueBytes) return false;
  Queue& queue = queues_[log.timeline];
  if (queue.size_bytes >= kMaxQueueBytes) return false;
  queue.log = &log;
  queue.appends.push_back({connection, append, std::string(wal)});
  queue.size_bytes += sizeof(DeferredAppend) + wal.size();
  total_queued_bytes_ += sizeof(DeferredAppend) + wal.size();
  return true;
}

void AppendScheduler::handle_flush(const Log& log) {
  if (has_deferred_appends(log)) schedule_release();
}

void AppendScheduler::handle_new_segment() {
  if (!queues_.empty()) schedule_release();
}

void AppendScheduler::schedule_release() {
  if (std::exchange(is_release_scheduled_, true)) return;
  environment_.defer([this] {
    is_release_scheduled_ = false;
    release_appends();
  });
}

void AppendScheduler::release_appends() {
  for (auto& [timeline, queue] : queues_) {
    for (; !queue.appends.empty(); queue.appends.pop_front()) {
      const DeferredAppend& deferred = queue.appends.front();
      if (should_defer(*queue.log, deferred.wal.size())) break;
      total_queued_bytes_ -= sizeof(DeferredAppend) + deferred.wal.size();
      queue.size_bytes -= sizeof(DeferredAppend) + deferred.wal.size();
      handle_append_(deferred.connection, *queue.log, deferred.append, deferred.wal);
    }
  }
  absl::erase_if(queues_, [](const auto& entry) { return entry.second.appends.empty(); });
}

bool AppendScheduler::should_defer(const Log& log, uint64_t size_bytes) const {
  // A dropped append is resent only after a heartbeat. On a full disk no segment is being prepared.
  const Journal& journal = store_.get_journal();
  return has_used_share(log) || (!journal.has_space(size_bytes) && !journal.get_segments().is_full());
}

bool AppendScheduler::has_used_share(const Log& log) const {
  return options_.max_batch_share_bytes != 0 &&
         log.acceptor.get_end_lsn() >= log.flush_lsn + options_.max_batch_share_bytes &&
         environment_.get_time() < contention_end_;
}

}  // namespace baton::keeper
