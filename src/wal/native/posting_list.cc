#include "wal/native/posting_list.h"

namespace baton::wal {

LeafTuple get_leaf_tuple(SlottedPage& page, size_t number) {
  const std::span<char> item = page.get_item(number, sizeof(IndexTupleData));
  if (item.empty()) return {};
  const std::string_view bytes(item.data(), item.size());
  auto header = load_value<IndexTupleData>(bytes.data());
  if (!BTreeTupleIsPosting(&header)) return {bytes, bytes.substr(0, kHeapIdBytes)};
  const size_t key_size = BTreeTupleGetPostingOffset(&header);
  const size_t ids_size = BTreeTupleGetNPosting(&header) * kHeapIdBytes;
  if (!page.require(key_size >= sizeof(header) && key_size + ids_size <= bytes.size())) return {};
  return {bytes.substr(0, key_size), bytes.substr(key_size, ids_size)};
}

void form_leaf_tuple(SlottedPage& page, const LeafTuple& base, std::string_view heap_ids,
                     TupleBuffer& output) {
  if (!page.require(!base.key.empty() && !heap_ids.empty())) return;
  auto header = load_value<IndexTupleData>(base.key.data());
  output.append(page, base.key);
  if (heap_ids.size() > kHeapIdBytes) {
    constexpr std::array<char, MAXIMUM_ALIGNOF> kPadding = {};
    output.append(page, heap_ids);
    output.append(page, {kPadding.data(), align_size(output.get_bytes().size()) - output.get_bytes().size()});
    BTreeTupleSetPosting(&header, heap_ids.size() / kHeapIdBytes, static_cast<int>(base.key.size()));
  } else {
    header.t_info &= ~INDEX_ALT_TID_MASK;
    header.t_tid = load_value<ItemPointerData>(heap_ids.data());
  }
  header.t_info = (header.t_info & ~INDEX_SIZE_MASK) | output.get_bytes().size();
  store_value(output.get_data(), header);
}

void swap_into_posting_list(SlottedPage& page, size_t number, size_t position, TupleBuffer& new_tuple) {
  const std::string_view heap_ids = get_leaf_tuple(page, number).heap_ids;
  const bool is_valid = position > 0 && position * kHeapIdBytes < heap_ids.size() &&
                        new_tuple.get_bytes().size() >= sizeof(IndexTupleData);
  if (!page.require(is_valid)) return;
  char* const first = const_cast<char*>(heap_ids.data()) + position * kHeapIdBytes;
  char* const last = const_cast<char*>(heap_ids.data()) + heap_ids.size() - kHeapIdBytes;
  std::swap_ranges(last, last + kHeapIdBytes, new_tuple.get_data());
  std::rotate(first, last, last + kHeapIdBytes);
}

}  // namespace baton::wal
