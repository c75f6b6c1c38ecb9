#pragma once

#include <bit>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace baton {

static_assert(std::endian::native == std::endian::little, "all binary formats are little-endian");

/// Reads a `Value` from possibly unaligned memory. The caller checks the bounds.
template <class Value>
  requires std::is_trivially_copyable_v<Value>
Value load_value(const char* source) {
  Value value;
  std::memcpy(&value, source, sizeof(value));
  return value;
}

template <class Value>
  requires std::is_trivially_copyable_v<Value>
std::string_view view_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

template <class Value>
void append_value(std::string& output, const Value& value) {
  output.append(view_bytes(value));
}

}  // namespace baton
