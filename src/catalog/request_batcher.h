#pragma once

#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/units.h"

namespace baton::catalog {

/// Combines the requests that threads submit while an earlier batch is in flight. A request that meets no
/// other is sent at once, by its own thread.
///
/// Invariants: each request is sent once, after its submission, and a batch has each key at most once.
template <class Request, class Reply>
class RequestBatcher {
 public:
  /// Returns one reply per request, in the same order.
  using Sender = std::function<std::vector<Reply>(const std::vector<Request>&)>;

  /// etcd accepts 128 operations and 1.5 MiB per request.
  static constexpr size_t kMaxRequestCount = 64;
  static constexpr size_t kMaxBatchBytes = 512 * kKiB;
  /// A stalled batch delays the next one by at most this long.
  static constexpr Duration kMaxDelay = 50ms;

  explicit RequestBatcher(Sender send) : send_(std::move(send)) {}

  Reply submit_request(const std::string& key, size_t size_bytes, Request request) {
    std::unique_lock lock(mutex_);
    const bool is_first = !open_batch_ || open_batch_->requests.size() == kMaxRequestCount ||
                          open_batch_->size_bytes + size_bytes > kMaxBatchBytes ||
                          open_batch_->keys.contains(key);
    if (is_first) open_batch_ = std::make_shared<Batch>();
    const std::shared_ptr<Batch> batch = open_batch_;
    const size_t index = batch->requests.size();
    batch->requests.push_back(std::move(request));
    batch->keys.insert(key);
    batch->size_bytes += size_bytes;
    if (is_first) send_batch(batch, lock);
    batch->finished.wait(lock, [&] { return !batch->replies.empty(); });
    return std::move(batch->replies[index]);
  }

 private:
  struct Batch {
    std::vector<Request> requests;
    absl::flat_hash_set<std::string> keys;
    size_t size_bytes = 0;
    std::vector<Reply> replies;
    std::condition_variable finished;
  };

  void send_batch(const std::shared_ptr<Batch>& batch, std::unique_lock<std::mutex>& lock) {
    idle_.wait_for(lock, kMaxDelay, [this] { return in_flight_count_ == 0; });
    if (open_batch_ == batch) open_batch_.reset();
    ++in_flight_count_;
    lock.unlock();
    std::vector<Reply> replies = send_(batch->requests);
    BATON_CHECK(replies.size() == batch->requests.size());
    lock.lock();
    batch->replies = std::move(replies);
    batch->finished.notify_all();
    --in_flight_count_;
    idle_.notify_all();
  }

  const Sender send_;
  std::mutex mutex_;
  std::condition_variable idle_;
  /// The batch that further requests may join.
  std::shared_ptr<Batch> open_batch_;
  size_t in_flight_count_ = 0;
};

}  // namespace baton::catalog
