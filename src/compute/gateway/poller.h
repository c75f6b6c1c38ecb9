#pragma once

#include <sys/epoll.h>

#include <array>
#include <span>

#include "common/file.h"
#include "common/units.h"

namespace baton::compute::gateway {

/// The gateway's epoll set. PostgreSQL's WaitEventSet cannot remove a socket or wait for microseconds.
class Poller {
 public:
  enum class Kind : uint32_t { kWakeup, kMailbox, kLink, kBackend };
  struct Source {
    Kind kind;
    /// A link's descriptor, or a backend's index.
    uint32_t id = 0;
  };

  void add_descriptor(int descriptor, Source source, uint32_t events = EPOLLIN) {
    change_set(EPOLL_CTL_ADD, descriptor, source, events);
  }
  void set_events(int descriptor, Source source, uint32_t events) {
    change_set(EPOLL_CTL_MOD, descriptor, source, events);
  }
  void remove_descriptor(int descriptor) { change_set(EPOLL_CTL_DEL, descriptor, {}, 0); }

  /// A signal ends the wait early.
  std::span<const epoll_event> wait_for_events(Duration timeout) {
    const timespec time = {.tv_sec = timeout / 1s, .tv_nsec = timeout % 1s / 1ns};
    const bool has_timeout = timeout < 1h;
    int count =
        epoll_pwait2(epoll_.get(), events_.data(), kMaxEventCount, has_timeout ? &time : nullptr, nullptr);
    if (count < 0 && errno != EINTR) {
      // Linux before 5.11 has only milliseconds.
      const int timeout_ms = has_timeout ? static_cast<int>(to_milliseconds(timeout + 999us)) : -1;
      count = epoll_wait(epoll_.get(), events_.data(), kMaxEventCount, timeout_ms);
    }
    return std::span(events_).first(std::max(count, 0));
  }
  static Source get_source(const epoll_event& event) {
    return std::bit_cast<Source>(uint64_t{event.data.u64});
  }

 private:
  static constexpr int kMaxEventCount = 128;

  void change_set(int operation, int descriptor, Source source, uint32_t events) {
    epoll_event event = {.events = events, .data = {.u64 = std::bit_cast<uint64_t>(source)}};
    BATON_CHECK(epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0, "errno={}", errno);
  }

  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::array<epoll_event, kMaxEventCount> events_{};
};

}  // namespace baton::compute::gateway
