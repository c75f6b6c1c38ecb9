#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <string>
#include <string_view>

#include "keeper/store/log_store.h"

namespace baton::keeper {

/// Keeps journal batches short while several logs write: a log with `max_batch_share_bytes` of unsynced
/// WAL waits for the next batch. An append also waits for a segment that is being prepared. A deferred append
/// has had no effect, so it equals one that the network delayed, and appends of one log stay in order.
class AppendScheduler {
 public:
  using AppendHandler = std::function<void(ConnectionId, Log&, const proto::Append&, std::string_view wal)>;

  AppendScheduler(const Options& options, Environment& environment, LogStore& store,
                  AppendHandler handle_append)
      : options_(options),
        environment_(environment),
        store_(store),
        handle_append_(std::move(handle_append)) {}

  /// Runs the handler now or later. Returns false if the append was dropped because the queue is full.
  bool submit(ConnectionId connection, Log& log, const proto::Append& append, std::string_view wal);
  [[nodiscard]] bool has_deferred_appends(const Log& log) const { return queues_.contains(log.timeline); }

  /// Call it when WAL of `log` has been synced.
  void handle_flush(const Log& log);
  void handle_new_segment();
  /// Runs the deferred appends that need not wait any longer.
  void release_appends();

 private:
  struct DeferredAppend {
    ConnectionId connection;
    proto::Append append;
    std::string wal;
  };
  struct Queue {
    Log* log = nullptr;
    std::deque<DeferredAppend> appends;
    uint64_t size_bytes = 0;
  };

  [[nodiscard]] bool should_defer(const Log& log, uint64_t size_bytes) const;
  [[nodiscard]] bool has_used_share(const Log& log) const;
  void schedule_release();

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  AppendHandler handle_append_;
  absl::btree_map<TimelineId, Queue> queues_;
  uint64_t total_queued_bytes_ = 0;
  TimelineId last_timeline_;
  /// Shares apply until this time; a log that writes alone has no limit.
  TimePoint contention_end_ = TimePoint::min();
  bool is_release_scheduled_ = false;
};

}  // namespace baton::keeper
