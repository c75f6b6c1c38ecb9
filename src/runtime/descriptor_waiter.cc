#include "runtime/descriptor_waiter.h"

#include <boost/asio/as_tuple.hpp>

namespace baton {
namespace {

using Descriptor = asio::posix::stream_descriptor;

void cancel_wait(const std::shared_ptr<Descriptor>& descriptor) {
  if (descriptor != nullptr && descriptor->is_open()) descriptor->cancel();
}

}  // namespace

void AbandonSignal::abandon() {
  is_abandoned_ = true;
  cancel_wait(waiting_descriptor_.lock());
}

Task<Status> DescriptorWaiter::wait(bool is_writing, Deadline deadline) {
  if (Clock::now() >= deadline.time || (deadline.signal != nullptr && deadline.signal->is_abandoned()))
    co_return absl::DeadlineExceededError("the peer did not respond in time");
  if (deadline.signal != nullptr) deadline.signal->waiting_descriptor_ = descriptor_;
  asio::steady_timer timer(descriptor_->get_executor(), deadline.time);
  timer.async_wait([descriptor = descriptor_](boost::system::error_code error) {
    if (!error) cancel_wait(descriptor);
  });
  co_await descriptor_->async_wait(is_writing ? Descriptor::wait_write : Descriptor::wait_read,
                                   asio::as_tuple(asio::use_awaitable));
  co_return OkStatus();
}

}  // namespace baton
