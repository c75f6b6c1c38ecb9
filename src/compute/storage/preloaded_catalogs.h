#pragma once

#include <cstdint>
#include <span>

namespace baton::compute {

struct PreloadedCatalog {
  uint32_t oid = 0;
  /// The limit on the blocks to load. The rows of built-in objects are in the first ones.
  uint32_t block_count = 8;
};

inline constexpr size_t kMaxPreloadedCatalogCount = 96;

/// Returns shared and per-database catalogs and indexes, the most important first.
std::span<const PreloadedCatalog> list_preloaded_catalogs();

}  // namespace baton::compute
