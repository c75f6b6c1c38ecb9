#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// A set of relation numbers in at most 128 KiB: a bitmap of the numbers modulo 2^20, without trailing zeros.

namespace baton::wal {

inline size_t get_filter_byte_index(uint32_t relation) { return relation % (1 << 20) / 8; }

inline void add_relation_to_filter(std::string& filter, uint32_t relation) {
  const size_t index = get_filter_byte_index(relation);
  if (filter.size() <= index) filter.resize(index + 1);
  filter[index] = static_cast<char>(filter[index] | 1 << relation % 8);
}

inline bool may_contain_relation(std::string_view filter, uint32_t relation) {
  const size_t index = get_filter_byte_index(relation);
  return index < filter.size() && (filter[index] & 1 << relation % 8) != 0;
}

}  // namespace baton::wal
