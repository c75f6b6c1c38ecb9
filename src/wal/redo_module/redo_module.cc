// The redo process: `postgres --baton-redo`. It runs PostgreSQL's redo routines on one page per request, in
// local buffers, so it needs no data directory and no shared memory. Frames here have trivial destructors.

#include <unistd.h>

#include <cstring>

#include "wal/redo/redo_protocol.h"
#include "wal/redo_module/sandbox.h"

// clang-format off
extern "C" {
#include "postgres.h"

#include "access/xlog_internal.h"
#include "access/xlogrecord.h"
#include "access/xlogutils.h"
#include "fmgr.h"
#include "storage/buf_internals.h"
#include "storage/smgr.h"
#include "utils/memutils.h"
#include "utils/resowner.h"

PG_MODULE_MAGIC;
PGDLLEXPORT void run_redo_process();
}
// clang-format on

namespace baton::wal {
namespace {

/// Buffer 0 holds the requested page. The others absorb what a record does to other pages.
constexpr int kBufferCount = XLR_MAX_BLOCK_ID + 8;
/// CreateFakeRelcacheEntry leaves a storage manager entry per relation.
constexpr unsigned kRequestsPerCleanup = 1024;

struct Reply {
  RedoReply header;
  char page[kPageSize];
};

Reply reply;
PGAlignedBlock scratch_pages[kBufferCount];
BufferDesc buffer_descriptors[kBufferCount];
Block buffer_pointers[kBufferCount];
int32 pin_counts[kBufferCount];
int next_scratch_index;
BufferTag target_tag;

void send_reply() {
  const char* const bytes = reinterpret_cast<const char*>(&reply);
  for (size_t offset = 0; offset < sizeof(reply);) {
    const ssize_t size = write(STDOUT_FILENO, bytes + offset, sizeof(reply) - offset);
    if (size <= 0 && errno != EINTR) _exit(1);
    if (size > 0) offset += size;
  }
}

/// Reads through stdio's buffer, so a small request takes one system call.
void receive_bytes(void* destination, size_t size_bytes) {
  if (fread(destination, 1, size_bytes, stdin) != size_bytes) _exit(0);
}

/// PostgreSQL cannot recover from an error here, so the process reports it and exits.
void report_message(ErrorData* error) {
  error->output_to_server = false;
  if (error->elevel < ERROR) return;
  reply.header.has_failed = 1;
  strlcpy(reply.page, error->message, sizeof(reply.page));
  send_reply();
  _exit(1);
}

/// Redo writes init fork buffers to storage at once, so every fork is presented as the main fork.
ForkNumber normalize_fork(ForkNumber fork) { return fork == INIT_FORKNUM ? MAIN_FORKNUM : fork; }

bool is_skipped_block(XLogReaderState* reader, uint8 block_id, ReadBufferMode mode) {
  const DecodedBkpBlock* const block = XLogRecGetBlock(reader, block_id);
  BufferTag tag;
  InitBufferTag(&tag, &block->rlocator, block->forknum, block->blkno);
  // Redo routines expect a buffer for a block that they initialize or restore.
  const bool needs_buffer =
      block->apply_image || mode == RBM_ZERO_AND_LOCK || mode == RBM_ZERO_AND_CLEANUP_LOCK;
  return !needs_buffer && !BufferTagsEqual(&tag, &target_tag);
}

Buffer provide_buffer(RelFileLocator locator, ForkNumber fork, BlockNumber block, ReadBufferMode mode) {
  BufferTag tag;
  InitBufferTag(&tag, &locator, fork, block);
  const int index = BufferTagsEqual(&tag, &target_tag) ? 0 : next_scratch_index++;
  if (index >= kBufferCount) elog(ERROR, "the record needs more than %d buffers", kBufferCount);
  auto* const page = static_cast<char*>(buffer_pointers[index]);
  if (mode != RBM_NORMAL && (index != 0 || mode != RBM_ZERO_ON_ERROR)) std::memset(page, 0, kPageSize);
  if (mode == RBM_NORMAL && PageIsNew(page)) elog(ERROR, "the record changes an uninitialized page");
  buffer_descriptors[index].tag = tag;
  ResourceOwnerEnlarge(CurrentResourceOwner);
  PinLocalBuffer(&buffer_descriptors[index], false);
  return BufferDescriptorGetBuffer(&buffer_descriptors[index]);
}

void initialize_buffers() {
  for (int index = 0; index < kBufferCount; ++index) {
    // The numbering of local buffers in localbuf.c.
    buffer_descriptors[index].buf_id = -index - 2;
    pg_atomic_init_u32(&buffer_descriptors[index].state, BM_VALID | BM_TAG_VALID);
    buffer_pointers[index] = index == 0 ? reply.page : scratch_pages[index].data;
  }
  NLocBuffer = kBufferCount;
  LocalBufferDescriptors = buffer_descriptors;
  LocalBufferBlockPointers = buffer_pointers;
  LocalRefCount = pin_counts;
}

void apply_record(XLogReaderState* reader, XLogRecord* record, XLogRecPtr end_lsn) {
  auto* const decoded =
      static_cast<DecodedXLogRecord*>(palloc(DecodeXLogRecordRequiredSpace(record->xl_tot_len)));
  char* message = nullptr;
  if (!DecodeXLogRecord(reader, decoded, record, InvalidXLogRecPtr, &message)) elog(ERROR, "%s", message);
  for (int block_id = 0; block_id <= decoded->max_block_id; ++block_id) {
    decoded->blocks[block_id].forknum = normalize_fork(decoded->blocks[block_id].forknum);
  }
  reader->record = decoded;
  reader->EndRecPtr = end_lsn;
  next_scratch_index = 1;
  GetRmgr(record->xl_rmid).rm_redo(reader);
  pfree(decoded);
}

void serve_request(XLogReaderState* reader) {
  RedoRequest request;
  receive_bytes(&request, sizeof(request));
  receive_bytes(reply.page, sizeof(reply.page));
  auto* const records = static_cast<char*>(palloc(request.records_size_bytes));
  receive_bytes(records, request.records_size_bytes);

  const PageKey& key = request.key;
  const RelFileLocator locator = {key.tablespace, key.database, key.relation};
  InitBufferTag(&target_tag, &locator, normalize_fork(static_cast<ForkNumber>(key.kind)), key.block);
  for (size_t offset = 0; offset < request.records_size_bytes;) {
    const auto* const header = reinterpret_cast<RedoRecordHeader*>(records + offset);
    auto* const record = reinterpret_cast<XLogRecord*>(records + offset + sizeof(*header));
    offset += sizeof(*header) + MAXALIGN(record->xl_tot_len);
    apply_record(reader, record, header->end_lsn);
  }
  send_reply();
}

[[noreturn]] void serve_requests() {
  static char input_buffer[64 * 1024];
  setvbuf(stdin, input_buffer, _IOFBF, sizeof(input_buffer));
  emit_log_hook = report_message;
  redo_skip_block_hook = is_skipped_block;
  redo_buffer_hook = provide_buffer;
  InRecovery = true;
  CurrentResourceOwner = ResourceOwnerCreate(nullptr, "redo");
  initialize_buffers();
  RmgrStartup();

  XLogReaderRoutine no_input{};
  XLogReaderState* const reader = XLogReaderAllocate(DEFAULT_XLOG_SEG_SIZE, nullptr, &no_input, nullptr);
  MemoryContext request_context = AllocSetContextCreateInternal(TopMemoryContext, "redo request", 256 * 1024,
                                                                256 * 1024, ALLOCSET_DEFAULT_MAXSIZE);
  MemoryContextSwitchTo(request_context);
  enter_sandbox();
  for (unsigned request_count = 1;; ++request_count) {
    serve_request(reader);
    MemoryContextReset(request_context);
    if (request_count % kRequestsPerCleanup == 0) smgrdestroyall();
  }
}

}  // namespace
}  // namespace baton::wal

void run_redo_process() { baton::wal::serve_requests(); }
