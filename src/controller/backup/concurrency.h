#pragma once

#include "common/status.h"
#include "runtime/async.h"

namespace baton::controller {

/// A page server's request of backup.proto ends well before this.
inline constexpr Duration kCopyRequestTimeout = 3min;

inline Executor get_bucket_executor() {
  static asio::thread_pool pool(8);
  return pool.get_executor();
}

/// Runs a blocking call of a bucket, which must not occupy the threads of other operations.
template <class Function>
auto call_bucket(Function function) {
  return run_blocking(get_bucket_executor(), std::move(function));
}

/// Returns the results of `action` for each index below `count`, with up to `width` calls in progress.
inline Task<std::vector<Status>> run_for_each(size_t count, size_t width,
                                              std::function<Task<Status>(size_t)> action) {
  std::vector<Status> results(count);
  size_t next_index = 0;
  const auto run_worker = [&]() -> Task<Status> {
    while (next_index < count) {
      const size_t index = next_index++;
      results[index] = co_await action(index);
    }
    co_return OkStatus();
  };
  std::vector<Task<Status>> workers;
  while (workers.size() < std::min(count, width)) workers.push_back(run_worker());
  co_await await_all(std::move(workers));
  co_return results;
}

}  // namespace baton::controller
