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

void SlottedPage::compact_items() {
  std::array<char, kPageSize> source;
  std::memcpy(source.data() + header_.pd_upper, bytes_.data() + header_.pd_upper,
              header_.pd_special - header_.pd_upper);
  // Items that are adjacent before and after the move form a run, which is copied at once.
  size_t upper = header_.pd_special;
  size_t run_start = upper;
  size_t run_size = 0;
  const auto copy_run = [&] {
    if (run_start != upper) std::memcpy(bytes_.data() + upper, source.data() + run_start, run_size);
  };
  for (size_t number = 1, item_count = get_item_count(); number <= item_count; ++number) {
    ItemIdData item = load_line_pointer(number);
    if (item.lp_len == 0 || item.lp_flags == LP_UNUSED) continue;
    const size_t size = align_size(item.lp_len);
    if (!require(is_in_item_area(item.lp_off, size) && header_.pd_lower + size <= upper)) return;
    if (item.lp_off + size != run_start) {
      copy_run();
      run_size = 0;
    }
    run_start = item.lp_off;
    run_size += size;
    upper -= size;
    item.lp_off = upper;
    store_value(get_line_pointer_address(number), item);
  }
  copy_run();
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
