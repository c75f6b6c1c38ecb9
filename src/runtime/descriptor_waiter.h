#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <memory>

#include "common/status.h"
#include "runtime/async.h"

namespace baton {

/// Ends a series of socket operations early.
class AbandonSignal {
 public:
  void abandon();
  [[nodiscard]] bool is_abandoned() const { return is_abandoned_; }

 private:
  friend class DescriptorWaiter;

  bool is_abandoned_ = false;
  std::weak_ptr<asio::posix::stream_descriptor> waiting_descriptor_;
};

/// When a socket operation fails with DeadlineExceeded: at `time`, or once `signal`, if any, is abandoned.
struct Deadline {
  TimePoint time;
  std::shared_ptr<AbandonSignal> signal;
};

/// Lets a coroutine wait for a socket that it reads and writes by itself. It does not own the socket.
class DescriptorWaiter {
 public:
  DescriptorWaiter(const Executor& executor, int descriptor)
      : descriptor_(std::make_shared<asio::posix::stream_descriptor>(executor, descriptor)) {}
  DescriptorWaiter(const DescriptorWaiter&) = delete;
  ~DescriptorWaiter() { descriptor_->release(); }

  /// Waits until the socket is writable, or else readable. It may return earlier.
  Task<Status> wait(bool is_writing, Deadline deadline);

 private:
  std::shared_ptr<asio::posix::stream_descriptor> descriptor_;
};

}  // namespace baton
