#include "compute/log/commit_stamps.h"

#include <algorithm>
#include <array>
#include <memory>

#include "compute/shared_memory.h"

#include "compute/postgres_api.h"

extern "C" {
#include "storage/buf_internals.h"
}

namespace baton::compute {
namespace {

std::array<std::atomic<uint64_t>, 4096>* transaction_stamps = nullptr;
std::span<std::atomic<uint64_t>> page_stamps;

}  // namespace

void init_commit_stamps() {
  register_shared_state("baton transaction stamps", &transaction_stamps);
  register_shared_memory(
      "baton page stamps", [] { return std::clamp(NBuffers / 2, 4096, 65536) * sizeof(uint64_t); },
      [](std::span<char> memory) {
        page_stamps = {reinterpret_cast<std::atomic<uint64_t>*>(memory.data()),
                       memory.size() / sizeof(uint64_t)};
        std::ranges::uninitialized_value_construct(page_stamps);
      });
}

std::atomic<uint64_t>& get_transaction_stamp(uint32_t xid) {
  return (*transaction_stamps)[xid % transaction_stamps->size()];
}

std::atomic<uint64_t>& get_page_stamp(int buffer) {
  const BufferTag& tag = GetBufferDescriptor(buffer - 1)->tag;
  const uint32_t fork_hash = (tag.relNumber * (MAX_FORKNUM + 1) + tag.forkNum) * 0x85EBCA6BU;
  const uint32_t hash = (fork_hash + tag.blockNum) * 0x9E3779B1U;
  return page_stamps[hash * page_stamps.size() >> 32];
}

}  // namespace baton::compute
