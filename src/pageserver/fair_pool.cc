#include "pageserver/fair_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

namespace baton::pageserver {

Task<> FairPool::run_job(TimelineId timeline, std::function<void()> job) {
  const Executor executor = co_await asio::this_coro::executor;
  const auto start_job = [&](auto handler) {
    auto shared_handler = std::make_shared<decltype(handler)>(std::move(handler));
    submit_job(timeline, [&job, executor, shared_handler] {
      job();
      asio::post(executor, std::move(*shared_handler));
    });
  };
  co_await asio::async_initiate<const asio::use_awaitable_t<>, void()>(start_job, asio::use_awaitable);
}

void FairPool::submit_job(TimelineId timeline, std::function<void()> job) {
  {
    const std::lock_guard lock(mutex_);
    auto& queue = queues_[timeline];
    if (queue.empty()) rotation_.push_back(timeline);
    queue.push_back(std::move(job));
    if (++job_count_ > thread_count_ && thread_count_ < max_thread_count_) {
      ++thread_count_;
      added_threads_.emplace_back([this] { threads_.attach(); });
    }
  }
  asio::post(threads_, [this] { run_next_job(); });
}

void FairPool::run_next_job() {
  thread_local bool is_thread_configured = false;
  if (!std::exchange(is_thread_configured, true)) {
    pthread_setname_np(pthread_self(), thread_name_);
    if (niceness_ != 0) setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, 0) + niceness_);
  }
  std::unique_lock lock(mutex_);
  const TimelineId timeline = rotation_.front();
  rotation_.pop_front();
  auto& queue = queues_[timeline];
  const std::function<void()> job = std::move(queue.front());
  queue.pop_front();
  if (queue.empty()) {
    queues_.erase(timeline);
  } else {
    rotation_.push_back(timeline);
  }
  lock.unlock();
  job();
  lock.lock();
  --job_count_;
}

}  // namespace baton::pageserver
