#include "wal/ingest/map_forks.h"

#include "wal/postgres_headers.h"
#include "wal/record/byte_reader.h"

namespace baton::wal {
namespace {

constexpr uint32_t kMapContentOffset = MAXALIGN(SizeOfPageHeaderData);
constexpr uint32_t kHeapBlocksPerByte = 8 / BITS_PER_HEAPBLOCK;
constexpr uint32_t kHeapBlocksPerMapPage = (kPageSize - kMapContentOffset) * kHeapBlocksPerByte;

uint16_t get_map_offset(uint32_t heap_block) {
  return kMapContentOffset + heap_block % kHeapBlocksPerMapPage / kHeapBlocksPerByte;
}

uint32_t get_map_shift(uint32_t heap_block) { return heap_block % kHeapBlocksPerByte * BITS_PER_HEAPBLOCK; }

/// Collects the changes of one record. `block_id` names the reference to the heap block.
class ChangeCollector {
 public:
  ChangeCollector(const Record& record, VisibilityChanges& changes)
      : record_(record), reader_(record.main_data), changes_(changes) {}

  void collect_heap_changes() {
    switch (record_.info & XLOG_HEAP_OPMASK) {
      case XLOG_HEAP_INSERT:
        return clear_if_flagged(offsetof(xl_heap_insert, flags), XLH_INSERT_ALL_VISIBLE_CLEARED);
      case XLOG_HEAP_DELETE:
        return clear_if_flagged(offsetof(xl_heap_delete, flags), XLH_DELETE_ALL_VISIBLE_CLEARED);
      case XLOG_HEAP_LOCK:
        return clear_if_flagged(offsetof(xl_heap_lock, flags), XLH_LOCK_ALL_FROZEN_CLEARED,
                                VISIBILITYMAP_ALL_FROZEN);
      case XLOG_HEAP_UPDATE:
      case XLOG_HEAP_HOT_UPDATE:
        return collect_update_changes();
      default:
        return;
    }
  }

  void collect_heap2_changes() {
    constexpr uint8_t kVisibleHeapBlockId = 1;
    switch (record_.info & XLOG_HEAP_OPMASK) {
      case XLOG_HEAP2_MULTI_INSERT:
        return clear_if_flagged(offsetof(xl_heap_multi_insert, flags), XLH_INSERT_ALL_VISIBLE_CLEARED);
      case XLOG_HEAP2_LOCK_UPDATED:
        return clear_if_flagged(offsetof(xl_heap_lock_updated, flags), XLH_LOCK_ALL_FROZEN_CLEARED,
                                VISIBILITYMAP_ALL_FROZEN);
      case XLOG_HEAP2_VISIBLE: {
        const uint8_t bits = read_flags(offsetof(xl_heap_visible, flags)) & VISIBILITYMAP_VALID_BITS;
        return add_change(kVisibleHeapBlockId, bits, bits);
      }
      default:
        return;
    }
  }

  [[nodiscard]] bool is_valid() const { return has_blocks_ && !reader_.has_overrun(); }

 private:
  uint8_t read_flags(size_t offset) {
    reader_.read_bytes(offset);
    return reader_.read_value<uint8_t>();
  }

  void clear_if_flagged(size_t flags_offset, uint8_t flag, uint8_t bits = VISIBILITYMAP_VALID_BITS) {
    if ((read_flags(flags_offset) & flag) != 0) add_change(0, bits, 0);
  }

  void collect_update_changes() {
    const uint8_t flags = read_flags(offsetof(xl_heap_update, flags));
    if ((flags & XLH_UPDATE_OLD_ALL_VISIBLE_CLEARED) != 0) {
      const bool has_old_block = record_.find_block(HEAP_UPDATE_BLKREF_HEAP_OLD) != nullptr;
      add_change(has_old_block ? HEAP_UPDATE_BLKREF_HEAP_OLD : HEAP_UPDATE_BLKREF_HEAP_NEW,
                 VISIBILITYMAP_VALID_BITS, 0);
    }
    if ((flags & XLH_UPDATE_NEW_ALL_VISIBLE_CLEARED) != 0) {
      add_change(HEAP_UPDATE_BLKREF_HEAP_NEW, VISIBILITYMAP_VALID_BITS, 0);
    }
  }

  void add_change(uint8_t block_id, uint8_t mask, uint8_t value) {
    const BlockReference* const heap_block = record_.find_block(block_id);
    if (heap_block == nullptr) {
      has_blocks_ = false;
      return;
    }
    const uint32_t block = heap_block->key.block;
    VisibilityChange& change = changes_.storage[changes_.count++];
    change = {heap_block->key, get_map_offset(block), static_cast<uint8_t>(mask << get_map_shift(block)),
              static_cast<uint8_t>(value << get_map_shift(block))};
    change.map_page.kind = KeyKind::kVisibilityMapFork;
    change.map_page.block = get_visibility_map_block(block);
  }

  const Record& record_;
  ByteReader reader_;
  VisibilityChanges& changes_;
  bool has_blocks_ = true;
};

/// Returns the map page that describes `heap_block`, and fills `delta` to reset its entries from that block
/// on, unless that block has the page's first entry.
uint32_t truncate_visibility_page(uint32_t heap_block, PageDelta& delta) {
  if (heap_block % kHeapBlocksPerMapPage != 0) {
    const uint16_t offset = get_map_offset(heap_block);
    delta.write_bits(offset, 0xFF << get_map_shift(heap_block), 0);
    if (offset + 1U < kPageSize) delta.zero_tail(offset + 1);
  }
  return get_visibility_map_block(heap_block);
}

uint32_t truncate_free_space_page(uint32_t heap_block, PageDelta& delta) {
  constexpr uint32_t kSlotCount = SlotsPerFSMPage;
  if (heap_block % kSlotCount != 0) delta.truncate_free_space(heap_block % kSlotCount);
  // The tree has three levels and is stored in depth-first order.
  const uint32_t leaf_index = heap_block / kSlotCount;
  return leaf_index + leaf_index / kSlotCount + 2;
}

}  // namespace

uint32_t get_visibility_map_block(uint32_t heap_block) { return heap_block / kHeapBlocksPerMapPage; }

Status find_visibility_changes(const Record& record, VisibilityChanges& changes) {
  changes.count = 0;
  ChangeCollector collector(record, changes);
  if (record.resource_manager == RM_HEAP_ID) collector.collect_heap_changes();
  if (record.resource_manager == RM_HEAP2_ID) collector.collect_heap2_changes();
  return collector.is_valid() ? OkStatus() : make_malformed_error(record);
}

void truncate_map_fork(const PageKey& fork, uint32_t heap_block_count, Lsn lsn, RelationSizes& sizes,
                       VersionSink& sink) {
  PageDelta delta;
  PageKey page = fork;
  page.block = fork.kind == KeyKind::kVisibilityMapFork ? truncate_visibility_page(heap_block_count, delta)
                                                        : truncate_free_space_page(heap_block_count, delta);
  const uint32_t old_size = sizes.find_size(fork).value_or(0);
  if (page.block >= old_size) return;
  const bool keeps_page = !delta.get_bytes().empty();
  if (keeps_page) sink.add_version(page, {lsn, VersionKind::kRecord, delta.get_bytes()});
  const uint32_t new_size = page.block + (keeps_page ? 1 : 0);
  if (new_size < old_size) sizes.set_size(fork, new_size, lsn, sink);
}

}  // namespace baton::wal
