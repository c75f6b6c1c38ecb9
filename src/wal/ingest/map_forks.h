#pragma once

#include <array>

#include "wal/ingest/relation_sizes.h"
#include "wal/redo/page_delta.h"

// What heap records and truncations do to the visibility map and the free space map.
namespace baton::wal {

/// Sets or clears the bits of one heap block.
struct VisibilityChange {
  PageKey map_page;
  uint16_t offset = 0;
  uint8_t mask = 0;
  uint8_t value = 0;
};

/// An update changes up to two heap blocks.
struct VisibilityChanges {
  size_t count = 0;
  std::array<VisibilityChange, 2> storage;

  [[nodiscard]] std::span<const VisibilityChange> get_all() const { return {storage.data(), count}; }
};

/// Replaces `changes` with those of `record`, whether or not it references the map's pages.
Status find_visibility_changes(const Record& record, VisibilityChanges& changes);

/// Shrinks the map `fork`, if it exists, to describe `heap_block_count` blocks.
void truncate_map_fork(const PageKey& fork, uint32_t heap_block_count, Lsn lsn, RelationSizes& sizes,
                       VersionSink& sink);

uint32_t get_visibility_map_block(uint32_t heap_block);

}  // namespace baton::wal
