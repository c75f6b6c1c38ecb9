#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/awaitable.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/this_coro.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "common/units.h"

namespace baton {

namespace asio = boost::asio;
using Executor = asio::any_io_executor;

/// A lazily started coroutine. Take parameters by value: a reference can dangle at the first co_await.
template <class Result = void>
using Task = asio::awaitable<Result>;

/// Runs `task` concurrently with the caller. An escaping exception aborts the process.
void spawn(const Executor& executor, Task<> task);

Task<> sleep_for(Duration duration);

/// Runs the blocking `function` on `executor`, usually a thread pool's, and resumes on the caller's.
template <class Function, class Result = std::invoke_result_t<Function>>
Task<Result> run_blocking(Executor executor, Function function) {
  auto invoke = [&function]() -> Task<Result> { co_return function(); };
  co_return co_await asio::co_spawn(executor, invoke, asio::use_awaitable);
}

/// Runs `task` on another event loop and resumes on the caller's.
template <class Result>
Task<Result> run_on(Executor executor, Task<Result> task) {
  return asio::co_spawn(executor, std::move(task), asio::use_awaitable);
}

/// A condition variable for the coroutines of one event loop. Not thread-safe.
class AsyncCondition {
 public:
  explicit AsyncCondition(Executor executor) : executor_(std::move(executor)) {}

  void notify_all();

  /// Returns true after notify_all, or false at `deadline`.
  Task<bool> wait(TimePoint deadline = TimePoint::max());

  /// Returns whether `predicate` became true before `deadline`.
  template <class Predicate>
  Task<bool> wait_until(Predicate predicate, TimePoint deadline = TimePoint::max()) {
    while (!predicate()) {
      if (!co_await wait(deadline)) co_return predicate();
    }
    co_return true;
  }

 private:
  Executor executor_;
  std::vector<std::shared_ptr<asio::steady_timer>> waiters_;
};

/// Runs `tasks` concurrently on the caller's event loop and returns their results in the same order.
template <class Result>
Task<std::vector<Result>> await_all(std::vector<Task<Result>> tasks) {
  const Executor executor = co_await asio::this_coro::executor;
  AsyncCondition finished(executor);
  std::vector<std::optional<Result>> slots(tasks.size());
  size_t running_count = tasks.size();
  auto run_task = [&](size_t index) -> Task<> {
    slots[index].emplace(co_await std::move(tasks[index]));
    if (--running_count == 0) finished.notify_all();
  };
  for (size_t index = 0; index < tasks.size(); ++index) spawn(executor, run_task(index));
  co_await finished.wait_until([&] { return running_count == 0; });
  std::vector<Result> results;
  results.reserve(slots.size());
  for (auto& slot : slots) results.push_back(*std::move(slot));
  co_return results;
}

/// Runs `context` on the calling thread until `task` has finished. For commands and tests.
template <class Result>
Result run_until_complete(asio::io_context& context, Task<Result> task) {
  std::optional<Result> result;
  auto run_task = [&]() -> Task<> { result.emplace(co_await std::move(task)); };
  spawn(context.get_executor(), run_task());
  context.restart();
  while (!result) context.run_one();
  return *std::move(result);
}

}  // namespace baton
