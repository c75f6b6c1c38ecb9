#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "compute/storage/fork_id.h"

namespace baton::compute {

struct ForkSize {
  bool exists = false;
  uint32_t block_count = 0;

  friend constexpr bool operator==(const ForkSize&, const ForkSize&) = default;
};

/// A set-associative cache of fork sizes in memory that processes share. Any entry can be evicted.
/// Lookups write nothing, because every plan and every scan asks for sizes. No function allocates or fails.
class SizeCache {
 public:
  static size_t get_memory_bytes(size_t entry_count);

  /// `memory` has get_memory_bytes(entry_count) bytes, is aligned to 64 bytes and is initially zeroed.
  SizeCache(void* memory, size_t entry_count);

  [[nodiscard]] std::optional<ForkSize> find_size(const ForkId& fork) const;

  /// Replaces the entry with `compute(current entry)`, atomically; nullopt stands for no entry.
  using Update = absl::FunctionRef<std::optional<ForkSize>(std::optional<ForkSize>)>;
  void update_size(const ForkId& fork, Update compute);

  void set_size(const ForkId& fork, std::optional<ForkSize> size) {
    update_size(fork, [size](std::optional<ForkSize>) { return size; });
  }

 private:
  struct Entry;
  struct Bucket;

  [[nodiscard]] Bucket& get_bucket(const ForkId& fork) const;

  Bucket* buckets_;
  size_t bucket_count_;
  size_t way_count_;
};

}  // namespace baton::compute
