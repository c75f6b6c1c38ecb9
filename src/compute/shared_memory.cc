#include "compute/shared_memory.h"

#include <vector>

#include "compute/postgres_api.h"

namespace baton::compute {
namespace {

struct Region {
  const char* name;
  std::function<size_t()> get_size_bytes;
  std::function<void(std::span<char>)> initialize;
};

std::vector<Region> regions;
shmem_request_hook_type previous_request_hook = nullptr;
shmem_startup_hook_type previous_startup_hook = nullptr;

void request_regions() {
  if (previous_request_hook != nullptr) previous_request_hook();
  for (const Region& region : regions) RequestAddinShmemSpace(CACHELINEALIGN(region.get_size_bytes()));
}

void initialize_regions() {
  if (previous_startup_hook != nullptr) previous_startup_hook();
  for (const Region& region : regions) {
    const size_t size_bytes = region.get_size_bytes();
    bool is_found = false;
    region.initialize({static_cast<char*>(ShmemInitStruct(region.name, size_bytes, &is_found)), size_bytes});
  }
}

}  // namespace

void register_shared_memory(const char* name, std::function<size_t()> get_size_bytes,
                            std::function<void(std::span<char>)> initialize) {
  if (regions.empty()) {
    previous_request_hook = std::exchange(shmem_request_hook, request_regions);
    previous_startup_hook = std::exchange(shmem_startup_hook, initialize_regions);
  }
  regions.push_back({name, std::move(get_size_bytes), std::move(initialize)});
}

}  // namespace baton::compute
