#include "wal/native/slotted_page.h"

namespace baton::wal {

std::span<char> SlottedPage::reserve_space(size_t number, size_t size, bool adds_line_pointer) {
  const size_t item_count = get_item_count();
  const size_t lower = header_.pd_lower + (adds_line_pointer ? sizeof(ItemIdData) : 0);
  if (!require(number - 1 <= item_count && size > 0 && lower + align_size(size) <= header_.pd_upper))
    return {};
  char* const address = get_line_pointer_address(number);
  if (adds_line_pointer) {
    std::memmove(address + sizeof(ItemIdData), address, (item_count + 1 - number) * sizeof(ItemIdData));
  }
  header_.pd_lower = lower;
  header_.pd_upper -= align_size(size);
  store_value(address, ItemIdData{header_.pd_upper, LP_NORMAL, static_cast<unsigned>(size)});
  return bytes_.subspan(header_.pd_upper, size);
}

std::span<char> SlottedPage::allocate_item(size_t number, size_t size) {
  const bool is_reused = number - 1 < get_item_count();
  if (!require(!is_reused || load_line_pointer(number).lp_flags == LP_UNUSED)) return {};
  return reserve_space(number, size, !is_reused);
}

void SlottedPage::insert_item(size_t number, std::string_view item) {
  const std::span<char> space = reserve_space(number, item.size(), true);
  item.copy(space.data(), space.size());
}

// Unused line pointers and run lengths are unpredictable, so both loops avoid branching on them.
void SlottedPage::compact_items() {
  std::array<uint16_t, kPageSize / sizeof(ItemIdData)> numbers;
  size_t stored_count = 0;
  for (size_t number = 1, item_count = get_item_count(); number <= item_count; ++number) {
    const ItemIdData item = load_line_pointer(number);
    numbers[stored_count] = number;
    stored_count += static_cast<size_t>(item.lp_len != 0) & static_cast<size_t>(item.lp_flags != LP_UNUSED);
  }

  // An item is copied in whole chunks from its end. The excess below it is overwritten by the next item.
  constexpr size_t kChunkBytes = 32;
  static_assert(kChunkBytes - MAXIMUM_ALIGNOF <= SizeOfPageHeaderData);
  std::array<char, kPageSize> target;
  char* const source = bytes_.data();
  const Header header = header_;
  size_t upper = header.pd_special;
  for (const size_t number : std::span(numbers.data(), stored_count)) {
    char* const line_pointer = source + SizeOfPageHeaderData + (number - 1) * sizeof(ItemIdData);
    auto item = load_value<ItemIdData>(line_pointer);
    const size_t size = align_size(item.lp_len);
    if (item.lp_off < header.pd_upper || item.lp_off + size > header.pd_special ||
        header.pd_lower + size > upper) [[unlikely]] {
      require(false);
      return;
    }
    for (size_t distance = kChunkBytes; distance < size + kChunkBytes; distance += kChunkBytes)
      std::memcpy(target.data() + upper - distance, source + item.lp_off + size - distance, kChunkBytes);
    upper -= size;
    item.lp_off = upper;
    store_value(line_pointer, item);
  }
  std::memcpy(source + upper, target.data() + upper, header.pd_special - upper);
  header_.pd_upper = upper;
  truncate_line_pointers(0);
}

void SlottedPage::truncate_line_pointers(size_t min_item_count) {
  const auto is_unused = [&](size_t number) { return load_line_pointer(number).lp_flags == LP_UNUSED; };
  while (get_item_count() > min_item_count && is_unused(get_item_count()))
    header_.pd_lower -= sizeof(ItemIdData);
  size_t number = get_item_count();
  while (number > 0 && !is_unused(number)) --number;
  set_flag(PD_HAS_FREE_LINES, number > 0);
}

}  // namespace baton::wal
