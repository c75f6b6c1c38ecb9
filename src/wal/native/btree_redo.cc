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

void rebuild_left_page(RedoContext& context, const xl_btree_split& split) {
  const bool has_new_item = context.record.info == XLOG_BTREE_SPLIT_L;
  const std::string_view new_item = has_new_item ? read_index_tuple(context.block_data) : std::string_view();
  std::array<char, kPageSize> old_bytes;
  std::memcpy(old_bytes.data(), context.page_bytes.data(), kPageSize);
  SlottedPage old_page(old_bytes);
  BTPageOpaqueData old_special{};
  modify_special_space(old_page, [&](const BTPageOpaqueData& special) { old_special = special; });

  initialize_page(context.page_bytes, sizeof(BTPageOpaqueData));
  SlottedPage& page = context.page = SlottedPage(context.page_bytes);
  modify_special_space(page, [&](BTPageOpaqueData& special) { special = old_special; });
  const std::string_view high_key = read_index_tuple(context.block_data);
  page.append_item(high_key);
  for (size_t number = P_FIRSTDATAKEY(&old_special); number <= split.firstrightoff; ++number) {
    if (has_new_item && number == split.newitemoff) page.append_item(new_item);
    if (number == split.firstrightoff) break;
    const std::span<char> item = old_page.get_item(number, sizeof(IndexTupleData));
    page.append_item({item.data(), item.size()});
  }
  page.require(!old_page.has_failed());
}

}  // namespace

void redo_btree_insert(RedoContext& context) {
  if (context.block.id != 0) return complete_split(context.page);
  context.page.insert_item(context.main_data.read_value<OffsetNumber>(), context.block.data);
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
