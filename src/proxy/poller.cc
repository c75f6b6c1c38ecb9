#include "proxy/poller.h"

#include <absl/time/time.h>
#include <sys/eventfd.h>

namespace baton::proxy {

Poller::Poller()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), wake_up_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  // Every write to an eventfd is an edge, so its counter is never read.
  const Status status = control_descriptor(EPOLL_CTL_ADD, wake_up_event_.get(), EPOLLIN | EPOLLET, nullptr);
  BATON_CHECK(status.ok(), "{}", status);
}

Status Poller::control_descriptor(int operation, int descriptor, uint32_t events, Listener* listener) {
  epoll_event event{.events = events, .data = {.ptr = listener}};
  if (epoll_ctl(epoll_.get(), operation, descriptor, &event) != 0)
    return make_errno_error(errno, "epoll_ctl");
  return OkStatus();
}

void Poller::wake_up() { eventfd_write(wake_up_event_.get(), 1); }

void Poller::wait_for_events(Duration timeout) {
  const timespec duration = absl::ToTimespec(absl::FromChrono(std::max(timeout, Duration::zero())));
  event_count_ = epoll_pwait2(epoll_.get(), events_.data(), events_.size(), &duration, nullptr);
  BATON_CHECK(event_count_ >= 0 || errno == EINTR, "epoll_pwait2 failed with errno={}", errno);
}

void Poller::dispatch_events() {
  for (int index = 0; index < event_count_; ++index) {
    auto* listener = static_cast<Listener*>(events_[index].data.ptr);
    if (listener != nullptr) listener->handle_events(events_[index].events);
  }
}

}  // namespace baton::proxy
