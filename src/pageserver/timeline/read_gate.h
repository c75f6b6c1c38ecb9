#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "pageserver/store/view.h"
#include "runtime/async.h"

namespace baton::pageserver {

/// A view that has every version up to `ingested_lsn`.
struct ReadSnapshot {
  ViewPtr view;
  Lsn ingested_lsn;
};

/// Publishes a timeline's view to readers on any event loop, and holds those that wait for WAL without
/// occupying a thread. Thread-safe.
class ReadGate {
 public:
  static constexpr size_t kMaxWaiterCount = 16384;

  /// `handle_first_waiter` runs on the reader's thread.
  explicit ReadGate(std::function<void()> handle_first_waiter)
      : handle_first_waiter_(std::move(handle_first_waiter)) {}

  /// Returns nullopt unless `lsn` has been ingested.
  std::optional<ReadSnapshot> try_get_snapshot(Lsn lsn);
  /// Returns the error of set_error, ResourceExhausted beyond kMaxWaiterCount, or DeadlineExceeded.
  Task<StatusOr<ReadSnapshot>> wait_for_snapshot(Lsn lsn, TimePoint deadline);

  /// Both change the snapshot atomically and release the waiters that it satisfies. `ingested_lsn` may
  /// decrease. A null view makes every reader wait.
  void publish_view(ViewPtr view, Lsn ingested_lsn);
  void publish_lsn(Lsn ingested_lsn);
  /// Fails the waiting reads, and those that would wait, until it is called with OK.
  void set_error(const Status& error);
  [[nodiscard]] Status get_error() const;

  [[nodiscard]] bool has_waiters() const;
  /// Does not count as a read. Returns 0 while the shard is attaching.
  [[nodiscard]] Lsn get_ingested_lsn() const;
  /// Returns whether a reader has come since the previous call.
  bool take_read_flag() { return has_read_.exchange(false); }

 private:
  using Waiter = std::shared_ptr<asio::steady_timer>;

  void release_waiters(Lsn lsn);

  std::function<void()> handle_first_waiter_;
  std::atomic<bool> has_read_ = false;
  mutable std::mutex mutex_;
  ReadSnapshot snapshot_;
  Status error_;
  /// By the awaited LSN and a unique number.
  absl::btree_map<std::pair<Lsn, uint64_t>, Waiter> waiters_;
  uint64_t next_waiter_id_ = 0;
};

}  // namespace baton::pageserver
