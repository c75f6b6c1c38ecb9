#pragma once

#include <cstdint>
#include <vector>

namespace baton::compute::gateway {

/// Allocates slots of an array. It reuses the latest freed index, so few pages of the array are touched.
class IndexAllocator {
 public:
  uint32_t allocate_index() {
    if (free_indexes_.empty()) return end_index_++;
    const uint32_t index = free_indexes_.back();
    free_indexes_.pop_back();
    return index;
  }
  void free_index(uint32_t index) { free_indexes_.push_back(index); }
  [[nodiscard]] size_t get_allocated_count() const { return end_index_ - free_indexes_.size(); }

 private:
  uint32_t end_index_ = 0;
  std::vector<uint32_t> free_indexes_;
};

}  // namespace baton::compute::gateway
