#include "wal/native/posting_list.h"
#include "wal/native/redo_routines.h"

namespace baton::wal {
namespace {

/// The block ids of a split record.
enum SplitBlock : uint8_t { kLeftPage = 0, kRightPage = 1, kRightSibling = 2, kChildPage = 3 };

template <class Modifier>
void modify_special_space(SlottedPage& page, Modifier modify) {
  const std::span<char> space = page.get_special_space(sizeof(BTPageOpaqueData));
  if (space.empty()) return;
  auto special = load_value<BTPageOpaqueData>(space.data());
  modify(special);
  store_value(space.data(), special);
}

/// A child's split is complete once its parent has the new downlink.
void complete_split(SlottedPage& child) {
  modify_special_space(child, [](BTPageOpaqueData& special) { special.btpo_flags &= ~BTP_INCOMPLETE_SPLIT; });
}

/// Reads an index tuple with its padding. The result is empty if there is no valid tuple.
std::string_view read_index_tuple(ByteReader& reader) {
  const auto header = ByteReader(reader).read_value<IndexTupleData>();
  return reader.read_bytes(align_size(header.t_info & INDEX_SIZE_MASK));
}

uint32_t get_block_number(const Record& record, SplitBlock id) {
  const BlockReference* const block = record.find_block(id);
  return block == nullptr ? P_NONE : block->key.block;
}

/// The block data is the page's item area, so the last item comes first.
void fill_right_page(RedoContext& context) {
  std::array<std::string_view, MaxIndexTuplesPerPage> tuples;
  size_t tuple_count = 0;
  while (!context.block_data.get_remaining().empty() && context.page.require(tuple_count < tuples.size())) {
    tuples[tuple_count++] = read_index_tuple(context.block_data);
  }
  while (tuple_count > 0) context.page.append_item(tuples[--tuple_count]);
}

void copy_item(SlottedPage& source, size_t number, SlottedPage& target) {
  const std::span<char> item = source.get_item(number, sizeof(IndexTupleData));
  target.append_item({item.data(), item.size()});
}

/// A copy of the context's page, which the constructor empties but for its special space.
struct ReplacedPage {
  explicit ReplacedPage(RedoContext& context) : page(copy_page(context.page_bytes)) {
    modify_special_space(page, [&](const BTPageOpaqueData& old_special) { special = old_special; });
    initialize_page(context.page_bytes, sizeof(BTPageOpaqueData));
    context.page = SlottedPage(context.page_bytes);
    modify_special_space(context.page, [&](BTPageOpaqueData& new_special) { new_special = special; });
  }

  PageBytes copy_page(PageBytes source) {
    std::memcpy(bytes.data(), source.data(), kPageSize);
    return bytes;
  }

  std::array<char, kPageSize> bytes;
  SlottedPage page;
  BTPageOpaqueData special{};
};

void rebuild_left_page(RedoContext& context, const xl_btree_split& split) {
  const bool has_new_item = context.record.info == XLOG_BTREE_SPLIT_L;
  ReplacedPage old(context);
  SlottedPage& page = context.page;
  TupleBuffer new_item;
  if (has_new_item || split.postingoff != 0) new_item.append(page, read_index_tuple(context.block_data));
  if (split.postingoff != 0)
    swap_into_posting_list(old.page, split.newitemoff - 1, split.postingoff, new_item);

  const std::string_view high_key = read_index_tuple(context.block_data);
  page.append_item(high_key);
  for (size_t number = P_FIRSTDATAKEY(&old.special); number <= split.firstrightoff; ++number) {
    if (has_new_item && number == split.newitemoff) page.append_item(new_item.get_bytes());
    if (number < split.firstrightoff) copy_item(old.page, number, page);
  }
  page.require(!old.page.has_failed());
}

void merge_items(SlottedPage& source, const BTDedupInterval& interval, SlottedPage& target) {
  TupleBuffer heap_ids;
  for (size_t index = 0; index < interval.nitems && !source.has_failed(); ++index)
    heap_ids.append(source, get_leaf_tuple(source, interval.baseoff + index).heap_ids);
  TupleBuffer tuple;
  form_leaf_tuple(source, get_leaf_tuple(source, interval.baseoff), heap_ids.get_bytes(), tuple);
  target.append_item(tuple.get_bytes());
}

/// `positions` is an ascending array of indexes into the posting list of item `number`.
void remove_heap_ids(SlottedPage& page, size_t number, std::string_view positions) {
  const LeafTuple old_tuple = get_leaf_tuple(page, number);
  ByteReader remaining_ids(old_tuple.heap_ids);
  TupleBuffer kept_ids;
  size_t next_position = 0;
  for_each_value<uint16_t>(positions, [&](size_t position) {
    if (!page.require(position >= next_position)) return;
    kept_ids.append(page, remaining_ids.read_bytes((position - next_position) * kHeapIdBytes));
    remaining_ids.read_bytes(kHeapIdBytes);
    next_position = position + 1;
  });
  kept_ids.append(page, remaining_ids.get_remaining());
  TupleBuffer tuple;
  form_leaf_tuple(page, old_tuple, kept_ids.get_bytes(), tuple);
  if (page.require(!remaining_ids.has_overrun())) page.shrink_item(number, tuple.get_bytes());
}

void clear_garbage_flag(SlottedPage& page) {
  modify_special_space(page, [](BTPageOpaqueData& special) { special.btpo_flags &= ~BTP_HAS_GARBAGE; });
}

}  // namespace

void redo_btree_insert(RedoContext& context) {
  if (context.block.id != 0) return complete_split(context.page);
  context.page.insert_item(context.main_data.read_value<OffsetNumber>(), context.block.data);
}

void redo_btree_insert_into_posting_list(RedoContext& context) {
  const auto number = context.main_data.read_value<OffsetNumber>();
  const auto position = context.block_data.read_value<uint16_t>();
  TupleBuffer new_item;
  new_item.append(context.page, context.block_data.get_remaining());
  swap_into_posting_list(context.page, number - 1, position, new_item);
  context.page.insert_item(number, new_item.get_bytes());
}

void redo_btree_deduplicate(RedoContext& context) {
  ReplacedPage old(context);
  size_t number = 1;
  const auto copy_items_below = [&](size_t end) {
    for (; number < end && !old.page.has_failed(); ++number) copy_item(old.page, number, context.page);
  };
  const auto interval_count = context.main_data.read_value<uint16_t>();
  const std::string_view intervals = context.block_data.read_bytes(interval_count * sizeof(BTDedupInterval));
  for_each_value<BTDedupInterval>(intervals, [&](const BTDedupInterval& interval) {
    copy_items_below(interval.baseoff);
    if (old.page.require(number == interval.baseoff)) merge_items(old.page, interval, context.page);
    number += interval.nitems;
  });
  copy_items_below(old.page.get_item_count() + 1);
  context.page.require(!old.page.has_failed());
  clear_garbage_flag(context.page);
}

void redo_btree_delete(RedoContext& context) {
  // XLOG_BTREE_VACUUM has the same counts, without the conflict horizon before them.
  if (context.record.info == XLOG_BTREE_DELETE) context.main_data.read_value<TransactionId>();
  const auto counts = context.main_data.read_value<xl_btree_vacuum, SizeOfBtreeVacuum>();
  ByteReader& data = context.block_data;
  const std::string_view deleted_numbers = data.read_bytes(counts.ndeleted * sizeof(OffsetNumber));
  for_each_value<OffsetNumber>(data.read_bytes(counts.nupdated * sizeof(OffsetNumber)), [&](size_t number) {
    remove_heap_ids(context.page, number, data.read_bytes(data.read_value<uint16_t>() * sizeof(uint16_t)));
  });
  context.page.delete_items(deleted_numbers);
  clear_garbage_flag(context.page);
}

void redo_btree_split(RedoContext& context) {
  const Record& record = context.record;
  const auto split = context.main_data.read_value<xl_btree_split, SizeOfBtreeSplit>();
  // The optional trailer (docs/formats/wal-additions.md).
  const auto cycle_id = ByteReader(context.main_data).read_value<BTCycleId>();
  const uint16_t leaf_flag = split.level == 0 ? BTP_LEAF : 0;
  switch (context.block.id) {
    case kLeftPage:
      rebuild_left_page(context, split);
      return modify_special_space(context.page, [&](BTPageOpaqueData& special) {
        special.btpo_next = get_block_number(record, kRightPage);
        special.btpo_flags = BTP_INCOMPLETE_SPLIT | leaf_flag;
        special.btpo_cycleid = cycle_id;
      });
    case kRightPage:
      fill_right_page(context);
      return modify_special_space(context.page, [&](BTPageOpaqueData& special) {
        special = {get_block_number(record, kLeftPage), get_block_number(record, kRightSibling), split.level,
                   leaf_flag, cycle_id};
      });
    case kRightSibling:
      return modify_special_space(context.page, [&](BTPageOpaqueData& special) {
        special.btpo_prev = get_block_number(record, kRightPage);
      });
    default:
      context.page.require(context.block.id == kChildPage);
      return complete_split(context.page);
  }
}

}  // namespace baton::wal
