#pragma once

#include <array>
#include <string_view>

#include "wal/native/slotted_page.h"

// B-tree leaf tuples that hold the heap tuple ids of several equal keys. Every function fails `page` if a
// tuple is malformed.
namespace baton::wal {

inline constexpr size_t kHeapIdBytes = sizeof(ItemPointerData);

/// Storage for one tuple, or for its heap ids.
class TupleBuffer {
 public:
  /// Appends nothing and fails `page` if the result would exceed the size of an index tuple.
  void append(SlottedPage& page, std::string_view bytes) {
    if (page.require(size_ + bytes.size() <= INDEX_SIZE_MASK))
      size_ += bytes.copy(bytes_.data() + size_, bytes.size());
  }
  [[nodiscard]] char* get_data() { return bytes_.data(); }
  [[nodiscard]] std::string_view get_bytes() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, kPageSize> bytes_;
  size_t size_ = 0;
};

/// Views of a leaf tuple with one or more heap ids. Both are empty after a failure.
struct LeafTuple {
  /// Includes the tuple's header.
  std::string_view key;
  std::string_view heap_ids;
};

LeafTuple get_leaf_tuple(SlottedPage& page, size_t number);

/// Writes a tuple with the key of `base` and `heap_ids` to the empty buffer `output`.
void form_leaf_tuple(SlottedPage& page, const LeafTuple& base, std::string_view heap_ids,
                     TupleBuffer& output);

/// Inserts the heap id of `new_tuple` at `position` of the posting list of item `number`, whose last id takes
/// its place in `new_tuple`.
void swap_into_posting_list(SlottedPage& page, size_t number, size_t position, TupleBuffer& new_tuple);

}  // namespace baton::wal
