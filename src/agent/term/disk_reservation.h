#pragma once

#include "agent/context.h"

namespace baton::agent {

/// The disk space that a successor offers for its predecessor's unlogged relations. Concurrent swaps to this
/// agent get disjoint offers. Keep it until the postmaster has listed the relations
/// (wal/startup/saved_forks.h). It belongs to the main event loop.
class DiskReservation {
 public:
  explicit DiskReservation(const Context& context) : context_(context) {}
  DiskReservation(const DiskReservation&) = delete;
  ~DiskReservation();

  /// Reserves up to `required_bytes` in total, which only the predecessor knows. Without it, the first call
  /// reserves a small part of the uncommitted space, and each further one doubles it. Returns false if no
  /// space is left.
  Task<bool> increase_size(std::optional<uint64_t> required_bytes = std::nullopt);
  /// Whether the last increase was limited by the free space.
  [[nodiscard]] bool is_exhausted() const { return is_exhausted_; }
  [[nodiscard]] uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  const Context& context_;
  uint64_t size_bytes_ = 0;
  bool is_exhausted_ = false;
};

}  // namespace baton::agent
