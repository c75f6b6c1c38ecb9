#include "compute/storage/size_cache.h"

#include <sched.h>

#include <algorithm>
#include <bit>

namespace baton::compute {
namespace {

constexpr size_t kMaxWayCount = 5;
constexpr auto kRelaxed = std::memory_order_relaxed;

size_t get_bucket_count(size_t entry_count) { return (entry_count + kMaxWayCount - 1) / kMaxWayCount; }

}  // namespace

/// An entry whose key is all zeros is free.
struct SizeCache::Entry {
  using Key = std::array<uint64_t, 2>;

  std::array<std::atomic<uint64_t>, 2> key;
  std::atomic<uint32_t> block_count;
  std::atomic<bool> exists;

  [[nodiscard]] ForkSize load_size() const { return {exists.load(kRelaxed), block_count.load(kRelaxed)}; }

  void store(const ForkId& fork, ForkSize size) {
    const auto words = std::bit_cast<Key>(fork);
    key[0].store(words[0], kRelaxed);
    key[1].store(words[1], kRelaxed);
    exists.store(size.exists, kRelaxed);
    block_count.store(size.block_count, kRelaxed);
  }
};

struct alignas(64) SizeCache::Bucket {
  /// A sequence lock: odd while a process modifies the bucket.
  std::atomic<uint32_t> version;
  uint32_t eviction_count;
  std::array<Entry, kMaxWayCount> entries;

  Entry* find_entry(const ForkId& fork, size_t way_count) {
    const auto words = std::bit_cast<Entry::Key>(fork);
    for (size_t way = 0; way < way_count; ++way) {
      Entry& entry = entries[way];
      if (entry.key[1].load(kRelaxed) == words[1] && entry.key[0].load(kRelaxed) == words[0]) return &entry;
    }
    return nullptr;
  }

  [[nodiscard]] uint32_t wait_until_unlocked() const {
    while (true) {
      const uint32_t current = version.load();
      if (current % 2 == 0) return current;
      sched_yield();
    }
  }
};

size_t SizeCache::get_memory_bytes(size_t entry_count) {
  return get_bucket_count(entry_count) * sizeof(Bucket);
}

SizeCache::SizeCache(void* memory, size_t entry_count)
    : buckets_(static_cast<Bucket*>(memory)),
      bucket_count_(get_bucket_count(entry_count)),
      way_count_(std::min(entry_count, kMaxWayCount)) {}

SizeCache::Bucket& SizeCache::get_bucket(const ForkId& fork) const {
  return buckets_[fork.compute_hash() % bucket_count_];
}

std::optional<ForkSize> SizeCache::find_size(const ForkId& fork) const {
  Bucket& bucket = get_bucket(fork);
  while (true) {
    const uint32_t version = bucket.wait_until_unlocked();
    const Entry* entry = bucket.find_entry(fork, way_count_);
    const auto size = entry ? std::optional(entry->load_size()) : std::nullopt;
    std::atomic_thread_fence(std::memory_order_acquire);
    if (bucket.version.load(kRelaxed) == version) return size;
  }
}

void SizeCache::update_size(const ForkId& fork, Update compute) {
  Bucket& bucket = get_bucket(fork);
  uint32_t version = bucket.wait_until_unlocked();
  while (!bucket.version.compare_exchange_weak(version, version + 1)) version = bucket.wait_until_unlocked();
  std::atomic_thread_fence(std::memory_order_release);

  Entry* entry = bucket.find_entry(fork, way_count_);
  if (const auto size = compute(entry ? std::optional(entry->load_size()) : std::nullopt)) {
    if (!entry) entry = bucket.find_entry(ForkId(), way_count_);
    if (!entry) entry = &bucket.entries[bucket.eviction_count++ % way_count_];
    entry->store(fork, *size);
  } else if (entry) {
    entry->store(ForkId(), ForkSize());
  }
  bucket.version.store(version + 2, std::memory_order_release);
}

}  // namespace baton::compute
