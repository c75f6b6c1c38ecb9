#include "compute/control/sequence_values.h"

#include "compute/control/relation_files.h"
#include "compute/storage/spill_file.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/htup_details.h"
#include "access/xloginsert.h"
#include "commands/sequence.h"
#include "storage/buf_internals.h"
}

namespace baton::compute {
namespace {

/// Releases the pin on `buffer`.
void log_if_sequence(Buffer buffer, RelFileLocator locator) {
  LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
  Page page = BufferGetPage(buffer);
  if (!PageIsNew(page) && is_sequence_page(page) && !PageIsEmpty(page)) {
    ItemId item = PageGetItemId(page, FirstOffsetNumber);
    Item tuple = PageGetItem(page, item);
    auto* sequence =
        reinterpret_cast<Form_pg_sequence_data>(tuple + reinterpret_cast<HeapTupleHeader>(tuple)->t_hoff);
    if (sequence->log_cnt > 0) {
      START_CRIT_SECTION();
      MarkBufferDirty(buffer);
      sequence->log_cnt = 0;
      xl_seq_rec record{locator};
      XLogBeginInsert();
      XLogRegisterBuffer(0, buffer, REGBUF_WILL_INIT);
      XLogRegisterData(reinterpret_cast<char*>(&record), sizeof(record));
      XLogRegisterData(tuple, ItemIdGetLength(item));
      PageSetLSN(page, XLogInsert(RM_SEQ_ID, XLOG_SEQ_LOG));
      END_CRIT_SECTION();
    }
  }
  UnlockReleaseBuffer(buffer);
}

}  // namespace

void log_exact_sequence_values() {
  for (int index = 0; index < NBuffers; ++index) {
    // ReadRecentBuffer verifies the tag, which is read without a lock.
    const BufferDesc* descriptor = GetBufferDescriptor(index);
    const BufferTag tag = descriptor->tag;
    if (tag.blockNum != 0 || tag.forkNum != MAIN_FORKNUM) continue;
    const RelFileLocator locator = BufTagGetRelFileLocator(&tag);
    const Buffer buffer = BufferDescriptorGetBuffer(descriptor);
    if (!ReadRecentBuffer(locator, MAIN_FORKNUM, 0, buffer)) continue;
    BufferIsPermanent(buffer) ? log_if_sequence(buffer, locator) : ReleaseBuffer(buffer);
  }
  for (const auto& [tablespace, database, relation] : list_relation_files(".spill")) {
    const RelFileLocator locator{tablespace, database, relation};
    log_if_sequence(ReadBufferWithoutRelcache(locator, MAIN_FORKNUM, 0, RBM_NORMAL, nullptr, true), locator);
  }
}

}  // namespace baton::compute
