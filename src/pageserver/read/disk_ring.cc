#include "pageserver/read/disk_ring.h"

#include <liburing.h>
#include <spdlog/spdlog.h>

#include <boost/asio/posix/stream_descriptor.hpp>

#include <functional>

#include "common/status.h"

namespace baton::pageserver {
namespace {

/// Per event loop. Further reads queue in a FairPool, so a timeline that floods the ring starves no other.
constexpr unsigned kMaxRunningReadCount = 256;

/// One per event loop.
class DiskRing final : public asio::execution_context::service {
 public:
  static inline asio::execution_context::id id;

  explicit DiskRing(asio::execution_context& context) : service(context) {
    if (const int result = io_uring_queue_init(kMaxRunningReadCount, &ring_, 0); result < 0) {
      spdlog::warn("{}", make_errno_error(-result, "disk reads use threads, because io_uring_setup failed"));
    } else {
      free_count_ = kMaxRunningReadCount;
    }
  }

  Task<bool> read_all(Executor executor, std::span<const DiskRead> reads) {
    if (!descriptor_ && free_count_ > 0) descriptor_.emplace(executor, ring_.ring_fd);
    if (reads.size() > free_count_) co_return false;
    free_count_ -= reads.size();
    Batch batch{reads.size()};
    for (const DiskRead& read : reads) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      io_uring_prep_read(entry, read.descriptor, read.output.data(), read.output.size(), read.offset);
      io_uring_sqe_set_data(entry, &batch);
    }
    while (io_uring_sq_ready(&ring_) > 0) {
      const int result = io_uring_submit(&ring_);
      BATON_CHECK(result >= 0 || result == -EINTR || result == -EAGAIN || result == -ENOMEM,
                  "io_uring_submit returned {}", result);
    }
    handle_completions();
    if (batch.running_count == 0) co_return true;
    const auto store_handler = [&](auto handler) {
      batch.resume = [shared_handler = std::make_shared<decltype(handler)>(std::move(handler))] {
        std::move (*shared_handler)();
      };
    };
    co_await asio::async_initiate<const asio::use_awaitable_t<>, void()>(store_handler, asio::use_awaitable);
    co_return true;
  }

 private:
  struct Batch {
    size_t running_count = 0;
    /// Set once the coroutine is suspended.
    std::function<void()> resume;
  };

  void shutdown() override {
    if (!descriptor_) return;
    descriptor_->release();
    descriptor_.reset();
    io_uring_queue_exit(&ring_);
  }

  void handle_completions() {
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0; ++free_count_) {
      Batch& batch = *static_cast<Batch*>(io_uring_cqe_get_data(entry));
      io_uring_cqe_seen(&ring_, entry);
      if (--batch.running_count == 0 && batch.resume)
        asio::post(descriptor_->get_executor(), std::move(batch.resume));
    }
    if (free_count_ == kMaxRunningReadCount || std::exchange(is_waiting_, true)) return;
    descriptor_->async_wait(asio::posix::descriptor_base::wait_read,
                            [this](const boost::system::error_code&) {
                              is_waiting_ = false;
                              handle_completions();
                            });
  }

  io_uring ring_{};
  std::optional<asio::posix::stream_descriptor> descriptor_;
  size_t free_count_ = 0;
  bool is_waiting_ = false;
};

}  // namespace

Task<bool> read_from_disk(std::span<const DiskRead> reads) {
  const Executor executor = co_await asio::this_coro::executor;
  auto& ring = asio::use_service<DiskRing>(asio::query(executor, asio::execution::context));
  co_return co_await ring.read_all(executor, reads);
}

}  // namespace baton::pageserver
