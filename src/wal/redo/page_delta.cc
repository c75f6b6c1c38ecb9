#include "wal/redo/page_delta.h"

#include "wal/page_layout.h"
#include "wal/record/byte_reader.h"

namespace baton::wal {
namespace {

/// An operation starts with 16 bits: its code in the upper 3 and a page offset or slot in the lower 13.
enum class Operation : uint16_t { kWriteBits = 0, kWriteWord = 1, kZeroTail = 2, kTruncateFreeSpace = 3 };
constexpr int kOffsetBitCount = 13;
static_assert(kPageSize == 1 << kOffsetBitCount);

uint16_t encode_operation(Operation operation, uint16_t offset) {
  return static_cast<uint16_t>(operation) << kOffsetBitCount | offset;
}

void truncate_free_space_tree(PageBytes page, size_t slot) {
  constexpr size_t kNodeCount = NodesPerPage;
  constexpr size_t kInnerNodeCount = NonLeafNodesPerPage;
  auto* const nodes = reinterpret_cast<uint8_t*>(page.last<kNodeCount>().data());
  std::fill(nodes + kInnerNodeCount + slot, nodes + kNodeCount, 0);
  const auto get_node = [&](size_t index) { return index < kNodeCount ? nodes[index] : uint8_t{0}; };
  for (size_t index = kInnerNodeCount; index-- > 0;) {
    nodes[index] = std::max(get_node(2 * index + 1), get_node(2 * index + 2));
  }
}

}  // namespace

void PageDelta::write_bits(uint16_t offset, uint8_t mask, uint8_t value) {
  append_value(
      bytes_, encode_operation(Operation::kWriteBits, offset) | uint32_t{mask} << 16 | uint32_t{value} << 24);
}

void PageDelta::write_word(uint16_t offset, uint32_t value) {
  append_value(bytes_, encode_operation(Operation::kWriteWord, offset));
  append_value(bytes_, value);
}

void PageDelta::zero_tail(uint16_t offset) {
  append_value(bytes_, encode_operation(Operation::kZeroTail, offset));
}

void PageDelta::truncate_free_space(uint16_t slot) {
  append_value(bytes_, encode_operation(Operation::kTruncateFreeSpace, slot));
}

Status apply_page_delta(KeyKind kind, std::string_view delta, Lsn lsn, PageBytes page) {
  const bool is_relation_page = kind <= KeyKind::kInitFork;
  if (is_relation_page && is_page_new(page)) initialize_page(page);
  bool has_changed_bits = false;
  bool is_valid = true;
  ByteReader reader(delta);
  while (is_valid && !reader.get_remaining().empty()) {
    const auto head = reader.read_value<uint16_t>();
    const auto operation = static_cast<Operation>(head >> kOffsetBitCount);
    const size_t offset = head % kPageSize;
    if (operation == Operation::kWriteBits) {
      const auto [mask, value] = reader.read_value<std::array<char, 2>>();
      has_changed_bits |= ((page[offset] ^ value) & mask) != 0;
      page[offset] = static_cast<char>((page[offset] & ~mask) | (value & mask));
    } else if (operation == Operation::kWriteWord && offset + sizeof(uint32_t) <= kPageSize) {
      store_value(page.data() + offset, reader.read_value<uint32_t>());
    } else if (operation == Operation::kZeroTail) {
      std::ranges::fill(page.subspan(offset), 0);
    } else if (operation == Operation::kTruncateFreeSpace && offset < LeafNodesPerPage) {
      truncate_free_space_tree(page, offset);
    } else {
      is_valid = false;
    }
  }
  if (!is_valid || reader.has_overrun()) {
    return make_error(StatusCode::kDataLoss, "malformed page delta of {} bytes at {}", delta.size(), lsn);
  }
  // PostgreSQL advances the LSN of a visibility map page only when a bit changes.
  if (is_relation_page && has_changed_bits) set_page_lsn(page, lsn);
  return OkStatus();
}

}  // namespace baton::wal
