#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <string>

#include "common/ids.h"
#include "runtime/metrics.h"

namespace baton::proxy {

struct ComputeLocation {
  std::string address;
  TimelineId timeline;
};

/// What all event loops share about the relayed sessions. Thread-safe.
class SessionRegistry {
 public:
  void add_session() {
    ++session_count_;
    session_gauge_.Increment();
  }
  void remove_session() {
    --session_count_;
    session_gauge_.Decrement();
  }
  [[nodiscard]] size_t get_session_count() const { return session_count_; }

  void add_cancel_key(uint64_t cancel_key, ComputeLocation compute) {
    const std::lock_guard lock(mutex_);
    computes_[cancel_key] = std::move(compute);
  }
  void remove_cancel_key(uint64_t cancel_key) {
    const std::lock_guard lock(mutex_);
    computes_.erase(cancel_key);
  }
  [[nodiscard]] std::optional<ComputeLocation> find_compute(uint64_t cancel_key) const {
    const std::lock_guard lock(mutex_);
    const auto entry = computes_.find(cancel_key);
    return entry == computes_.end() ? std::nullopt : std::optional(entry->second);
  }

 private:
  std::atomic<size_t> session_count_ = 0;
  prometheus::Gauge& session_gauge_ =
      metrics::get_gauge("baton_proxy_sessions", "Connections relayed to computes.");
  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, ComputeLocation> computes_;
};

}  // namespace baton::proxy
