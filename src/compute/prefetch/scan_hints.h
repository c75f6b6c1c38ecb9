#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace baton::compute {

/// Returns the `Progress` of one of this process's latest scans, or a new one. It is only a hint: `scan` is
/// never dereferenced, and may name a later scan at the same address.
template <class Progress>
Progress& get_scan_progress(const void* scan) {
  struct Entry {
    const void* scan = nullptr;
    uint64_t last_use = 0;
    Progress progress;
  };
  static std::array<Entry, 8> entries;
  static uint64_t use_count = 0;
  Entry* entry = std::ranges::find(entries, scan, &Entry::scan);
  if (entry == entries.end()) {
    entry = std::ranges::min_element(entries, {}, &Entry::last_use);
    *entry = {.scan = scan};
  }
  entry->last_use = ++use_count;
  return entry->progress;
}

}  // namespace baton::compute
