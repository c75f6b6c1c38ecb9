#include "compute/storage/fork_sizes.h"

#include <algorithm>

#include "compute/storage/file_cache.h"
#include "compute/storage/remote_calls.h"
#include "compute/storage/shared_state.h"

namespace baton::compute {
namespace {

constexpr auto kLastFork = static_cast<uint32_t>(KeyKind::kInitFork);

LastWrittenLsns& get_lsns() { return storage.shared->last_written_lsns; }

void invalidate_relation(const ForkId& fork, Lsn lsn) {
  get_lsns().raise_relation_lsn(fork, lsn);
  invalidate_cached_relation(fork);
}

SizeCall make_size_call(const ForkId& fork) {
  return {.fork = fork, .position = make_read_position(get_read_lsn(), get_lsns().get_size_lsn(fork))};
}

/// Returns the current size.
ForkSize cache_fetched_size(const SizeCall& call) {
  ForkSize size = call.size;
  // A change raises the LSN before it updates the entry. So a slow reply neither overwrites a newer entry
  // nor takes the place of one that was evicted meanwhile.
  storage.size_cache->update_size(call.fork, [&](std::optional<ForkSize> current) -> std::optional<ForkSize> {
    if (current) return size = *current;
    if (get_lsns().get_size_lsn(call.fork) > call.position.not_modified_since) return std::nullopt;
    return size;
  });
  return size;
}

}  // namespace

ForkSize get_fork_size(const ForkId& fork) {
  if (const auto cached = storage.size_cache->find_size(fork)) return *cached;
  SizeCall call = make_size_call(fork);
  fetch_fork_sizes({&call, 1});
  return cache_fetched_size(call);
}

void prefetch_fork_sizes(std::span<const ForkId> forks) {
  std::array<SizeCall, kMaxSizeBatchCount> calls;
  size_t call_count = 0;
  for (const ForkId& fork : forks) {
    if (!storage.size_cache->find_size(fork)) calls.at(call_count++) = make_size_call(fork);
  }
  fetch_fork_sizes({calls.data(), call_count});
  std::ranges::for_each(std::span(calls.data(), call_count), cache_fetched_size);
}

void record_creation(const ForkId& fork, Lsn lsn) {
  if (fork != fork.get_main_fork()) {
    record_minimum_size(fork, 0, lsn);
    return;
  }
  invalidate_relation(fork, lsn);
  for (ForkId other = fork; other.fork <= kLastFork; ++other.fork) {
    storage.size_cache->set_size(other, ForkSize{.exists = other == fork});
  }
}

void record_extension(const ForkId& fork, uint32_t block_count, Lsn lsn) {
  get_lsns().raise_size_lsn(fork, lsn);
  storage.size_cache->update_size(fork, [&](std::optional<ForkSize> current) {
    return ForkSize{true, std::max(block_count, current.value_or(ForkSize()).block_count)};
  });
}

void record_minimum_size(const ForkId& fork, uint32_t block_count, Lsn lsn) {
  const auto cached = storage.size_cache->find_size(fork);
  if (cached && cached->exists && cached->block_count >= block_count) return;
  get_lsns().raise_size_lsn(fork, lsn);
  storage.size_cache->update_size(fork, [&](std::optional<ForkSize> current) {
    if (current) current = ForkSize{true, std::max(block_count, current->block_count)};
    return current;
  });
}

void record_truncation(const ForkId& fork, uint32_t block_count, Lsn lsn) {
  invalidate_relation(fork, lsn);
  storage.size_cache->set_size(fork, ForkSize{true, block_count});
}

void record_drop(const ForkId& fork, Lsn lsn) {
  invalidate_relation(fork, lsn);
  storage.size_cache->set_size(fork, std::nullopt);
}

}  // namespace baton::compute
