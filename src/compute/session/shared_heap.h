#pragma once

#include <absl/hash/hash.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <string>
#include <string_view>

// A heap that has the same address in every process of a compute, so that it can hold C++ containers.
// Allocation is safe from any process; the containers need their own synchronization.

namespace baton::compute::session {

/// Call it from _PG_init.
void init_shared_heap();

/// Returns null if the heap is exhausted.
void* try_allocate_shared(size_t size_bytes);
/// Raises FATAL if the heap is exhausted.
void* allocate_shared(size_t size_bytes);
void free_shared(void* memory);

template <class Value>
struct SharedAllocator {
  using value_type = Value;

  SharedAllocator() = default;
  template <class Other>
  SharedAllocator(const SharedAllocator<Other>& /*other*/) {}

  Value* allocate(size_t count) { return static_cast<Value*>(allocate_shared(count * sizeof(Value))); }
  void deallocate(Value* values, size_t /*count*/) { free_shared(values); }
  bool operator==(const SharedAllocator&) const = default;
};

using SharedString = std::basic_string<char, std::char_traits<char>, SharedAllocator<char>>;

template <class Key, class Value, class Hash = boost::hash<Key>>
using SharedMap = boost::unordered_flat_map<Key, Value, Hash, std::equal_to<>,
                                            SharedAllocator<std::pair<const Key, Value>>>;

struct StringHash : absl::Hash<std::string_view> {
  using is_transparent = void;
};

}  // namespace baton::compute::session
