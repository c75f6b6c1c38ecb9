#pragma once

#include "wal/page_layout.h"

namespace baton::wal {

/// Bounds-checked access to the line pointers and items of a page, with the results of PostgreSQL's
/// bufpage.c. An invalid operation does nothing and sets has_failed, so one check at the end of a record
/// suffices. Item numbers start at 1.
class SlottedPage {
 public:
  /// Fails if the page is uninitialized or its header is inconsistent.
  explicit SlottedPage(PageBytes bytes) : bytes_(bytes) {
    std::memcpy(&header_, bytes.data(), SizeOfPageHeaderData);
    const bool is_valid = header_.pd_lower >= SizeOfPageHeaderData && header_.pd_lower <= header_.pd_upper &&
                          header_.pd_upper <= header_.pd_special && header_.pd_special <= kPageSize &&
                          header_.pd_lower % sizeof(ItemIdData) == 0;
    if (!require(is_valid)) header_.pd_lower = header_.pd_upper = header_.pd_special = SizeOfPageHeaderData;
  }

  /// Returns `condition`, and fails if it is false.
  bool require(bool condition) {
    has_failed_ |= !condition;
    return condition;
  }
  [[nodiscard]] bool has_failed() const { return has_failed_; }

  /// Changes of the header reach the page only through this call.
  void store_header() { std::memcpy(bytes_.data(), &header_, SizeOfPageHeaderData); }

  void set_flag(uint16_t flag, bool is_set) {
    header_.pd_flags = is_set ? header_.pd_flags | flag : header_.pd_flags & ~flag;
  }

  /// Lowers the hint that says from which transaction id on pruning is useful.
  void mark_prunable(uint32_t xid) {
    if (header_.pd_prune_xid == InvalidTransactionId ||
        static_cast<int32_t>(xid - header_.pd_prune_xid) < 0) {
      header_.pd_prune_xid = xid;
    }
  }

  [[nodiscard]] size_t get_item_count() const {
    return (header_.pd_lower - SizeOfPageHeaderData) / sizeof(ItemIdData);
  }

  void set_line_pointer(size_t number, ItemIdData line_pointer) {
    if (require(number - 1 < get_item_count())) store_value(get_line_pointer_address(number), line_pointer);
  }

  /// Returns the bytes of an item, or an empty span if it has fewer than `min_size` bytes, which is not 0.
  std::span<char> get_item(size_t number, size_t min_size) {
    if (!require(number - 1 < get_item_count())) return {};
    const ItemIdData item = load_line_pointer(number);
    if (!require(item.lp_len >= min_size && is_in_item_area(item.lp_off, item.lp_len))) return {};
    return bytes_.subspan(item.lp_off, item.lp_len);
  }

  /// Returns the special space, or an empty span unless it has `size` bytes.
  std::span<char> get_special_space(size_t size) {
    return require(header_.pd_special + size == kPageSize) ? bytes_.last(size) : std::span<char>();
  }

  /// Adds an item under an unused or new line pointer and returns its uninitialized bytes, as heap pages do.
  std::span<char> allocate_item(size_t number, size_t size);
  /// Adds an item and increases the numbers of the items from `number` on, as index pages do.
  void insert_item(size_t number, std::string_view item);
  void append_item(std::string_view item) { insert_item(get_item_count() + 1, item); }
  /// Replaces an index page's item with one that is at most as large.
  void shrink_item(size_t number, std::string_view item);
  /// Removes items from an index page, and renumbers the others. `numbers` is an ascending OffsetNumber
  /// array.
  void delete_items(std::string_view numbers);

  /// Moves the items to the end of the page, in the order of their numbers, and removes unused line pointers
  /// at the end of the array.
  void compact_items();
  /// Removes unused line pointers at the end of the array, down to `min_item_count`.
  void truncate_line_pointers(size_t min_item_count);

 private:
  /// PageHeaderData without its flexible array, which a member cannot have.
  struct Header {
    PageXLogRecPtr pd_lsn;
    uint16_t pd_checksum, pd_flags, pd_lower, pd_upper, pd_special, pd_pagesize_version;
    TransactionId pd_prune_xid;
  };
  static_assert(sizeof(Header) == SizeOfPageHeaderData);

  [[nodiscard]] char* get_line_pointer_address(size_t number) const {
    return bytes_.data() + SizeOfPageHeaderData + (number - 1) * sizeof(ItemIdData);
  }
  [[nodiscard]] ItemIdData load_line_pointer(size_t number) const {
    return load_value<ItemIdData>(get_line_pointer_address(number));
  }
  [[nodiscard]] bool is_in_item_area(size_t offset, size_t size) const {
    return offset >= header_.pd_upper && offset + size <= header_.pd_special;
  }
  void close_gap(size_t offset, size_t size);
  void delete_item(size_t number);
  std::span<char> reserve_space(size_t number, size_t size, bool adds_line_pointer);

  PageBytes bytes_;
  Header header_{};
  bool has_failed_ = false;
};

}  // namespace baton::wal
