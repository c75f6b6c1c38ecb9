#pragma once

#include <absl/container/flat_hash_map.h>

#include "wal/record/record.h"

namespace baton::compute {

/// Fills the shared buffers of a postmaster that has no child yet, and keeps them current.
///
/// Invariant: every buffer equals the page server's version of its page at the end of the last applied
/// record. Whatever this class cannot reproduce exactly, it evicts. It holds only pages of main forks, which
/// no record changes without naming them.
class BufferReplay {
 public:
  /// `page` is the version at the end of the last applied record. Requires that `key` is absent.
  void insert_page(const PageKey& key, std::string_view page);
  void apply_record(const wal::Record& record);
  void evict_all();

  /// Returns whether the page is present, and exempts it from the next few calls of evict_unmarked_pages.
  bool mark_page(const PageKey& key);
  void evict_unmarked_pages();

  [[nodiscard]] size_t get_page_count() const { return page_count_; }
  /// A quarter of the buffers stays free, because PostgreSQL's first eviction would sweep all the others.
  [[nodiscard]] bool is_full() const;

 private:
  struct Entry {
    int buffer_index = 0;
    /// Calls of evict_unmarked_pages since the last mark.
    int age = 0;
  };
  using Blocks = absl::flat_hash_map<uint32_t, Entry>;

  Entry* find_entry(const PageKey& key);
  void evict_relation(const PageKey& fork);
  void release_buffer(const Entry& entry);

  /// By the key of block 0.
  absl::flat_hash_map<PageKey, Blocks> relations_;
  size_t page_count_ = 0;
};

}  // namespace baton::compute
