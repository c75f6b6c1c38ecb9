#include "runtime/async.h"

#include <boost/asio/redirect_error.hpp>
#include <exception>

namespace baton {

void spawn(const Executor& executor, Task<> task) {
  asio::co_spawn(executor, std::move(task), [](const std::exception_ptr& exception) noexcept {
    if (exception) std::rethrow_exception(exception);
  });
}

Task<> sleep_for(Duration duration) {
  asio::steady_timer timer(co_await asio::this_coro::executor, duration);
  co_await timer.async_wait(asio::use_awaitable);
}

void AsyncCondition::notify_all() {
  for (const auto& timer : std::exchange(waiters_, {})) timer->cancel();
}

Task<bool> AsyncCondition::wait(TimePoint deadline) {
  const auto timer = std::make_shared<asio::steady_timer>(executor_, deadline);
  waiters_.push_back(timer);
  boost::system::error_code cancellation;
  co_await timer->async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
  // The only other owner is waiters_, so a notified waiter does not touch a destroyed condition.
  if (timer.use_count() == 1) co_return true;
  std::erase(waiters_, timer);
  co_return false;
}

}  // namespace baton
