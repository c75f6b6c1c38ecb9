#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "wal/record/record.h"

namespace baton::compute {

/// Fills the shared buffers of a postmaster that has no child yet, and keeps them current. Beside the
/// primary's hot pages it holds the pages that the WAL initialized last, which need no page server.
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

  /// Returns whether the page is present, and keeps it hot for the next few calls of age_hot_pages.
  bool mark_page(const PageKey& key);
  /// A page that is no longer hot stays until its buffer is needed.
  void age_hot_pages();

  [[nodiscard]] size_t get_page_count() const { return page_count_; }
  /// Whether a further hot page has no buffer, even at the expense of a page that is not hot.
  [[nodiscard]] bool is_full() const;

 private:
  struct Entry {
    int buffer_index = 0;
    /// Calls of age_hot_pages since the last mark. Unset unless the page is hot.
    std::optional<int> age;
  };
  using Blocks = absl::flat_hash_map<uint32_t, Entry>;

  Entry* find_entry(const PageKey& key);
  /// The buffer's content is undefined. Returns null if hot pages fill the capacity.
  Entry* allocate_buffer(const PageKey& key);
  void evict_page(const PageKey& key);
  void evict_relation(const PageKey& fork);
  void release_buffer(const Entry& entry);

  /// By the key of block 0.
  absl::flat_hash_map<PageKey, Blocks> relations_;
  /// The pages that are not hot, oldest first. Some have since been marked or evicted.
  std::deque<PageKey> evictable_keys_;
  size_t page_count_ = 0;
};

}  // namespace baton::compute
