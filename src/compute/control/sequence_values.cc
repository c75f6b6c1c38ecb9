#include "compute/control/sequence_values.h"

#include <utility>

#include "compute/control/relation_files.h"
#include "compute/storage/sequence_page.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xloginsert.h"
#include "storage/buf_internals.h"
}

namespace baton::compute {
namespace {

/// Releases the pin on `buffer`.
void log_if_sequence(Buffer buffer) {
  LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
  Page page = BufferGetPage(buffer);
  if (is_sequence_logged_ahead(page)) {
    static std::string delta;
    delta = encode_exact_value_delta(page);
    START_CRIT_SECTION();
    MarkBufferDirty(buffer);
    reset_sequence_log_count(page);
    XLogBeginInsert();
    // An image would replace the value that replicas show.
    XLogRegisterBuffer(0, buffer, REGBUF_NO_IMAGE);
    XLogRegisterBufData(0, delta.data(), delta.size());
    // Redo deliberately yields another page than this one.
    const bool checks_consistency = std::exchange(wal_consistency_checking[RM_GENERIC_ID], false);
    PageSetLSN(page, XLogInsert(RM_GENERIC_ID, 0));
    wal_consistency_checking[RM_GENERIC_ID] = checks_consistency;
    END_CRIT_SECTION();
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
    BufferIsPermanent(buffer) ? log_if_sequence(buffer) : ReleaseBuffer(buffer);
  }
  for (const auto& [tablespace, database, relation] : list_relation_files(".spill")) {
    const RelFileLocator locator{tablespace, database, relation};
    log_if_sequence(ReadBufferWithoutRelcache(locator, MAIN_FORKNUM, 0, RBM_NORMAL, nullptr, true));
  }
}

}  // namespace baton::compute
