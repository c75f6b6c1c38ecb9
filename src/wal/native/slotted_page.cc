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

/// Moves the items below the `size` free bytes at `offset` up, and those at `offset` too in their line
/// pointers.
void SlottedPage::close_gap(size_t offset, size_t size) {
  char* const items = bytes_.data() + header_.pd_upper;
  std::memmove(items + size, items, offset - header_.pd_upper);
  header_.pd_upper += size;
  for (size_t number = 1; number <= get_item_count(); ++number) {
    ItemIdData item = load_line_pointer(number);
    if (item.lp_len == 0 || item.lp_off > offset) continue;
    item.lp_off += size;
    store_value(get_line_pointer_address(number), item);
  }
}

void SlottedPage::shrink_item(size_t number, std::string_view item) {
  if (!require(!item.empty()) || get_item(number, item.size()).empty()) return;
  const ItemIdData old_item = load_line_pointer(number);
  if (!require(is_in_item_area(old_item.lp_off, align_size(old_item.lp_len)))) return;
  const size_t gap_size = align_size(old_item.lp_len) - align_size(item.size());
  if (gap_size > 0) close_gap(old_item.lp_off, gap_size);
  const auto offset = static_cast<unsigned>(old_item.lp_off + gap_size);
  set_line_pointer(number, {offset, old_item.lp_flags, static_cast<unsigned>(item.size())});
  item.copy(bytes_.data() + offset, item.size());
}

void SlottedPage::delete_item(size_t number) {
  if (!require(number - 1 < get_item_count())) return;
  const ItemIdData item = load_line_pointer(number);
  if (!require(is_in_item_area(item.lp_off, align_size(item.lp_len)))) return;
  char* const address = get_line_pointer_address(number);
  std::memmove(address, address + sizeof(ItemIdData), (get_item_count() - number) * sizeof(ItemIdData));
  header_.pd_lower -= sizeof(ItemIdData);
  close_gap(item.lp_off, align_size(item.lp_len));
}

void SlottedPage::delete_items(std::string_view numbers) {
  // PostgreSQL deletes up to two items one by one, which leaves a different layout.
  if (numbers.size() <= 2 * sizeof(OffsetNumber)) {
    for (size_t end = numbers.size(); end >= sizeof(OffsetNumber); end -= sizeof(OffsetNumber))
      delete_item(load_value<OffsetNumber>(numbers.data() + end - sizeof(OffsetNumber)));
    return;
  }
  size_t kept_count = 0;
  for (size_t number = 1; number <= get_item_count(); ++number) {
    if (numbers.size() >= sizeof(OffsetNumber) && load_value<OffsetNumber>(numbers.data()) == number) {
      numbers.remove_prefix(sizeof(OffsetNumber));
    } else {
      store_value(get_line_pointer_address(++kept_count), load_line_pointer(number));
    }
  }
  header_.pd_lower = SizeOfPageHeaderData + kept_count * sizeof(ItemIdData);
  if (require(numbers.empty())) compact_items();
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
