#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "common/status.h"
#include "runtime/async.h"

namespace baton::agent {

struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;
};

/// Parses "FIRST-LAST".
StatusOr<PortRange> parse_port_range(std::string_view text);

/// Hands out this machine's ports and buffer memory to computes.
class ResourcePool {
 public:
  /// Returns its resources to the pool when it is destroyed.
  struct Reservation {
    uint16_t port = 0;
    /// Only resize_reservation changes it.
    mutable uint64_t shared_buffers_bytes = 0;
    /// Whether both the memory budget and the available memory covered this reservation.
    bool is_within_budget = false;
  };

  ResourcePool(std::string listen_host, PortRange ports, uint64_t memory_budget_bytes,
               size_t max_compute_count, uint64_t min_free_memory_bytes = 0);

  /// ResourceExhausted, naming the limit, if this machine cannot take another compute. A compute that
  /// replaces one with `replaced_bytes` of buffers may exceed max_compute_count and reuses that memory.
  StatusOr<std::shared_ptr<const Reservation>> reserve(std::optional<uint64_t> shared_buffers_bytes,
                                                       std::optional<uint64_t> replaced_bytes = std::nullopt);

  void resize_reservation(const Reservation& reservation, uint64_t shared_buffers_bytes) {
    reserved_bytes_ +=
        shared_buffers_bytes - std::exchange(reservation.shared_buffers_bytes, shared_buffers_bytes);
  }

  [[nodiscard]] Status check_capacity() const;
  /// Whether the reservations exceed the memory budget.
  [[nodiscard]] bool is_overcommitted() const { return reserved_bytes_ > memory_budget_bytes_; }
  /// Returns whether less than `min_free_memory_bytes` is available, and remembers that.
  bool detect_memory_shortage();
  /// Whether there was a shortage in the last 10 minutes, so that whatever was freed must not return yet.
  [[nodiscard]] bool had_memory_shortage() const { return Clock::now() < shortage_end_time_; }
  /// As in proto::FreeMemory; 0 if had_memory_shortage.
  [[nodiscard]] uint64_t measure_free_memory_bytes() const;

 private:
  StatusOr<uint16_t> allocate_port();
  /// Returns the available memory beyond `min_free_memory_bytes_`.
  [[nodiscard]] uint64_t measure_surplus_bytes() const;

  std::string listen_host_;
  PortRange ports_;
  uint16_t next_port_;
  absl::flat_hash_set<uint16_t> used_ports_;
  uint64_t memory_budget_bytes_;
  uint64_t reserved_bytes_ = 0;
  size_t max_compute_count_;
  uint64_t min_free_memory_bytes_;
  TimePoint shortage_end_time_;
};

/// Limits how many computes start at once, and starts the highest priority first.
class StartQueue {
 public:
  /// Frees its slot when it is destroyed.
  using Permit = std::shared_ptr<void>;

  /// A permit stops counting after `max_hold_time`, so that a start that waits for another node does not
  /// hold up the rest.
  StartQueue(Executor executor, size_t slot_count, Duration max_hold_time)
      : executor_(std::move(executor)), free_slot_count_(slot_count), max_hold_time_(max_hold_time) {}

  /// Equal priorities are served in order of arrival.
  Task<Permit> acquire(double priority);

 private:
  void release_slot();

  Executor executor_;
  size_t free_slot_count_;
  Duration max_hold_time_;
  std::multimap<double, AsyncCondition*, std::greater<>> waiters_;
};

}  // namespace baton::agent
