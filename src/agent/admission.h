#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "common/status.h"
#include "runtime/async.h"

namespace baton::agent {

struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;
};

/// Parses "FIRST-LAST".
StatusOr<PortRange> parse_port_range(std::string_view text);

/// Returns the machine's memory, or the limit of this process's control group if that is lower.
uint64_t get_memory_size_bytes();

/// Hands out this machine's ports and buffer memory to computes.
class ResourcePool {
 public:
  /// Returns its resources to the pool when it is destroyed.
  struct Reservation {
    uint16_t port = 0;
    uint64_t shared_buffers_bytes = 0;
    /// Whether the memory budget covered this reservation and all earlier ones.
    bool is_within_budget = false;
  };

  ResourcePool(std::string listen_host, PortRange ports, uint64_t memory_budget_bytes,
               size_t max_compute_count);

  /// ResourceExhausted, naming the limit, if this machine cannot take another compute. A compute that
  /// replaces one with `replaced_bytes` of buffers may exceed max_compute_count and reuses that memory.
  StatusOr<std::shared_ptr<const Reservation>> reserve(std::optional<uint64_t> shared_buffers_bytes,
                                                       std::optional<uint64_t> replaced_bytes = std::nullopt);

  [[nodiscard]] Status check_capacity() const;

 private:
  StatusOr<uint16_t> allocate_port();

  std::string listen_host_;
  PortRange ports_;
  uint16_t next_port_;
  absl::flat_hash_set<uint16_t> used_ports_;
  uint64_t memory_budget_bytes_;
  uint64_t reserved_bytes_ = 0;
  size_t max_compute_count_;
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
