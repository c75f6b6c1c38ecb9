#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "proxy/relay/link_handle.h"
#include "runtime/metrics.h"

namespace baton::proxy {

class RelayLoop;

/// What all event loops share about the sessions. Thread-safe.
class SessionRegistry {
 public:
  struct Location {
    RelayLoop* loop = nullptr;
    uint64_t connection_id = 0;
  };

  /// The sum of what a tenant's sessions are charged, and the number of sessions with a charge.
  struct MemoryUsage {
    size_t charged_bytes = 0;
    size_t session_count = 0;
  };

  /// Returns a connection id that is never reused.
  uint64_t add_session() {
    ++session_count_;
    session_gauge_.Increment();
    return ++last_connection_id_;
  }
  void remove_session() {
    --session_count_;
    session_gauge_.Decrement();
  }
  [[nodiscard]] size_t get_session_count() const { return session_count_; }

  void set_location(uint64_t cancel_key, Location location) {
    const std::lock_guard lock(mutex_);
    locations_[cancel_key] = location;
  }
  void remove_location(uint64_t cancel_key) {
    const std::lock_guard lock(mutex_);
    locations_.erase(cancel_key);
  }
  [[nodiscard]] std::optional<Location> find_location(uint64_t cancel_key) const {
    const std::lock_guard lock(mutex_);
    const auto entry = locations_.find(cancel_key);
    return entry == locations_.end() ? std::nullopt : std::optional(entry->second);
  }

  /// Replaces one session's charge, and returns the new usage of the tenant that has `timeline`.
  MemoryUsage update_memory_charge(TimelineId timeline, size_t previous_bytes, size_t charged_bytes) {
    const std::lock_guard lock(mutex_);
    MemoryUsage& usage = memory_usages_[timeline];
    usage.charged_bytes = usage.charged_bytes + charged_bytes - previous_bytes;
    if (charged_bytes > 0) ++usage.session_count;
    if (previous_bytes > 0) --usage.session_count;
    if (usage.session_count > 0) return usage;
    memory_usages_.erase(timeline);
    return {};
  }

  static void count_error(std::string_view sqlstate) {
    metrics::get_counter("baton_proxy_errors_total", "Errors that the proxy itself sent to clients.",
                         {{"sqlstate", std::string(sqlstate)}})
        .Increment();
  }

 private:
  std::atomic<size_t> session_count_ = 0;
  std::atomic<uint64_t> last_connection_id_ = 0;
  prometheus::Gauge& session_gauge_ =
      metrics::get_gauge("baton_proxy_sessions", "Authenticated client connections.");
  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Location> locations_;
  std::map<TimelineId, MemoryUsage> memory_usages_;
};

}  // namespace baton::proxy
