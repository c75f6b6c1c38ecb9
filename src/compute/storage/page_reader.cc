#include "compute/storage/page_reader.h"

#include <algorithm>
#include <cstring>
#include <deque>
#include <span>

#include "compute/storage/cache_fill.h"
#include "compute/storage/file_cache.h"
#include "compute/storage/remote_calls.h"
#include "compute/storage/replica_redo.h"
#include "compute/storage/shared_state.h"
#include "compute/storage/spill_file.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

namespace baton::compute {
namespace {

constexpr uint32_t kMaxRequestBlocks = 32;
constexpr size_t kMaxQueuedRequests = 192;
constexpr uint64_t kColdStartBudgetBlocks = 2048;

struct PageRequest {
  ForkId fork;
  uint32_t shard_index = 0;
  ReadPosition position;
  PageServerClient::CallId call_id = 0;
  uint32_t block_count = 0;
  /// A block that was consumed or is stale is replaced with InvalidBlockNumber.
  std::array<BlockNumber, kMaxRequestBlocks> blocks = {};
  /// The bounds of `blocks`, which spare most searches.
  BlockNumber min_block = InvalidBlockNumber;
  BlockNumber max_block = 0;

  std::span<BlockNumber> get_blocks() { return {blocks.data(), block_count}; }
};

/// The requests that this process has sent, oldest first. A page occurs at most once, because a read checks
/// the position of only the first occurrence.
class RequestQueue {
 public:
  /// Valid until the queue changes.
  struct Slot {
    PageRequest* request = nullptr;
    size_t index = 0;
  };

  Slot find_slot(const ForkId& fork, BlockNumber block) {
    for (PageRequest& request : requests_) {
      if (block > request.max_block || block < request.min_block || request.fork != fork) continue;
      const auto blocks = request.get_blocks();
      const auto match = std::ranges::find(blocks, block);
      if (match != blocks.end()) return {&request, static_cast<size_t>(match - blocks.begin())};
    }
    return {};
  }

  void add_request(const PageRequest& request) {
    while (requests_.size() >= kMaxQueuedRequests || block_count_ + request.block_count > kMaxQueuedBlocks) {
      erase_request(requests_.front());
    }
    requests_.push_back(request);
    block_count_ += request.block_count;
  }

  void erase_slot(Slot slot) {
    const auto blocks = slot.request->get_blocks();
    blocks[slot.index] = InvalidBlockNumber;
    if (std::ranges::none_of(blocks, BlockNumberIsValid)) erase_request(*slot.request);
  }

  void erase_request(const PageRequest& request) {
    get_pageserver_client().erase_call(request.call_id);
    block_count_ -= request.block_count;
    requests_.erase(std::ranges::find(requests_, request.call_id, &PageRequest::call_id));
  }

  [[nodiscard]] size_t get_block_count() const { return block_count_; }

  void clear() {
    while (!requests_.empty()) erase_request(requests_.front());
  }

 private:
  std::deque<PageRequest> requests_;
  size_t block_count_ = 0;
};

RequestQueue& get_queue() {
  static auto* queue = new RequestQueue();
  return *queue;
}

ReadaheadPlanner readahead_planner;
LastRead last_read;
bool skips_next_readahead = false;

/// A new compute's connections have small congestion windows, and each lost packet delays a chain of reads.
bool is_cold_start() {
  const StorageCounters& counters = storage.shared->counters;
  return counters.pages_read < kColdStartBudgetBlocks && counters.pages_prefetched < kColdStartBudgetBlocks;
}

/// Combines the pages of one fork into as few requests as possible. Has a trivial destructor.
class RequestBatcher {
 public:
  RequestBatcher(const ForkId& fork, bool is_prefetch, bool accepts_compression = is_cold_start())
      : is_prefetch_(is_prefetch), accepts_compression_(accepts_compression), request_{.fork = fork} {}

  void add_unless_buffered(BlockNumber block) {
    if (run_if_not_buffered(request_.fork, block, [] {})) add_block(block);
  }

  /// Adds `block` unless the queue has its current version.
  void add_block(BlockNumber block) {
    const ForkId& fork = request_.fork;
    if (block <= request_.max_block && std::ranges::count(request_.get_blocks(), block) > 0) return;
    if (is_prefetch_ && prefetch_cached_page(fork, block)) return;
    Lsn last_written_lsn = storage.shared->last_written_lsns.get_page_lsn(fork, block);
    if (const auto slot = get_queue().find_slot(fork, block); slot.request) {
      // Not request_lsn: the page may have been dirty in shared buffers when a lagging server answered.
      if (last_written_lsn <= slot.request->position.not_modified_since) return;
      get_queue().erase_slot(slot);
    }
    if (last_written_lsn > read_lsn_) {
      if (is_prefetch_) return;
      if (storage.is_replica) last_written_lsn = refine_last_written_lsn(fork, block, last_written_lsn);
    }

    const ReadPosition position = make_read_position(read_lsn_, last_written_lsn);
    const uint32_t shard_index =
        get_shard_index(fork.get_page_key(block), get_pageserver_client().get_shard_count());
    if (request_.block_count == kMaxRequestBlocks || shard_index != request_.shard_index ||
        position.request_lsn != request_.position.request_lsn) {
      send_request();
    }
    request_.shard_index = shard_index;
    request_.position = {position.request_lsn,
                         std::max(position.not_modified_since, request_.position.not_modified_since)};
    request_.blocks[request_.block_count++] = block;
    request_.min_block = std::min(request_.min_block, block);
    request_.max_block = std::max(request_.max_block, block);
  }

  void send_request() {
    if (request_.block_count == 0) return;
    proto::GetPagesRequest message;
    fill_fork(*message.mutable_fork(), request_.fork);
    fill_position(*message.mutable_position(), request_.position);
    message.mutable_blocks()->Add(request_.get_blocks().begin(), request_.get_blocks().end());
    message.set_is_prefetch(is_prefetch_);
    message.set_accepts_compression(accepts_compression_);
    request_.call_id = get_pageserver_client().start_call(request_.shard_index, std::move(message));
    get_queue().add_request(request_);
    if (is_prefetch_) {
      storage.shared->counters.pages_prefetched += request_.block_count;
    } else {
      ++storage.shared->counters.round_trips;
      record_random_read();
      if (request_.fork.fork == MAIN_FORKNUM) record_cache_miss(request_.fork, request_.min_block);
    }
    request_ = {.fork = request_.fork};
  }

 private:
  bool is_prefetch_;
  bool accepts_compression_;
  Lsn read_lsn_ = get_read_lsn();
  PageRequest request_;
};

/// Collects prefetches of single pages, as from ANALYZE and bitmap scans, while earlier requests keep the
/// page server busy. Each request costs both sides more than several pages do.
class DeferredPrefetches {
 public:
  void add_block(const ForkId& fork, BlockNumber block) {
    if (fork != fork_ || block_count_ == blocks_.size()) send_blocks();
    fork_ = fork;
    blocks_[block_count_++] = block;
  }

  /// Sends the blocks once they are as many as the requested ones, or once one of them is `needed`.
  void send_if_due(const ForkId& fork, BlockRange needed) {
    const auto is_needed = [&](BlockNumber block) { return block - needed.first < needed.count; };
    if (block_count_ >= get_queue().get_block_count() ||
        (fork == fork_ && std::ranges::any_of(std::span(blocks_.data(), block_count_), is_needed))) {
      send_blocks();
    }
  }

  void clear() { block_count_ = 0; }

 private:
  void send_blocks() {
    if (block_count_ == 0) return;
    RequestBatcher batcher(fork_, true);
    for (const BlockNumber block : std::span(blocks_.data(), std::exchange(block_count_, 0)))
      batcher.add_block(block);
    batcher.send_request();
  }

  ForkId fork_;
  std::array<BlockNumber, kMaxRequestBlocks / 2> blocks_ = {};
  size_t block_count_ = 0;
};

DeferredPrefetches deferred_prefetches;

/// The pages that this transaction's readers have prefetched themselves and not yet read. It may forget some.
class AnnouncedPages {
 public:
  void add_page(const ForkId& fork, BlockNumber block) { get_entry(fork, block) = compute_hash(fork, block); }
  bool has_page(const ForkId& fork, BlockNumber block) {
    return get_entry(fork, block) == compute_hash(fork, block);
  }
  bool take_page(const ForkId& fork, BlockNumber block) {
    return has_page(fork, block) && std::exchange(get_entry(fork, block), 0) != 0;
  }
  void clear() { ++generation_; }

 private:
  [[nodiscard]] uint32_t compute_hash(const ForkId& fork, BlockNumber block) const {
    return fork.compute_hash(generation_) + block;
  }
  uint32_t& get_entry(const ForkId& fork, BlockNumber block) {
    return hashes_[compute_hash(fork, block) % hashes_.size()];
  }

  std::array<uint32_t, 4096> hashes_ = {};
  uint32_t generation_ = 0;
};

AnnouncedPages announced_pages;

/// Returns the aligned group around `block` until the compute has used its budget for a cold start. An
/// index's metapage, root and first leaves then take one round trip.
BlockRange plan_cold_read(BlockNumber block) {
  const auto group_blocks = static_cast<uint32_t>(storage_settings.cold_read_blocks);
  if (group_blocks == 0 || !is_cold_start()) return {};
  return {block - block % group_blocks, group_blocks};
}

void read_ahead(const ForkId& fork, BlockRange read, bool is_remote) {
  BlockRange range = readahead_planner.plan_readahead(fork, read, storage_settings.readahead_blocks,
                                                      announced_pages.take_page(fork, read.first));
  const bool is_scan = range.count > 0;
  if (!is_scan && is_remote) range = plan_cold_read(read.first);
  if (range.count == 0) return;
  const auto size = storage.size_cache->find_size(fork);
  const uint32_t end = std::min(range.first + range.count, size ? size->block_count : InvalidBlockNumber);
  RequestBatcher batcher(fork, true, !is_scan);
  for (BlockNumber block = range.first; block < end; ++block) batcher.add_unless_buffered(block);
  batcher.send_request();
}

/// Copies `block` from its request, whose position add_block has checked during this read.
void receive_page(const ForkId& fork, BlockNumber block, void* buffer) {
  // A prefetch can be so old that the history at its position has expired.
  bool may_be_prefetch = true;
  while (true) {
    RequestQueue::Slot slot = get_queue().find_slot(fork, block);
    if (!slot.request) {
      RequestBatcher batcher(fork, false);
      batcher.add_block(block);
      batcher.send_request();
      continue;
    }
    const PageServerClient::CallId call_id = slot.request->call_id;
    const bool has_reply =
        await_call(call_id, fork, /*repeats_refusal=*/std::exchange(may_be_prefetch, false));
    // An interrupt handler may have read pages during the wait.
    slot = get_queue().find_slot(fork, block);
    if (!slot.request || slot.request->call_id != call_id) continue;
    if (has_reply) {
      const std::string_view payload = get_pageserver_client().get_reply(call_id).payload;
      std::memcpy(buffer, payload.data() + slot.index * kPageSize, kPageSize);
      get_queue().erase_slot(slot);
      return;
    }
    get_queue().erase_request(*slot.request);
  }
}

/// `blocks` has at most kMaxRequestBlocks blocks.
void read_page_batch(const ForkId& fork, BlockRange blocks, void* const* buffers) {
  std::array<bool, kMaxRequestBlocks> is_remote = {};
  const bool skips_readahead = std::exchange(skips_next_readahead, false);
  bool are_all_spilled = true;
  deferred_prefetches.send_if_due(fork, blocks);
  RequestBatcher batcher(fork, false);
  for (uint32_t index = 0; index < blocks.count; ++index) {
    const BlockNumber block = blocks.first + index;
    if (read_spilled_page(fork, block, buffers[index])) continue;
    are_all_spilled = false;
    is_remote[index] = !read_cached_page(fork, block, buffers[index]);
    if (is_remote[index]) batcher.add_block(block);
  }
  batcher.send_request();

  const auto remote_count = std::ranges::count(is_remote, true);
  last_read = {fork, blocks.first, remote_count > 0};
  if (!skips_readahead && !are_all_spilled) read_ahead(fork, blocks, remote_count > 0);
  if (remote_count == 0) return;
  for (uint32_t index = 0; index < blocks.count; ++index) {
    if (is_remote[index]) receive_page(fork, blocks.first + index, buffers[index]);
  }
  storage.shared->counters.pages_read += remote_count;
}

}  // namespace

void read_pages(const ForkId& fork, BlockRange blocks, void* const* buffers) {
  for (uint32_t offset = 0; offset < blocks.count; offset += kMaxRequestBlocks) {
    const BlockRange batch = {blocks.first + offset, std::min(blocks.count - offset, kMaxRequestBlocks)};
    read_page_batch(fork, batch, buffers + offset);
  }
}

void skip_next_readahead() { skips_next_readahead = true; }

const LastRead& get_last_read() { return last_read; }

void prefetch_pages(const ForkId& fork, BlockRange blocks) {
  if (blocks.count > MAX_IO_COMBINE_LIMIT) return announce_scan(fork, blocks);
  for (uint32_t index = 0; index < blocks.count; ++index) {
    deferred_prefetches.add_block(fork, blocks.first + index);
    announced_pages.add_page(fork, blocks.first + index);
  }
  deferred_prefetches.send_if_due(fork, {});
}

void prefetch_listed_pages(const ForkId& fork, std::span<const uint32_t> blocks) {
  RequestBatcher batcher(fork, true);
  for (const uint32_t block : blocks) {
    batcher.add_unless_buffered(block);
    announced_pages.add_page(fork, block);
  }
  batcher.send_request();
}

bool is_page_announced(const ForkId& fork, uint32_t block) { return announced_pages.has_page(fork, block); }

void prefetch_compressed_pages(const ForkId& fork, BlockRange blocks) {
  RequestBatcher batcher(fork, true, true);
  for (uint32_t index = 0; index < blocks.count; ++index) batcher.add_unless_buffered(blocks.first + index);
  batcher.send_request();
}

bool wait_for_prefetched_page(const ForkId& fork, uint32_t block, TimePoint deadline) {
  using CallState = PageServerClient::CallState;
  while (const PageRequest* request = get_queue().find_slot(fork, block).request) {
    pgstat_report_wait_start(WAIT_EVENT_DATA_FILE_READ);
    const CallState state = get_pageserver_client().advance_call(request->call_id);
    pgstat_report_wait_end();
    if (state != CallState::kPending || Clock::now() >= deadline) return state == CallState::kSucceeded;
    CHECK_FOR_INTERRUPTS();
  }
  return false;
}

void announce_scan(const ForkId& fork, BlockRange blocks) { readahead_planner.announce_scan(fork, blocks); }

void discard_prefetched_pages() {
  announced_pages.clear();
  deferred_prefetches.clear();
  get_queue().clear();
}

}  // namespace baton::compute
