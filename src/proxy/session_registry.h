#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <optional>
#include <string>

#include "runtime/metrics.h"

namespace baton::proxy {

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

  void add_cancel_key(uint64_t cancel_key, const std::string& compute_address) {
    const absl::MutexLock lock(&mutex_);
    compute_addresses_[cancel_key] = compute_address;
  }
  void remove_cancel_key(uint64_t cancel_key) {
    const absl::MutexLock lock(&mutex_);
    compute_addresses_.erase(cancel_key);
  }
  [[nodiscard]] std::optional<std::string> find_compute_address(uint64_t cancel_key) const {
    const absl::MutexLock lock(&mutex_);
    const auto entry = compute_addresses_.find(cancel_key);
    return entry == compute_addresses_.end() ? std::nullopt : std::optional(entry->second);
  }

 private:
  std::atomic<size_t> session_count_ = 0;
  prometheus::Gauge& session_gauge_ =
      metrics::get_gauge("baton_proxy_sessions", "Connections relayed to computes.");
  mutable absl::Mutex mutex_;
  absl::flat_hash_map<uint64_t, std::string> compute_addresses_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace baton::proxy
