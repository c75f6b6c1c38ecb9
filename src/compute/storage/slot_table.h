#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "compute/storage/fork_id.h"

namespace baton::compute {

struct PageId {
  ForkId fork;
  uint32_t block = 0;

  friend constexpr bool operator==(const PageId&, const PageId&) = default;
};

/// Maps pages to the slots of the cache file, in memory that processes share. Lock-free, so a process that is
/// preempted during its file I/O delays no other. New pages take slots in ascending order, with a second
/// chance for pages that were used again, so their writes are nearly sequential.
///
/// Invariant, for any interleaving of calls: at most one slot that a lookup can reach is valid or being
/// written for a given page, and invalidate_page discards every write of the page that has begun.
class SlotTable {
 public:
  /// What the writer knew about the bytes in a slot.
  struct Content {
    uint64_t page_lsn = 0;
    uint32_t generation = 0;
    uint32_t checksum = 0;
  };
  struct Match {
    uint32_t slot_index = 0;
    Content content;
    uint32_t state = 0;
  };

  static size_t get_memory_bytes(uint32_t slot_count);

  /// `memory` has get_memory_bytes(slot_count) bytes, is aligned to 64 bytes and is initially zeroed.
  SlotTable(void* memory, uint32_t slot_count);

  /// Returns the slot of `page`, unless it was invalidated since its last write.
  [[nodiscard]] std::optional<Match> find_page(const PageId& page) const;
  /// Returns whether no process has begun to overwrite the slot since find_page. Call it after reading.
  bool confirm_read(const Match& match);
  /// The page keeps its slot, so that a frequently changed page dirties only one page of the file.
  void invalidate_page(const PageId& page);

  /// Locks the slot that `page` already has, valid or not.
  std::optional<uint32_t> begin_rewrite(const PageId& page);
  /// Locks another page's slot or, if `may_grow`, an unused one, for `page`. Fails if it has a slot, also a
  /// locked or invalid one. Concurrent insertions of one page may all fail.
  std::optional<uint32_t> begin_insertion(const PageId& page, bool may_grow);
  /// Unlocks the slot, and leaves it without a page.
  void cancel_write(uint32_t slot_index);
  /// Unlocks the slot. It stays invalid without `content`, or if its page was invalidated during the write.
  void finish_write(uint32_t slot_index, std::optional<Content> content);

  /// The slots from this index on are unused.
  [[nodiscard]] uint32_t get_used_count() const;
  /// Forgets the pages from slot `used_count` on, except those that are being written. Only one process calls
  /// it, with at most get_used_count().
  void shrink_to(uint32_t used_count);

 private:
  struct Header;
  struct Bucket;
  struct Slot;

  [[nodiscard]] std::optional<Match> find_slot(const PageId& page) const;
  [[nodiscard]] Bucket& get_bucket(uint64_t hash) const;
  void clear_locked_slot(uint32_t slot_index);
  bool try_evict_page(uint32_t slot_index, uint32_t state);
  std::optional<uint32_t> lock_unused_slot();
  std::optional<uint32_t> lock_victim();

  uint32_t slot_count_;
  size_t bucket_count_;
  Header* header_;
  Bucket* buckets_;
  Slot* slots_;
};

}  // namespace baton::compute
