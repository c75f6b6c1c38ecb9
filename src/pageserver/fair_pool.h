#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "common/ids.h"
#include "runtime/async.h"

namespace baton::pageserver {

/// Threads for blocking work that take jobs from the timelines in rotation, so that a timeline with
/// many queued jobs delays another by at most one job per thread. Callers bound the queues.
/// Thread-safe.
class FairPool {
 public:
  /// `niceness` lowers the threads' scheduling priority. While all threads are busy, `run` adds one, up to
  /// `max_thread_count`.
  FairPool(const char* thread_name, size_t thread_count, int niceness = 0, size_t max_thread_count = 0)
      : thread_name_(thread_name),
        niceness_(niceness),
        thread_count_(thread_count),
        max_thread_count_(max_thread_count),
        threads_(thread_count) {}
  FairPool(const FairPool&) = delete;
  ~FairPool() { threads_.stop(); }

  /// Runs `function` on a thread of the pool and resumes on the caller's event loop.
  template <class Function, class Result = std::invoke_result_t<Function>>
  Task<Result> run(TimelineId timeline, Function function) {
    std::optional<Result> result;
    co_await run_job(timeline, [&] { result.emplace(function()); });
    co_return *std::move(result);
  }

  [[nodiscard]] Executor get_executor() { return threads_.get_executor(); }

 private:
  Task<> run_job(TimelineId timeline, std::function<void()> job);
  void submit_job(TimelineId timeline, std::function<void()> job);
  void run_next_job();

  const char* thread_name_;
  int niceness_;
  std::mutex mutex_;
  absl::flat_hash_map<TimelineId, std::deque<std::function<void()>>> queues_;
  /// The keys of `queues_`, next to run first.
  std::deque<TimelineId> rotation_;
  /// Queued and running.
  size_t job_count_ = 0;
  size_t thread_count_;
  size_t max_thread_count_;
  asio::thread_pool threads_;
  std::vector<std::jthread> added_threads_;
};

}  // namespace baton::pageserver
