// Lists the hot pages of shared buffers, and loads such a list into a new compute in large batches. The
// list is only a hint: pages are read through the buffer manager, under their relation's lock.
// ereport may unwind every frame in this file: none has an object with a destructor.

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <tuple>
#include <utility>

#include "common/hot_page_list.h"
#include "compute/log/background_rate_hook.h"

#pragma clang diagnostic ignored "-Wdeprecated-volatile"
extern "C" {
#include <postgres.h>
// These need the declarations above.
#include <access/htup_details.h>
#include <access/relation.h>
#include <access/xact.h>
#include <catalog/pg_database.h>
#include <fmgr.h>
#include <miscadmin.h>
#include <postmaster/bgworker.h>
#include <storage/buf_internals.h>
#include <storage/dsm.h>
#include <storage/lmgr.h>
#include <storage/proc.h>
#include <storage/read_stream.h>
#include <tcop/tcopprot.h>
#include <utils/memutils.h>
#include <utils/rel.h>
#include <utils/relfilenumbermap.h>
#include <utils/syscache.h>
#include <utils/timestamp.h>
#include <varatt.h>

PG_FUNCTION_INFO_V1(export_hot_pages);
PG_FUNCTION_INFO_V1(import_hot_pages);
PGDLLEXPORT void run_prewarm_worker(Datum segment_handle);
}

namespace {

using baton::kHotPageListVersion;
using Extent = baton::HotPageExtent;

constexpr uint32_t kExtentBlockCount = 64;
/// Demand reads restore a smaller cache about as fast as workers start.
constexpr size_t kMinPageCount = 2048;
constexpr size_t kMaxExtentCount = 65536;
/// A page that was loaded but never used has a count of 1.
constexpr uint32_t kMinUsageCount = 2;
/// An export lowers usage counts to this, so that the next one finds the pages that were used meanwhile.
constexpr uint32_t kAgedUsageCount = 3;
/// One transaction and one lock cover this many extents.
constexpr size_t kBatchExtentCount = 16;
/// Starting a worker costs as much as loading several hundred pages.
constexpr size_t kMinExtentsPerWorker = 64;
/// All workers load the reused pages, for at most this long. One worker then continues at the background
/// rate.
constexpr int kFullSpeedDurationMs = 1500;

size_t count_pages(std::span<const Extent> extents) {
  size_t page_count = 0;
  for (const Extent& extent : extents) page_count += std::popcount(extent.block_mask);
  return page_count;
}

/// Precedes the extents in the segment that the workers share.
struct PrewarmState {
  size_t extent_count;
  TimestampTz start_time;
  pg_atomic_uint64 next_index;
  pg_atomic_flag has_throttled_worker;

  std::span<Extent> get_extents() { return {reinterpret_cast<Extent*>(this + 1), extent_count}; }
};

/// Returns the hash of each buffer's tag at this process's previous export, initially zeros.
std::span<uint32_t> get_previous_tag_hashes() {
  static uint32_t* hashes = nullptr;
  if (hashes == nullptr) {
    hashes = static_cast<uint32_t*>(MemoryContextAllocExtended(TopMemoryContext, NBuffers * sizeof(uint32_t),
                                                               MCXT_ALLOC_HUGE | MCXT_ALLOC_ZERO));
  }
  return {hashes, static_cast<size_t>(NBuffers)};
}

/// Leaves the count as it is if the buffer is locked or has changed since `state`.
void age_usage_count(BufferDesc* buffer, uint32_t state) {
  if ((state & BM_LOCKED) != 0 || BUF_STATE_GET_USAGECOUNT(state) <= kAgedUsageCount) return;
  const uint32_t aged_state = (state & ~BUF_USAGECOUNT_MASK) | kAgedUsageCount * BUF_USAGECOUNT_ONE;
  pg_atomic_compare_exchange_u32(&buffer->state, &state, aged_state);
}

/// Returns one extent per hot page. A tag that changes during the unlocked read is a harmless wrong hint.
std::span<Extent> list_hot_pages() {
  auto* pages = static_cast<Extent*>(palloc_extended(NBuffers * sizeof(Extent), MCXT_ALLOC_HUGE));
  size_t page_count = 0;
  const std::span<uint32_t> previous_hashes = get_previous_tag_hashes();
  for (int index = 0; index < NBuffers; ++index) {
    BufferDesc* buffer = GetBufferDescriptor(index);
    const uint32_t state = pg_atomic_read_u32(&buffer->state);
    if ((state & BM_PERMANENT) == 0) continue;
    BufferTag tag = buffer->tag;
    if (tag.dbOid == InvalidOid) continue;
    const uint32_t hash = BufTableHashCode(&tag);
    const uint32_t previous_hash = std::exchange(previous_hashes[index], hash);
    if (BUF_STATE_GET_USAGECOUNT(state) < kMinUsageCount) continue;
    // Running backends cache the catalogs, but the next primary's new ones read them again.
    const bool is_reused = tag.relNumber < FirstNormalObjectId ||
                           (previous_hash == hash && BUF_STATE_GET_USAGECOUNT(state) > kAgedUsageCount);
    age_usage_count(buffer, state);
    const uint32_t offset = tag.blockNum % kExtentBlockCount;
    pages[page_count++] = {tag.spcOid,
                           tag.dbOid,
                           tag.relNumber,
                           static_cast<uint16_t>(tag.forkNum),
                           !is_reused,
                           tag.blockNum - offset,
                           0,
                           uint64_t{1} << offset};
  }
  return {pages, page_count};
}

/// Merges in place. Within a tier, the forks with the fewest pages come first.
std::span<Extent> merge_extents(std::span<Extent> pages) {
  const auto get_key = [](const Extent& extent) {
    return std::tuple(extent.tier, extent.fork_page_count, extent.get_fork_key(), extent.first_block);
  };
  std::ranges::sort(pages, {}, get_key);
  size_t extent_count = 0;
  for (size_t first = 0, end = 0; first < pages.size(); first = end) {
    while (end < pages.size() && pages[end].get_fork_key() == pages[first].get_fork_key()) ++end;
    for (Extent page : pages.subspan(first, end - first)) {
      page.fork_page_count = end - first;
      if (extent_count > 0 && get_key(pages[extent_count - 1]) == get_key(page)) {
        pages[extent_count - 1].block_mask |= page.block_mask;
      } else {
        pages[extent_count++] = page;
      }
    }
  }
  std::ranges::sort(pages.first(extent_count), {}, get_key);
  return pages.first(std::min(extent_count, kMaxExtentCount));
}

/// Feeds a read stream with the blocks of `extents`, which all belong to one fork.
struct BlockCursor {
  std::span<Extent> extents;
  BlockNumber block_count;
};

BlockNumber take_next_block(ReadStream*, void* argument, void*) {
  auto& [extents, block_count] = *static_cast<BlockCursor*>(argument);
  while (!extents.empty() && extents.front().block_mask == 0) extents = extents.subspan(1);
  if (extents.empty()) return InvalidBlockNumber;
  uint64_t& mask = extents.front().block_mask;
  const BlockNumber block = extents.front().first_block + std::countr_zero(mask);
  mask &= mask - 1;
  return block < block_count ? block : InvalidBlockNumber;
}

/// Lets the storage manager read ahead from the first block on, and not into another worker's extents.
void announce_if_dense(SMgrRelation relation, ForkNumber fork, std::span<const Extent> extents) {
  const BlockNumber span_block_count =
      extents.back().first_block + kExtentBlockCount - extents.front().first_block;
  if (2 * count_pages(extents) >= span_block_count)
    smgrprefetch(relation, fork, extents.front().first_block, span_block_count);
}

void load_fork_extents(std::span<Extent> extents) {
  const RelFileLocator locator{extents.front().tablespace, extents.front().database,
                               extents.front().relation};
  if (locator.dbOid != MyDatabaseId || extents.front().fork > MAX_FORKNUM) return;
  const auto fork = static_cast<ForkNumber>(extents.front().fork);
  const Oid relation_oid = RelidByRelfilenumber(locator.spcOid, locator.relNumber);
  if (relation_oid == InvalidOid || !ConditionalLockRelationOid(relation_oid, AccessShareLock)) return;
  Relation relation = try_relation_open(relation_oid, NoLock);
  if (relation == nullptr) return;
  if (RelationIsPermanent(relation) && smgrexists(RelationGetSmgr(relation), fork)) {
    BlockCursor cursor{extents, RelationGetNumberOfBlocksInFork(relation, fork)};
    announce_if_dense(RelationGetSmgr(relation), fork, extents);
    ReadStream* stream = read_stream_begin_relation(READ_STREAM_MAINTENANCE | READ_STREAM_FULL, nullptr,
                                                    relation, fork, take_next_block, &cursor, 0);
    for (Buffer buffer = 0; (buffer = read_stream_next_buffer(stream, nullptr)) != InvalidBuffer;) {
      ReleaseBuffer(buffer);
      CHECK_FOR_INTERRUPTS();
    }
    read_stream_end(stream);
  }
  relation_close(relation, NoLock);
}

/// DROP DATABASE WITH (FORCE) ends only processes of roles whose privileges it has.
void show_owner_as_process_role() {
  HeapTuple row = SearchSysCache1(DATABASEOID, ObjectIdGetDatum(MyDatabaseId));
  if (!HeapTupleIsValid(row)) return;
  MyProc->roleId = reinterpret_cast<Form_pg_database>(GETSTRUCT(row))->datdba;
  ReleaseSysCache(row);
}

void load_batch(std::span<Extent> extents) {
  StartTransactionCommand();
  show_owner_as_process_role();
  while (!extents.empty()) {
    const auto end = std::ranges::find_if(extents, [&](const Extent& extent) {
      return extent.get_fork_key() != extents.front().get_fork_key();
    });
    load_fork_extents({extents.begin(), end});
    extents = {end, extents.end()};
  }
  CommitTransactionCommand();
}

/// Sleeps for as long as `extents` take at the background rate.
void wait_for_background_rate(std::span<const Extent> extents) {
  const auto get_rate = reinterpret_cast<baton::compute::BackgroundRateHook>(
      *find_rendezvous_variable(baton::compute::kBackgroundRateHookName));
  const auto rate_bytes = static_cast<int64_t>(get_rate != nullptr ? get_rate() : 0);
  if (rate_bytes != 0)
    pg_usleep(static_cast<int64_t>(count_pages(extents)) * BLCKSZ * USECS_PER_SEC / rate_bytes);
}

/// Returns the database that has the fork with the most hot pages; only that one is prewarmed.
Oid get_busiest_database(std::span<const Extent> extents) {
  return std::ranges::max(extents, {}, &Extent::fork_page_count).database;
}

void start_workers(dsm_handle segment_handle, int worker_count) {
  BackgroundWorker worker{.bgw_name = "baton prewarm",
                          .bgw_type = "baton prewarm",
                          .bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION,
                          .bgw_start_time = BgWorkerStart_RecoveryFinished,
                          .bgw_restart_time = BGW_NEVER_RESTART,
                          .bgw_library_name = "baton_saved_state",
                          .bgw_function_name = "run_prewarm_worker",
                          .bgw_main_arg = UInt32GetDatum(segment_handle)};
  for (int index = 0; index < worker_count && RegisterDynamicBackgroundWorker(&worker, nullptr); ++index) {
  }
}

}  // namespace

/// export_hot_pages() returns bytea; empty if there are too few.
Datum export_hot_pages(PG_FUNCTION_ARGS) {
  (void)fcinfo;
  const std::span<Extent> pages = list_hot_pages();
  const std::span<Extent> extents = merge_extents(pages.size() < kMinPageCount ? pages.first(0) : pages);
  const size_t size_bytes = extents.empty() ? 0 : sizeof(kHotPageListVersion) + extents.size_bytes();
  auto* output = static_cast<bytea*>(palloc(VARHDRSZ + sizeof(kHotPageListVersion) + extents.size_bytes()));
  std::memcpy(VARDATA(output), &kHotPageListVersion, sizeof(kHotPageListVersion));
  std::memcpy(VARDATA(output) + sizeof(kHotPageListVersion), extents.data(), extents.size_bytes());
  SET_VARSIZE(output, VARHDRSZ + size_bytes);
  PG_RETURN_BYTEA_P(output);
}

/// import_hot_pages(pages bytea, worker_count int) returns void, at once. Ignores another format.
Datum import_hot_pages(PG_FUNCTION_ARGS) {
  const bytea* input = PG_GETARG_BYTEA_PP(0);
  const size_t size_bytes = VARSIZE_ANY_EXHDR(input);
  if (size_bytes < sizeof(kHotPageListVersion) + sizeof(Extent) ||
      std::memcmp(VARDATA_ANY(input), &kHotPageListVersion, sizeof(kHotPageListVersion)) != 0) {
    PG_RETURN_VOID();
  }
  // The segment, at most 2 MB, lasts as long as the compute.
  dsm_segment* segment = dsm_create(sizeof(PrewarmState) + size_bytes, 0);
  dsm_pin_segment(segment);
  auto* state = static_cast<PrewarmState*>(dsm_segment_address(segment));
  state->extent_count = (size_bytes - sizeof(kHotPageListVersion)) / sizeof(Extent);
  state->start_time = GetCurrentTimestamp();
  pg_atomic_init_u64(&state->next_index, 0);
  pg_atomic_init_flag(&state->has_throttled_worker);
  std::memcpy(state->get_extents().data(), VARDATA_ANY(input) + sizeof(kHotPageListVersion),
              state->get_extents().size_bytes());
  start_workers(
      dsm_segment_handle(segment),
      std::min(PG_GETARG_INT32(1), static_cast<int>(state->extent_count / kMinExtentsPerWorker + 1)));
  dsm_detach(segment);
  PG_RETURN_VOID();
}

void run_prewarm_worker(Datum segment_handle) {
  pqsignal(SIGTERM, die);
  BackgroundWorkerUnblockSignals();
  auto* state = static_cast<PrewarmState*>(dsm_segment_address(dsm_attach(DatumGetUInt32(segment_handle))));
  const std::span<Extent> extents = state->get_extents();
  // As with autovacuum, a statement that needs the database for itself, or one of its locks, ends this
  // worker.
  MyProc->statusFlags |= PROC_IS_AUTOVACUUM;
  BackgroundWorkerInitializeConnectionByOid(get_busiest_database(extents), InvalidOid, 0);
  bool is_throttled = false;
  // Prewarming never evicts a page.
  while (have_free_buffer()) {
    const size_t index = pg_atomic_fetch_add_u64(&state->next_index, kBatchExtentCount);
    if (index >= extents.size()) break;
    const TimestampTz batch_time = GetCurrentTimestamp();
    const std::span<Extent> batch =
        extents.subspan(index, std::min(kBatchExtentCount, extents.size() - index));
    load_batch(batch);
    const bool has_reused_pages = extents.front().tier == 0;
    if ((has_reused_pages && extents[index].tier > 0) ||
        TimestampDifferenceExceeds(state->start_time, batch_time, kFullSpeedDurationMs)) {
      is_throttled = is_throttled || pg_atomic_test_set_flag(&state->has_throttled_worker);
      if (!is_throttled) break;
      wait_for_background_rate(batch);
    }
    CHECK_FOR_INTERRUPTS();
  }
}
