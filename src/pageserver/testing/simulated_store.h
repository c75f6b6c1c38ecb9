#pragma once

#include "object_store/memory_store.h"
#include "pageserver/testing/scheduler.h"

namespace baton::pageserver {

/// A bucket whose requests suspend the calling fiber before and after they take effect. A failed write takes
/// effect never, before the error, or long after it. A batch of deletions is not atomic.
class SimulatedStore final : public object_store::ObjectStore {
 public:
  static constexpr int64_t kMaxLatencyUs = 10;
  static constexpr int64_t kMaxDelayUs = 3000;

  /// `handle_change` runs after each write or deletion, with its key.
  SimulatedStore(Scheduler& scheduler, std::function<void(const std::string&)> handle_change)
      : scheduler_(scheduler), handle_change_(std::move(handle_change)) {}

  Status put(const std::string& key, std::string_view content) override {
    put_indexes_.emplace(key, put_indexes_.size());
    return send_write(key, [this, key, bytes = std::string(content)] { return bucket.put(key, bytes); });
  }

  StatusOr<std::string> put_conditionally(const std::string& key, std::string_view content,
                                          const std::optional<std::string>& expected_etag) override {
    return send_write(key, [this, key, bytes = std::string(content), expected_etag] {
      if (ignores_etags && expected_etag) bucket.put(key, bytes).IgnoreError();
      return bucket.put_conditionally(key, bytes, expected_etag);
    });
  }

  StatusOr<object_store::Object> get(const std::string& key,
                                     std::optional<object_store::ByteRange> range) override {
    return send_read([&] { return bucket.get(key, range); });
  }

  StatusOr<std::vector<object_store::ObjectInfo>> list(const std::string& prefix,
                                                       const std::string& start_after,
                                                       size_t max_count) override {
    return send_read([&] { return bucket.list(prefix, start_after, max_count); });
  }

  Status remove(const std::vector<std::string>& keys) override {
    // Key order would depend on the random IDs of history objects, which the seed does not determine.
    std::vector<std::string> sorted_keys = keys;
    std::ranges::stable_sort(sorted_keys, {}, [&](const std::string& key) { return put_indexes_[key]; });
    for (const std::string& key : sorted_keys) {
      // A batch fails about as often as a single request.
      const bool can_fail = scheduler_.draw_integer(keys.size()) == 0;
      RETURN_IF_ERROR(send_write(key, [this, key] { return bucket.remove({key}); }, can_fail));
    }
    return OkStatus();
  }

  /// The content, without latency or faults.
  object_store::MemoryStore bucket;
  int64_t failure_percent = 0;
  /// The share of requests and of responses that take up to kMaxDelayUs.
  int64_t delay_percent = 0;
  bool ignores_etags = false;

 private:
  void wait_for_network() {
    scheduler_.suspend_fiber(scheduler_.draw_boolean(delay_percent) ? kMaxDelayUs : kMaxLatencyUs);
  }

  template <class Request>
  std::invoke_result_t<Request> send_request(const Request& request) {
    wait_for_network();
    auto result = request();
    wait_for_network();
    return result;
  }

  template <class Request>
  std::invoke_result_t<Request> send_read(const Request& request) {
    if (!scheduler_.draw_boolean(failure_percent)) return send_request(request);
    return absl::UnavailableError("injected read failure");
  }

  template <class Request>
  std::invoke_result_t<Request> send_write(const std::string& key, const Request& request,
                                           bool can_fail = true) {
    const auto apply_write = [this, key, request] {
      auto result = request();
      if (result.ok()) handle_change_(key);
      return result;
    };
    if (!can_fail) return apply_write();
    if (!scheduler_.draw_boolean(failure_percent)) return send_request(apply_write);
    if (scheduler_.draw_boolean(33)) {
      send_request(apply_write).IgnoreError();
    } else if (scheduler_.draw_boolean(50)) {
      scheduler_.spawn_fiber([this, apply_write] {
        scheduler_.suspend_fiber(scheduler_.draw_boolean(50) ? kMaxDelayUs : 10 * kMaxLatencyUs);
        apply_write().IgnoreError();
      });
    }
    return absl::UnavailableError("injected write failure");
  }

  Scheduler& scheduler_;
  std::map<std::string, size_t> put_indexes_;
  std::function<void(const std::string&)> handle_change_;
};

}  // namespace baton::pageserver
