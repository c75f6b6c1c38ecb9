#include "compute/storage/cache_fill.h"

#include <bit>
#include <vector>

#include "compute/storage/cache_worker.h"
#include "compute/storage/file_cache.h"
#include "compute/storage/remote_calls.h"
#include "compute/storage/shared_state.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

namespace baton::compute {
namespace {

/// Divides a shard's stripe.
constexpr uint32_t kExtentBlockCount = 32;
/// An extent is queued once this many different pages of it have missed.
constexpr int kMissThreshold = 3;
/// Demand reads load a smaller relation about as fast.
constexpr uint32_t kMinRelationBlockCount = 4096;
constexpr size_t kConcurrentExtentCount = 8;
constexpr Duration kFetchTimeout = 2s;

struct Extent {
  ForkId fork;
  uint32_t first_block = 0;
};

struct SharedFillState {
  /// An extent's hash above the mask of its missed pages. Extents displace each other, so misses that are
  /// spread over far more data than the cache holds seldom reach the threshold.
  std::array<std::atomic<uint64_t>, 32768> misses;
  /// A ring, under `queue_lock`.
  std::array<Extent, 4096> queue;
  uint64_t queued_count;
  uint64_t taken_count;
};

SharedFillState* state = nullptr;
LWLockPadded* queue_lock = nullptr;

bool queue_extent(const Extent& extent) {
  LWLockAcquire(&queue_lock->lock, LW_EXCLUSIVE);
  const bool has_room = state->queued_count - state->taken_count < state->queue.size();
  if (has_room) state->queue[state->queued_count++ % state->queue.size()] = extent;
  LWLockRelease(&queue_lock->lock);
  return has_room;
}

std::optional<Extent> take_extent() {
  std::optional<Extent> extent;
  LWLockAcquire(&queue_lock->lock, LW_EXCLUSIVE);
  if (state->taken_count < state->queued_count)
    extent = state->queue[state->taken_count++ % state->queue.size()];
  LWLockRelease(&queue_lock->lock);
  return extent;
}

struct Fetch {
  ForkId fork;
  std::vector<uint32_t> blocks;
  ReadPosition position;
  PageServerClient::CallId call_id = 0;
};

std::optional<Fetch> start_fetch(const Extent& extent) {
  const ForkId& fork = extent.fork;
  Fetch fetch{.fork = fork, .position = make_read_position(get_read_lsn(), Lsn())};
  for (uint32_t offset = 0; offset < kExtentBlockCount; ++offset) {
    const uint32_t block = extent.first_block + offset;
    const Lsn written_lsn = storage.shared->last_written_lsns.get_page_lsn(fork, block);
    if (written_lsn > fetch.position.request_lsn || is_page_cached(fork, block) ||
        is_page_buffered(fork, block))
      continue;
    fetch.position.not_modified_since = std::max(fetch.position.not_modified_since, written_lsn);
    fetch.blocks.push_back(block);
  }
  if (fetch.blocks.empty()) return std::nullopt;
  proto::GetPagesRequest request;
  fill_fork(*request.mutable_fork(), fork);
  fill_position(*request.mutable_position(), fetch.position);
  request.mutable_blocks()->Assign(fetch.blocks.begin(), fetch.blocks.end());
  request.set_is_prefetch(true);
  PageServerClient& client = get_pageserver_client();
  fetch.call_id = client.start_call(
      get_shard_index(fork.get_page_key(extent.first_block), client.get_shard_count()), std::move(request));
  return fetch;
}

void finish_fetch(const Fetch& fetch, TimePoint deadline) {
  using CallState = PageServerClient::CallState;
  PageServerClient& client = get_pageserver_client();
  CallState call_state = client.advance_call(fetch.call_id);
  while (call_state == CallState::kPending && Clock::now() < deadline && !InterruptPending)
    call_state = client.advance_call(fetch.call_id);
  for (size_t index = 0; call_state == CallState::kSucceeded && index < fetch.blocks.size(); ++index) {
    PGAlignedBlock page;
    client.get_reply(fetch.call_id).payload.copy(page.data, kPageSize, index * kPageSize);
    if (store_fetched_page(fetch.fork, fetch.blocks[index], page.data, fetch.position.not_modified_since))
      ++storage.shared->counters.pages_filled;
  }
  client.erase_call(fetch.call_id);
}

}  // namespace

void init_cache_fill() {
  register_zeroed_memory("baton cache fill", &state);
  register_locks("baton cache fill queue", &queue_lock, 1);
}

void record_cache_miss(const ForkId& fork, uint32_t block) {
  if (state == nullptr || !can_cache_grow() ||
      storage.size_cache->find_size(fork).value_or(ForkSize()).block_count < kMinRelationBlockCount)
    return;
  const uint32_t offset = block % kExtentBlockCount;
  const uint64_t hash = fork.compute_hash(block - offset);
  const size_t entry_count =
      std::min<size_t>(get_cache_capacity() / kExtentBlockCount + 1, state->misses.size());
  // Concurrent updates may lose a miss.
  std::atomic<uint64_t>& entry = state->misses[hash % entry_count];
  const uint64_t previous = entry;
  const uint32_t mask = (previous >> 32 == hash >> 32 ? static_cast<uint32_t>(previous) : 0) | 1U << offset;
  const bool is_queued = std::popcount(mask) >= kMissThreshold && queue_extent({fork, block - offset});
  entry = is_queued ? 0 : hash >> 32 << 32 | mask;
  if (is_queued) start_cache_worker();
}

uint32_t fill_queued_extents() {
  std::vector<Fetch> fetches;
  while (fetches.size() < kConcurrentExtentCount) {
    const std::optional<Extent> extent = take_extent();
    if (!extent) break;
    if (auto fetch = can_cache_grow() ? start_fetch(*extent) : std::nullopt)
      fetches.push_back(std::move(*fetch));
  }
  uint32_t page_count = 0;
  for (const TimePoint deadline = Clock::now() + kFetchTimeout; const Fetch& fetch : fetches) {
    finish_fetch(fetch, deadline);
    page_count += fetch.blocks.size();
  }
  return page_count;
}

}  // namespace baton::compute
