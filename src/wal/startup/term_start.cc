#include "wal/startup/term_start.h"

#include "wal/baton_records.h"
#include "wal/ingest/slru.h"
#include "wal/record/encoder.h"

namespace baton::wal {
namespace {

/// A hot standby tracks all ids of an abort record at once, and has space for 65 per connection.
constexpr size_t kXidsPerAbortRecord = 64;

void add_abort_record(std::span<const uint32_t> xids, int64_t postgres_time_us, Encoder& encoder) {
  std::string data;
  append_value(data, xl_xact_abort{postgres_time_us});
  append_value(data, xl_xact_xinfo{XACT_XINFO_HAS_SUBXACTS});
  append_value(data, static_cast<int32_t>(xids.size() - 1));
  for (const uint32_t xid : xids.subspan(1)) append_value(data, xid);
  encoder.add_record(RM_XACT_ID, XLOG_XACT_ABORT | XLOG_XACT_HAS_INFO, xids.front(), encode_main_data(data));
}

/// Returns the next transaction id after the aborted ones.
uint64_t abort_reserved_xids(const ClusterState& cluster, int64_t postgres_time_us, Encoder& encoder) {
  uint64_t full_xid = cluster.control.checkPointCopy.nextXid.value;
  while (full_xid < cluster.reserved_xid_limit) {
    const auto first_xid = static_cast<uint32_t>(full_xid);
    const int64_t page_number = first_xid / kXidsPerPage;
    if (is_first_xid_of_page(first_xid)) {
      encoder.add_record(RM_CLOG_ID, CLOG_ZEROPAGE, InvalidTransactionId,
                         encode_main_data(view_bytes(page_number)));
    }
    std::vector<uint32_t> xids;
    while (full_xid < cluster.reserved_xid_limit && xids.size() < kXidsPerAbortRecord &&
           static_cast<uint32_t>(full_xid) / kXidsPerPage == page_number) {
      xids.push_back(static_cast<uint32_t>(full_xid));
      full_xid = ClusterState::get_xid_successor(full_xid);
    }
    add_abort_record(xids, postgres_time_us, encoder);
  }
  return full_xid;
}

}  // namespace

StatusOr<TermStart> build_term_start(const StartupState& state, int64_t unix_time_us) {
  const int64_t postgres_time_us = unix_time_us - kPostgresEpochUnixTimeUs;
  Encoder encoder(state.position, state.log_end);
  if (state.is_in_switch_padding) {
    encoder.pad_switch_record(*state.partial_record_lsn);
  } else if (state.partial_record_lsn && state.log_end == get_page_start(state.log_end)) {
    encoder.overwrite_partial_record(*state.partial_record_lsn, postgres_time_us);
  } else if (state.log_end != state.position.record_end_lsn) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot start a term at {}: it is neither a record end nor a WAL page boundary",
                      state.log_end);
  }

  CheckPoint checkpoint = state.cluster.control.checkPointCopy;
  // A restore point is the first transaction record with a later time, so this machine's clock must not
  // appear there.
  checkpoint.nextXid.value =
      abort_reserved_xids(state.cluster, state.last_commit_time_us - kPostgresEpochUnixTimeUs, encoder);
  // A failed start keeps the state of a clean stop. The compute revokes it before its first client.
  if (state.cluster.files.contains(kCleanStopFile)) {
    xl_restore_point point = {.rp_time = postgres_time_us};
    kKeptCleanStopName.copy(point.rp_name, sizeof(point.rp_name) - 1);
    encoder.add_record(RM_XLOG_ID, XLOG_RESTORE_POINT, InvalidTransactionId,
                       encode_main_data(view_bytes(point)));
  }
  checkpoint.redo = encoder.get_next_record_lsn().value;
  checkpoint.time = unix_time_us / USECS_PER_SEC;
  checkpoint.oldestActiveXid = InvalidTransactionId;
  encoder.add_record(RM_XLOG_ID, XLOG_CHECKPOINT_SHUTDOWN, InvalidTransactionId,
                     encode_main_data(view_bytes(checkpoint)));
  return TermStart{encoder.get_wal(), checkpoint};
}

}  // namespace baton::wal
