#pragma once

// Include this file last, like compute/postgres_api.h.

#include <array>

#include "compute/prefetch/page_loading.h"

extern "C" {
#include "access/nbtree.h"
}

namespace baton::compute {

/// Walks a B-tree for several keys at once, with one round trip per level, so that their later lookups find
/// the pages in memory. It does nothing for other indexes, or if a comparison function is not built in.
/// Allocates in the current memory context, and has a trivial destructor.
class BtreeLookups {
 public:
  static constexpr size_t kMaxColumnCount = 4;
  /// The values of the index's first columns.
  using Key = std::array<Datum, kMaxColumnCount>;

  /// `types` has each value's type, or InvalidOid for that of the column.
  BtreeLookups(Relation index, std::span<const Oid> types);

  /// The values must outlive this object. Ignores keys beyond kMaxPrefetchDistance.
  void add_key(const Key& key);
  /// Adds the key in the columns `attributes` of `row`, unless it has a null.
  void add_row(TupleTableSlot* row, std::span<const AttrNumber> attributes);

  /// Loads the leaves where the keys' matches begin, and requests their first pages of `table` if it is set.
  void prefetch_matches(Relation table);
  /// Loads the leaves into which new rows with these keys go.
  void load_insertion_leaves();

 private:
  void descend_to_leaves();
  void select_key(size_t key_index);

  Relation index_;
  BTScanInsert search_key_ = nullptr;
  std::array<Key, kMaxPrefetchDistance> keys_;
  /// Each key's current page, or InvalidBlockNumber.
  std::array<uint32_t, kMaxPrefetchDistance> blocks_;
  size_t key_count_ = 0;
};

/// Requests up to `distance` leaves that follow `leaf` below its parent, and returns their number.
size_t prefetch_sibling_leaves(Relation index, BlockNumber leaf, bool is_forward, size_t distance);

}  // namespace baton::compute
