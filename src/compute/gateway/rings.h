#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>

// Lock-free queues for shared memory. Zero-filled memory is an empty queue.

namespace baton::compute::gateway {

inline constexpr size_t kCacheLineBytes = 64;

/// A byte stream with one writer and one reader.
template <size_t kCapacityBytes>
class ByteRing {
 public:
  [[nodiscard]] size_t get_size() const { return write_position_.load() - read_position_.load(); }
  [[nodiscard]] bool is_half_empty() const { return get_size() <= kCapacityBytes / 2; }

  /// Appends as much of `bytes` as fits, and returns that size.
  size_t write_bytes(std::string_view bytes) {
    const uint64_t position = write_position_.load();
    const size_t size = std::min(bytes.size(), kCapacityBytes - get_size());
    if (size == 0) return 0;
    const size_t offset = position % kCapacityBytes;
    const size_t first_size = std::min(size, kCapacityBytes - offset);
    std::memcpy(bytes_ + offset, bytes.data(), first_size);
    std::memcpy(bytes_, bytes.data() + first_size, size - first_size);
    write_position_.store(position + size);
    return size;
  }

  /// Copies the first bytes to `output`, whose size must not exceed get_size().
  void peek_bytes(std::span<char> output) const {
    const size_t offset = read_position_.load() % kCapacityBytes;
    const size_t first_size = std::min(output.size(), kCapacityBytes - offset);
    std::memcpy(output.data(), bytes_ + offset, first_size);
    std::memcpy(output.data() + first_size, bytes_, output.size() - first_size);
  }

  /// Like peek_bytes, but also removes the bytes.
  void read_bytes(std::span<char> output) {
    peek_bytes(output);
    remove_bytes(output.size());
  }

  /// Returns the first `size_bytes`, which must not exceed get_size(), or their contiguous part.
  [[nodiscard]] std::string_view view_bytes(size_t size_bytes) const {
    return std::string_view(bytes_, kCapacityBytes)
        .substr(read_position_.load() % kCapacityBytes, size_bytes);
  }
  void remove_bytes(size_t size_bytes) { read_position_.store(read_position_.load() + size_bytes); }

  /// Empties the ring while it has no reader. Short contents then always use the same page.
  void reset_positions() {
    write_position_.store(0, std::memory_order_relaxed);
    read_position_.store(0, std::memory_order_relaxed);
  }

 private:
  // Each side reads both positions, so separate cache lines would double the misses.
  std::atomic<uint64_t> write_position_;
  std::atomic<uint64_t> read_position_;
  char bytes_[kCapacityBytes];
};

/// A queue of indexes with one writer and any number of readers.
class IndexQueue {
 public:
  static constexpr size_t kCapacity = 512;

  [[nodiscard]] uint64_t get_pop_count() const { return pop_count_.load(); }
  /// May include entries that are popped during the call.
  [[nodiscard]] size_t get_size() const {
    const uint64_t pop_count = pop_count_.load();
    return push_count_.load() - pop_count;
  }
  [[nodiscard]] bool is_empty() const { return pop_count_.load() == push_count_.load(); }

  /// The queue must have fewer than kCapacity entries.
  void push_index(uint32_t index) {
    const uint64_t position = push_count_.load(std::memory_order_relaxed);
    indexes_[position % kCapacity].store(index, std::memory_order_relaxed);
    push_count_.store(position + 1, std::memory_order_release);
  }

  std::optional<uint32_t> pop_index() {
    for (uint64_t position = pop_count_.load(); position < push_count_.load();) {
      const uint32_t index = indexes_[position % kCapacity].load(std::memory_order_relaxed);
      if (pop_count_.compare_exchange_weak(position, position + 1)) return index;
    }
    return std::nullopt;
  }

 private:
  std::atomic<uint64_t> push_count_;
  std::atomic<uint64_t> pop_count_;
  alignas(kCacheLineBytes) std::atomic<uint32_t> indexes_[kCapacity];
};

}  // namespace baton::compute::gateway
