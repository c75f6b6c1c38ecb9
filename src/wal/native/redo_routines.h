#pragma once

#include "wal/native/slotted_page.h"
#include "wal/record/byte_reader.h"
#include "wal/record/record.h"

namespace baton::wal {

/// One record, applied to one of its blocks. A routine reports a mismatch through `page` or the readers.
struct RedoContext {
  const Record& record;
  const BlockReference& block;
  /// Already initialized if `block.will_initialize`.
  SlottedPage page;
  PageBytes page_bytes;
  ByteReader main_data;
  ByteReader block_data;
};

using RedoRoutine = void (*)(RedoContext& context);

// heap_redo.cc
void redo_heap_insert(RedoContext& context);
void redo_heap_multi_insert(RedoContext& context);
void redo_heap_delete(RedoContext& context);
void redo_heap_update(RedoContext& context);
void redo_heap_confirm(RedoContext& context);
void redo_heap_lock(RedoContext& context);
void redo_heap_inplace(RedoContext& context);

// vacuum_redo.cc
void redo_heap_prune(RedoContext& context);
void redo_heap_visible(RedoContext& context);

// btree_redo.cc
void redo_btree_insert(RedoContext& context);
void redo_btree_insert_into_posting_list(RedoContext& context);
void redo_btree_deduplicate(RedoContext& context);
void redo_btree_delete(RedoContext& context);
void redo_btree_split(RedoContext& context);

/// Calls `modify` with a copy of the header of a heap tuple, and stores the copy.
template <class Modifier>
void modify_tuple_header(SlottedPage& page, size_t number, Modifier modify) {
  const std::span<char> tuple = page.get_item(number, SizeofHeapTupleHeader);
  if (tuple.empty()) return;
  HeapTupleHeaderData header;
  std::memcpy(&header, tuple.data(), SizeofHeapTupleHeader);
  modify(header);
  std::memcpy(tuple.data(), &header, SizeofHeapTupleHeader);
}

}  // namespace baton::wal
