#pragma once

#include <algorithm>
#include <string_view>

#include "common/bytes.h"

namespace baton::wal {

/// Reads consecutive fields of untrusted bytes. A read beyond the end returns zeros or an empty view and sets
/// has_overrun, so one check after a group of reads suffices.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : remaining_(bytes) {}

  std::string_view read_bytes(size_t size_bytes) {
    if (size_bytes > remaining_.size()) [[unlikely]] {
      has_overrun_ = true;
      remaining_ = {};
      return {};
    }
    const std::string_view bytes(remaining_.data(), size_bytes);
    remaining_.remove_prefix(size_bytes);
    return bytes;
  }

  /// `size_bytes` is below sizeof(Value) for structures that WAL stores without their trailing padding.
  template <class Value, size_t size_bytes = sizeof(Value)>
  Value read_value() {
    static_assert(size_bytes <= sizeof(Value));
    Value value{};
    const std::string_view bytes = read_bytes(size_bytes);
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), size_bytes);
    return value;
  }

  /// Reads a 32-bit element count and that many elements.
  std::string_view read_counted_array(size_t element_size_bytes) {
    return read_bytes(read_value<uint32_t>() * element_size_bytes);
  }

  /// Reads up to and including a zero byte, which the result omits.
  std::string_view read_terminated_string() {
    const std::string_view text = read_bytes(remaining_.find('\0'));
    read_bytes(1);
    return text;
  }

  [[nodiscard]] std::string_view get_remaining() const { return remaining_; }
  [[nodiscard]] bool has_overrun() const { return has_overrun_; }

 private:
  std::string_view remaining_;
  bool has_overrun_ = false;
};

/// Calls `visit` with each element of a possibly unaligned array.
template <class Value, class Visitor>
void for_each_value(std::string_view array, Visitor visit) {
  for (size_t offset = 0; offset + sizeof(Value) <= array.size(); offset += sizeof(Value)) {
    visit(load_value<Value>(array.data() + offset));
  }
}

}  // namespace baton::wal
