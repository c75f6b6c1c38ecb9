#include "pageserver/timeline/read_gate.h"

#include <boost/asio/redirect_error.hpp>

namespace baton::pageserver {

std::optional<ReadSnapshot> ReadGate::try_get_snapshot(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  has_read_.store(true, std::memory_order_relaxed);
  if (!snapshot_.view || snapshot_.ingested_lsn < lsn) return std::nullopt;
  return snapshot_;
}

Task<StatusOr<ReadSnapshot>> ReadGate::wait_for_snapshot(Lsn lsn, TimePoint deadline) {
  const Executor executor = co_await asio::this_coro::executor;
  has_read_ = true;
  std::pair<Lsn, uint64_t> waiter_key(lsn, UINT64_MAX);
  while (true) {
    Waiter waiter;
    {
      const std::lock_guard lock(mutex_);
      waiters_.erase(waiter_key);
      if (snapshot_.view && snapshot_.ingested_lsn >= lsn) co_return snapshot_;
      if (!error_.ok()) co_return error_;
      if (Clock::now() >= deadline) {
        co_return make_error(StatusCode::kDeadlineExceeded,
                             "timed out waiting for lsn={} with ingested_lsn={}", lsn,
                             snapshot_.ingested_lsn);
      }
      if (waiters_.size() >= kMaxWaiterCount) {
        co_return make_error(StatusCode::kResourceExhausted, "{} reads are waiting for WAL", waiters_.size());
      }
      if (waiters_.empty()) handle_first_waiter_();
      waiter = std::make_shared<asio::steady_timer>(executor, deadline);
      waiter_key.second = next_waiter_id_++;
      waiters_.emplace(waiter_key, waiter);
    }
    // A cancellation is posted to this event loop, so it cannot precede the wait.
    boost::system::error_code cancellation;
    co_await waiter->async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
  }
}

void ReadGate::release_waiters(Lsn lsn) {
  const auto end = waiters_.upper_bound({lsn, UINT64_MAX});
  for (auto entry = waiters_.begin(); entry != end; ++entry) {
    const Executor executor = entry->second->get_executor();
    asio::post(executor, [waiter = std::move(entry->second)] { waiter->cancel(); });
  }
  waiters_.erase(waiters_.begin(), end);
}

void ReadGate::publish_view(ViewPtr view, Lsn ingested_lsn) {
  const std::lock_guard lock(mutex_);
  // The previous view is destroyed after the lock is released.
  std::swap(snapshot_.view, view);
  snapshot_.ingested_lsn = ingested_lsn;
  if (snapshot_.view) release_waiters(ingested_lsn);
}

void ReadGate::publish_lsn(Lsn ingested_lsn) {
  const std::lock_guard lock(mutex_);
  snapshot_.ingested_lsn = ingested_lsn;
  release_waiters(ingested_lsn);
}

void ReadGate::set_error(const Status& error) {
  const std::lock_guard lock(mutex_);
  error_ = error;
  if (!error.ok()) release_waiters(Lsn(UINT64_MAX));
}

Status ReadGate::get_error() const {
  const std::lock_guard lock(mutex_);
  return error_;
}

Lsn ReadGate::get_ingested_lsn() const {
  const std::lock_guard lock(mutex_);
  return snapshot_.ingested_lsn;
}

bool ReadGate::has_waiters() const {
  const std::lock_guard lock(mutex_);
  return !waiters_.empty();
}

}  // namespace baton::pageserver
