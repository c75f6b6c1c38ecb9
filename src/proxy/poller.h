#pragma once

#include <sys/epoll.h>

#include <array>

#include "common/file.h"
#include "common/units.h"

namespace baton::proxy {

/// An epoll set. The relay loops use it instead of Asio, which follows every read with one
/// that fails with EAGAIN; see journal/proxy-relay.md.
class Poller {
 public:
  /// Must outlive the `dispatch_events` call during or before which its descriptor is closed.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_events(uint32_t events) = 0;
  };

  Poller();

  /// Reports the EPOLL* `events` until the descriptor is closed.
  Status add_descriptor(int descriptor, uint32_t events, Listener& listener) {
    return control_descriptor(EPOLL_CTL_ADD, descriptor, events, &listener);
  }
  Status modify_descriptor(int descriptor, uint32_t events, Listener& listener) {
    return control_descriptor(EPOLL_CTL_MOD, descriptor, events, &listener);
  }
  void remove_descriptor(int descriptor) {
    control_descriptor(EPOLL_CTL_DEL, descriptor, 0, nullptr).IgnoreError();
  }
  /// Makes wait_for_events return. Thread-safe.
  void wake_up();

  void wait_for_events(Duration timeout);
  void dispatch_events();
  [[nodiscard]] bool has_events() const { return event_count_ > 0; }

 private:
  Status control_descriptor(int operation, int descriptor, uint32_t events, Listener* listener);

  FileDescriptor epoll_;
  FileDescriptor wake_up_event_;
  std::array<epoll_event, 256> events_{};
  int event_count_ = 0;
};

}  // namespace baton::proxy
