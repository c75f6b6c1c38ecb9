#include "compute/logical/slot_reader.h"

#include <algorithm>

#include "compute/log/quorum_flush.h"
#include "compute/logical/stored_state.h"
#include "compute/warm_cache/wal_poller.h"
#include "wal/segment.h"

#include "compute/postgres_api.h"

namespace baton::compute {
namespace {

constexpr Duration kReadTimeout = 30s;
constexpr Duration kInterruptCheckInterval = 100ms;
/// The delay grows with the wait, because a keeper may have to download a WAL object first.
constexpr Duration kMinHedgeDelay = 50ms;
constexpr Duration kMaxHedgeDelay = 2s;

/// The latest reply of a keeper, which points into the poller.
std::string_view fetched_wal;
Lsn fetched_lsn;

void fetch_wal(Lsn lsn) {
  static auto* const poller = new WalPoller(WalPoller::Source::kKeepersAndObjectStorage);
  fetched_wal = {};
  fetched_lsn = lsn;
  // Keepers serve WAL only up to the commit position that they know.
  if (poller->get_commit_lsn() <= lsn) report_page_request();
  for (const TimePoint start_time = Clock::now(); fetched_wal.empty();) {
    CHECK_FOR_INTERRUPTS();
    const Duration elapsed = Clock::now() - start_time;
    if (elapsed > kReadTimeout) {
      ereport(
          ERROR, errcode(ERRCODE_IO_ERROR),
          errmsg("cannot read the WAL at %X/%X from keepers or object storage", LSN_FORMAT_ARGS(lsn.value)));
    }
    if (elapsed > kInterruptCheckInterval) reload_spec();
    fetched_wal = poller->read_wal(lsn, kInterruptCheckInterval,
                                   std::clamp<Duration>(elapsed / 2, kMinHedgeDelay, kMaxHedgeDelay));
  }
}

/// Returns the number of bytes read, which is at least 1.
size_t read_some_wal(char* output, Lsn lsn, size_t max_bytes) {
  // The WAL buffers have no earlier term's bytes, even in the page that this term continues.
  if (lsn >= Lsn(get_spec().start_lsn())) {
    const size_t size_bytes = WALReadFromBuffers(output, lsn.value, max_bytes, GetWALInsertionTimeLine());
    if (size_bytes > 0) return size_bytes;
  }
  if (lsn < fetched_lsn || lsn >= fetched_lsn + fetched_wal.size()) fetch_wal(lsn);
  return fetched_wal.copy(output, max_bytes, lsn - fetched_lsn);
}

}  // namespace

void read_slot_wal(char* output, uint64_t page_lsn, size_t size_bytes, uint64_t record_lsn) {
  unpack_mappings();
  size_t offset = 0;
  if (page_lsn < record_lsn) {
    offset = std::min(size_bytes, record_lsn - page_lsn);
    std::fill_n(output, offset, 0);
    wal::make_page_header(GetSystemIdentifier(), Lsn(page_lsn)).copy(output, offset);
  }
  while (offset < size_bytes)
    offset += read_some_wal(output + offset, Lsn(page_lsn + offset), size_bytes - offset);
}

}  // namespace baton::compute
