#include <initializer_list>

#include "wal/native/redo_routines.h"

namespace baton::wal {
namespace {

ItemPointerData make_item_pointer(uint32_t block, uint16_t number) {
  ItemPointerData pointer;
  ItemPointerSet(&pointer, block, number);
  return pointer;
}

/// Returns a reader of the last `size` bytes of the main data.
ByteReader read_trailer(RedoContext& context, size_t size) {
  const std::string_view data = context.record.main_data;
  return ByteReader(context.page.require(data.size() >= size) ? data.substr(data.size() - size)
                                                              : std::string_view());
}

/// `entry_number` counts the trailer's entries from its end (docs/formats/wal-additions.md).
void set_command_id(RedoContext& context, uint8_t flags, size_t entry_number, HeapTupleHeaderData& header) {
  ByteReader entry =
      read_trailer(context, (flags & XLH_HAS_CID_TRAILER) != 0 ? entry_number * SizeOfHeapCidEntry : 0);
  header.t_choice.t_heap.t_field3.t_cid = entry.read_value<CommandId>();
  header.t_infomask =
      (header.t_infomask & ~HEAP_COMBOCID) | (entry.read_value<uint8_t>() != 0 ? HEAP_COMBOCID : 0);
}

/// Replaces the flags that describe xmax with the XLHL_* flags of a record.
void set_xmax_flags(uint8_t flags, HeapTupleHeaderData& header) {
  const auto map_flag = [flags](uint8_t record_flag, uint16_t tuple_flag) {
    return (flags & record_flag) != 0 ? tuple_flag : 0;
  };
  // NOLINTNEXTLINE(misc-redundant-expression): HEAP_XMAX_BITS lists a bit twice.
  header.t_infomask = (header.t_infomask & ~(HEAP_XMAX_BITS | HEAP_MOVED)) |
                      map_flag(XLHL_XMAX_IS_MULTI, HEAP_XMAX_IS_MULTI) |
                      map_flag(XLHL_XMAX_LOCK_ONLY, HEAP_XMAX_LOCK_ONLY) |
                      map_flag(XLHL_XMAX_EXCL_LOCK, HEAP_XMAX_EXCL_LOCK) |
                      map_flag(XLHL_XMAX_KEYSHR_LOCK, HEAP_XMAX_KEYSHR_LOCK);
  header.t_infomask2 =
      (header.t_infomask2 & ~HEAP_KEYS_UPDATED) | map_flag(XLHL_KEYS_UPDATED, HEAP_KEYS_UPDATED);
}

/// Reads the logged part of a new tuple's header from the block data, and derives the rest.
HeapTupleHeaderData read_tuple_header(RedoContext& context, uint8_t flags, uint16_t number) {
  const auto logged = context.block_data.read_value<xl_heap_header, SizeOfHeapHeader>();
  HeapTupleHeaderData header{};
  header.t_choice.t_heap.t_xmin = context.record.xid;
  header.t_ctid = make_item_pointer(context.block.key.block, number);
  header.t_infomask2 = logged.t_infomask2;
  header.t_infomask = logged.t_infomask;
  header.t_hoff = logged.t_hoff;
  set_command_id(context, flags, 1, header);
  return header;
}

void add_tuple(SlottedPage& page, uint16_t number, const HeapTupleHeaderData& header,
               std::initializer_list<std::string_view> parts) {
  size_t size = SizeofHeapTupleHeader;
  for (const std::string_view part : parts) size += part.size();
  const std::span<char> tuple = page.allocate_item(number, size);
  if (tuple.empty()) return;
  std::memcpy(tuple.data(), &header, SizeofHeapTupleHeader);
  char* end = tuple.data() + SizeofHeapTupleHeader;
  for (const std::string_view part : parts) end += part.copy(end, part.size());
}

void clear_all_visible_if(bool condition, SlottedPage& page) {
  if (condition) page.set_flag(PD_ALL_VISIBLE, false);
}

void mark_tuple_updated(RedoContext& context, const xl_heap_update& update, uint32_t new_block) {
  const bool is_hot = (context.record.info & XLOG_HEAP_OPMASK) == XLOG_HEAP_HOT_UPDATE;
  modify_tuple_header(context.page, update.old_offnum, [&](HeapTupleHeaderData& header) {
    set_xmax_flags(update.old_infobits_set, header);
    header.t_infomask2 = (header.t_infomask2 & ~HEAP_HOT_UPDATED) | (is_hot ? HEAP_HOT_UPDATED : 0);
    header.t_choice.t_heap.t_xmax = update.old_xmax;
    header.t_ctid = make_item_pointer(new_block, update.new_offnum);
    set_command_id(context, update.flags, 2, header);
  });
  context.page.mark_prunable(context.record.xid);
  clear_all_visible_if((update.flags & XLH_UPDATE_OLD_ALL_VISIBLE_CLEARED) != 0, context.page);
}

/// The record omits a prefix and a suffix of the column data that equal those of the old tuple on the same
/// page.
void add_updated_tuple(RedoContext& context, const xl_heap_update& update) {
  ByteReader& data = context.block_data;
  const size_t prefix_size =
      (update.flags & XLH_UPDATE_PREFIX_FROM_OLD) != 0 ? data.read_value<uint16_t>() : 0;
  const size_t suffix_size =
      (update.flags & XLH_UPDATE_SUFFIX_FROM_OLD) != 0 ? data.read_value<uint16_t>() : 0;
  HeapTupleHeaderData header = read_tuple_header(context, update.flags, update.new_offnum);
  header.t_choice.t_heap.t_xmax = update.new_xmax;
  const std::string_view null_bitmap = data.read_bytes(header.t_hoff - SizeofHeapTupleHeader);

  std::string_view old_columns;
  if (prefix_size + suffix_size > 0) {
    const std::span<char> old_tuple = context.page.get_item(update.old_offnum, SizeofHeapTupleHeader);
    ByteReader old_reader({old_tuple.data(), old_tuple.size()});
    old_reader.read_bytes(old_reader.read_value<HeapTupleHeaderData, SizeofHeapTupleHeader>().t_hoff -
                          SizeofHeapTupleHeader);
    old_columns = old_reader.get_remaining();
  }
  if (!context.page.require(prefix_size + suffix_size <= old_columns.size())) return;
  add_tuple(context.page, update.new_offnum, header,
            {null_bitmap, old_columns.substr(0, prefix_size), data.get_remaining(),
             old_columns.substr(old_columns.size() - suffix_size)});
  clear_all_visible_if((update.flags & XLH_UPDATE_NEW_ALL_VISIBLE_CLEARED) != 0, context.page);
}

}  // namespace

void redo_heap_insert(RedoContext& context) {
  const auto insert = context.main_data.read_value<xl_heap_insert, SizeOfHeapInsert>();
  HeapTupleHeaderData header = read_tuple_header(context, insert.flags, insert.offnum);
  if ((insert.flags & XLH_HAS_CID_TRAILER) != 0 && (insert.flags & XLH_INSERT_IS_SPECULATIVE) != 0) {
    const auto token = read_trailer(context, sizeof(uint32_t) + SizeOfHeapCidEntry).read_value<uint32_t>();
    header.t_ctid = make_item_pointer(token, SpecTokenOffsetNumber);
  }
  add_tuple(context.page, insert.offnum, header, {context.block_data.get_remaining()});
  clear_all_visible_if((insert.flags & XLH_INSERT_ALL_VISIBLE_CLEARED) != 0, context.page);
}

void redo_heap_multi_insert(RedoContext& context) {
  const auto insert = context.main_data.read_value<xl_heap_multi_insert, SizeOfHeapMultiInsert>();
  ByteReader& data = context.block_data;
  for (size_t index = 0; index < insert.ntuples && !context.page.has_failed(); ++index) {
    const uint16_t number =
        context.block.will_initialize ? index + 1 : context.main_data.read_value<OffsetNumber>();
    // Each tuple starts at an even offset, with its size.
    data.read_bytes((context.block.data.size() - data.get_remaining().size()) % 2);
    const auto size = data.read_value<uint16_t>();
    const HeapTupleHeaderData header = read_tuple_header(context, insert.flags, number);
    add_tuple(context.page, number, header, {data.read_bytes(size)});
  }
  context.page.require(data.get_remaining().empty());
  clear_all_visible_if((insert.flags & XLH_INSERT_ALL_VISIBLE_CLEARED) != 0, context.page);
  if ((insert.flags & XLH_INSERT_ALL_FROZEN_SET) != 0) context.page.set_flag(PD_ALL_VISIBLE, true);
}

void redo_heap_delete(RedoContext& context) {
  const auto deletion = context.main_data.read_value<xl_heap_delete, SizeOfHeapDelete>();
  modify_tuple_header(context.page, deletion.offnum, [&](HeapTupleHeaderData& header) {
    set_xmax_flags(deletion.infobits_set, header);
    header.t_infomask2 &= ~HEAP_HOT_UPDATED;
    if ((deletion.flags & XLH_DELETE_IS_SUPER) != 0) {
      header.t_choice.t_heap.t_xmin = InvalidTransactionId;
    } else {
      header.t_choice.t_heap.t_xmax = deletion.xmax;
    }
    header.t_ctid = (deletion.flags & XLH_DELETE_IS_PARTITION_MOVE) != 0
                        ? make_item_pointer(MovedPartitionsBlockNumber, MovedPartitionsOffsetNumber)
                        : make_item_pointer(context.block.key.block, deletion.offnum);
    set_command_id(context, deletion.flags, 1, header);
  });
  context.page.mark_prunable(context.record.xid);
  clear_all_visible_if((deletion.flags & XLH_DELETE_ALL_VISIBLE_CLEARED) != 0, context.page);
}

void redo_heap_update(RedoContext& context) {
  const auto update = context.main_data.read_value<xl_heap_update, SizeOfHeapUpdate>();
  const BlockReference* const new_block = context.record.find_block(HEAP_UPDATE_BLKREF_HEAP_NEW);
  const BlockReference* const old_block = context.record.find_block(HEAP_UPDATE_BLKREF_HEAP_OLD);
  if (!context.page.require(new_block != nullptr)) return;
  if (old_block == nullptr || old_block == &context.block)
    mark_tuple_updated(context, update, new_block->key.block);
  if (new_block == &context.block) add_updated_tuple(context, update);
}

void redo_heap_confirm(RedoContext& context) {
  const auto number = context.main_data.read_value<OffsetNumber>();
  modify_tuple_header(context.page, number, [&](HeapTupleHeaderData& header) {
    header.t_ctid = make_item_pointer(context.block.key.block, number);
  });
}

void redo_heap_lock(RedoContext& context) {
  // XLOG_HEAP2_LOCK_UPDATED has the same layout, and sets only xmax and its flags.
  const auto lock = context.main_data.read_value<xl_heap_lock, SizeOfHeapLock>();
  modify_tuple_header(context.page, lock.offnum, [&](HeapTupleHeaderData& header) {
    set_xmax_flags(lock.infobits_set, header);
    header.t_choice.t_heap.t_xmax = lock.xmax;
    if (context.record.resource_manager == RM_HEAP2_ID) return;
    if (HEAP_XMAX_IS_LOCKED_ONLY(header.t_infomask)) {
      header.t_infomask2 &= ~HEAP_HOT_UPDATED;
      header.t_ctid = make_item_pointer(context.block.key.block, lock.offnum);
    }
    set_command_id(context, lock.flags, 1, header);
  });
}

void redo_heap_inplace(RedoContext& context) {
  const std::span<char> tuple =
      context.page.get_item(context.main_data.read_value<OffsetNumber>(), SizeofHeapTupleHeader);
  if (tuple.empty()) return;
  const size_t header_size = static_cast<uint8_t>(tuple[offsetof(HeapTupleHeaderData, t_hoff)]);
  const std::string_view columns = context.block.data;
  if (context.page.require(header_size + columns.size() == tuple.size()))
    columns.copy(tuple.data() + header_size, columns.size());
}

}  // namespace baton::wal
