#include "compute/storage/replica_redo.h"

#include <algorithm>

#include "compute/storage/file_cache.h"
#include "compute/storage/fork_sizes.h"
#include "compute/storage/remote_calls.h"
#include "compute/storage/shared_state.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "catalog/storage_xlog.h"
#include "commands/tablespace.h"
}

namespace baton::compute {
namespace {

Lsn replaying_lsn;
bool are_blocks_independent = false;

uint64_t compute_fingerprint(const ForkId& fork, uint32_t block, Lsn lsn) {
  return fork.compute_hash(block) ^ lsn.value;
}

void record_created_fork(XLogReaderState* record) {
  const auto* creation = reinterpret_cast<const xl_smgr_create*>(XLogRecGetData(record));
  TablespaceCreateDbspace(creation->rlocator.spcOid, creation->rlocator.dbOid, true);
  record_creation(make_fork_id(creation->rlocator, creation->forkNum), replaying_lsn);
}

/// A fork grows by an image or by a size record, which is an XLOG record too.
void record_growth(const DecodedBkpBlock& block) {
  record_minimum_size(make_fork_id(block.rlocator, block.forknum), block.blkno + 1, replaying_lsn);
  // Recovery trusts this copy, also to find the buffers of a relation that it drops.
  BlockNumber& size = smgropen(block.rlocator, INVALID_PROC_NUMBER)->smgr_cached_nblocks[block.forknum];
  if (size <= block.blkno) size = InvalidBlockNumber;
}

void observe_record(XLogReaderState* record) {
  replaying_lsn = Lsn(record->EndRecPtr);
  const RmgrId manager = XLogRecGetRmid(record);
  if (manager == RM_SMGR_ID && (XLogRecGetInfo(record) & ~XLR_INFO_MASK) == XLOG_SMGR_CREATE) {
    record_created_fork(record);
  }
  int block_count = 0;
  for (int block_id = 0; block_id <= XLogRecMaxBlockId(record); ++block_id) {
    if (!XLogRecHasBlockRef(record, block_id)) continue;
    ++block_count;
    const DecodedBkpBlock& block = *XLogRecGetBlock(record, block_id);
    if (manager == RM_XLOG_ID || block.has_image) record_growth(block);
  }
  are_blocks_independent = block_count <= 1 || manager == RM_HEAP_ID || manager == RM_HEAP2_ID;
  if (!are_blocks_independent) storage.shared->replaying_record.end_lsn = replaying_lsn.value;
}

bool skip_block(XLogReaderState* record, uint8 block_id, ReadBufferMode mode) {
  const DecodedBkpBlock& block = *XLogRecGetBlock(record, block_id);
  if (!are_blocks_independent || mode != RBM_NORMAL || block.has_image) return false;
  // A reader adds the buffer before it reads the LSN. So redo finds the buffer or the reader finds the LSN.
  const ForkId fork = make_fork_id(block.rlocator, block.forknum);
  return run_if_not_buffered(fork, block.blkno, [&] {
    storage.shared->last_written_lsns.raise_page_lsn(fork, block.blkno, replaying_lsn);
    invalidate_cached_page(fork, block.blkno);
  });
}

}  // namespace

void install_replica_redo_hooks() {
  redo_record_hook = observe_record;
  redo_skip_block_hook = skip_block;
}

Lsn get_replaying_lsn() { return replaying_lsn; }

void record_replica_write(const ForkId& fork, uint32_t block, Lsn page_lsn) {
  ReplayingRecord& record = storage.shared->replaying_record;
  if (page_lsn.value != record.end_lsn) return;
  record.written_pages[record.written_page_count++ % record.written_pages.size()] =
      compute_fingerprint(fork, block, page_lsn);
}

Lsn refine_last_written_lsn(const ForkId& fork, uint32_t block, Lsn lsn) {
  const ReplayingRecord& record = storage.shared->replaying_record;
  if (lsn.value != record.end_lsn) return lsn;
  const uint64_t fingerprint = compute_fingerprint(fork, block, lsn);
  const bool was_written =
      std::ranges::any_of(record.written_pages, [&](const auto& entry) { return entry == fingerprint; });
  return was_written ? lsn : std::min(lsn, get_read_lsn());
}

}  // namespace baton::compute
