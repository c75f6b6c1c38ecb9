#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <string_view>

#include "common/ids.h"

namespace baton::compute {

/// The most recent `capacity_bytes` of WAL. Memory is touched only as it fills.
class WalRing {
 public:
  WalRing(Lsn start_lsn, size_t capacity_bytes)
      : bytes_(std::make_unique_for_overwrite<char[]>(capacity_bytes)),
        capacity_bytes_(capacity_bytes),
        origin_lsn_(start_lsn),
        end_lsn_(start_lsn) {}

  [[nodiscard]] size_t get_capacity_bytes() const { return capacity_bytes_; }
  [[nodiscard]] Lsn get_end_lsn() const { return end_lsn_; }
  [[nodiscard]] Lsn get_start_lsn() const {
    return Lsn(end_lsn_.value - std::min(end_lsn_ - origin_lsn_, capacity_bytes_));
  }

  /// Discards the content. Later appends reuse the memory that has already been touched.
  void clear() { origin_lsn_ = end_lsn_; }

  /// Overwrites the oldest bytes when the ring is full.
  void append(std::string_view wal) {
    while (!wal.empty()) {
      const size_t offset = get_offset(end_lsn_);
      const size_t size_bytes = wal.copy(&bytes_[offset], capacity_bytes_ - offset);
      wal.remove_prefix(size_bytes);
      end_lsn_ = end_lsn_ + size_bytes;
    }
  }

  /// Returns [start_lsn, end_lsn) in two pieces. An empty range may lie outside the ring.
  [[nodiscard]] std::array<std::string_view, 2> read(Lsn start_lsn, Lsn end_lsn) const {
    if (start_lsn == end_lsn) return {};
    BATON_CHECK(start_lsn >= get_start_lsn() && end_lsn <= end_lsn_, "range={}..{} ring={}..{}", start_lsn,
                end_lsn, get_start_lsn(), end_lsn_);
    const size_t offset = get_offset(start_lsn);
    const size_t first_size_bytes = std::min(end_lsn - start_lsn, capacity_bytes_ - offset);
    return {{{&bytes_[offset], first_size_bytes}, {bytes_.get(), end_lsn - start_lsn - first_size_bytes}}};
  }

 private:
  [[nodiscard]] size_t get_offset(Lsn lsn) const { return (lsn - origin_lsn_) % capacity_bytes_; }

  std::unique_ptr<char[]> bytes_;
  size_t capacity_bytes_;
  Lsn origin_lsn_;
  Lsn end_lsn_;
};

}  // namespace baton::compute
