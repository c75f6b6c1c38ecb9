#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "pageserver/layer/layer_store.h"
#include "pageserver/store/memtable.h"
#include "pageserver/store/value_cache.h"

namespace baton::pageserver {

/// One timeline shard's data at one moment. Compaction and garbage collection publish a new view and
/// leave this one readable.
struct View {
  TimelineId timeline;
  ShardId shard;
  RunList runs;
  /// Oldest first. They may overlap the runs.
  std::vector<MemtablePtr> memtables;
  /// The part of the next base run that has been written, or null. It has the keys below `pending_end_key`.
  RunPtr pending_base;
  PageKey pending_end_key;
};

using ViewPtr = std::shared_ptr<const View>;

/// The part of wal::PageRebuilder that the page server uses.
class Redo {
 public:
  virtual ~Redo() = default;
  virtual Status rebuild_page(TimelineId timeline, const PageKey& key, std::span<const Version> versions,
                              std::span<char, kPageSize> page) = 0;
  [[nodiscard]] virtual bool is_blocking(const PageKey& key, std::span<const Version> versions) const = 0;
};

inline constexpr uint64_t kMaxKeptGarbagePercent = 12;

/// What reading and writing any timeline's layers takes. All members are thread-safe.
struct Storage {
  LayerStore& layers;
  ValueCache& values;
  Redo& redo;
  uint64_t max_layer_bytes = 0;
  /// A seal writes bulk layers for each dense range of this many new pages.
  size_t min_bulk_page_count = SIZE_MAX;
  /// A base run rewrites a layer once the garbage in its key range reaches this share of its size.
  uint64_t max_kept_garbage_percent = kMaxKeptGarbagePercent;
};

}  // namespace baton::pageserver
