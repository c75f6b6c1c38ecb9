#include <algorithm>

#include "common/checksum.h"
#include "wal/ingest/record_effects.h"
#include "wal/ingest/slru.h"

namespace baton::wal {
namespace {

/// Compares 32-bit counters that wrap around.
bool precedes(uint32_t left, uint32_t right) { return static_cast<int32_t>(left - right) < 0; }

/// Consumes the start of a commit or abort record, and returns its XACT_XINFO flags.
uint32_t read_transaction_parts(const Record& record, ByteReader& reader) {
  reader.read_value<TimestampTz>();
  return (record.info & XLOG_XACT_HAS_INFO) != 0 ? reader.read_value<uint32_t>() : 0;
}

}  // namespace

std::optional<int64_t> find_transaction_time_us(const Record& record) {
  const uint8_t operation = record.info & XLOG_XACT_OPMASK;
  if (record.resource_manager != RM_XACT_ID || operation > XLOG_XACT_ABORT_PREPARED) return std::nullopt;
  ByteReader reader(record.main_data);
  if (operation == XLOG_XACT_PREPARE) reader.read_bytes(offsetof(xl_xact_prepare, prepared_at));
  return static_cast<int64_t>(reader.read_value<uint64_t>() + kPostgresEpochUnixTimeUs);
}

void RecordEffects::apply_transaction_record() {
  if (const std::optional<int64_t> time_us = find_transaction_time_us(record_)) {
    // A term's first abort records repeat last_commit_time_us, although the WAL before them can be later.
    const bool is_term_start =
        (record_.info & XLOG_XACT_OPMASK) == XLOG_XACT_ABORT && *time_us == state_.last_commit_time_us;
    if (!is_term_start) state_.last_transaction_end_lsn = record_.end_lsn;
    state_.last_commit_time_us = std::max(state_.last_commit_time_us, *time_us);
  }
  switch (record_.info & XLOG_XACT_OPMASK) {
    case XLOG_XACT_COMMIT:
    case XLOG_XACT_COMMIT_PREPARED:
      return finish_transaction(TRANSACTION_STATUS_COMMITTED);
    case XLOG_XACT_ABORT:
    case XLOG_XACT_ABORT_PREPARED:
      return finish_transaction(TRANSACTION_STATUS_ABORTED);
    case XLOG_XACT_PREPARE:
      return prepare_transaction();
    case XLOG_XACT_ASSIGNMENT:
      state_.cluster.observe_xid(reader_.read_value<TransactionId>());
      return observe_xids(reader_.read_counted_array(sizeof(TransactionId)));
    default:
      return;
  }
}

bool RecordEffects::is_transaction_record_summarizable() const {
  const uint8_t operation = record_.info & XLOG_XACT_OPMASK;
  if (operation == XLOG_XACT_ASSIGNMENT || operation == XLOG_XACT_INVALIDATIONS) return true;
  if (operation != XLOG_XACT_COMMIT && operation != XLOG_XACT_ABORT) return false;
  ByteReader reader(record_.main_data);
  const uint32_t parts = read_transaction_parts(record_, reader);
  const UncommittedRelations& relations = state_.uncommitted_relations;
  return (parts & (XACT_XINFO_HAS_RELFILELOCATORS | XACT_XINFO_HAS_TWOPHASE | XACT_XINFO_HAS_ORIGIN)) == 0 &&
         ((parts & XACT_XINFO_HAS_SUBXACTS) != 0 ? relations.is_empty()
                                                 : !relations.has_transaction(record_.xid));
}

void RecordEffects::finish_transaction(uint8_t status) {
  const uint32_t parts = read_transaction_parts(record_, reader_);
  const auto read_array_part = [&](uint32_t part, size_t element_size) {
    return (parts & part) != 0 ? reader_.read_counted_array(element_size) : std::string_view();
  };
  if ((parts & XACT_XINFO_HAS_DBINFO) != 0) reader_.read_value<xl_xact_dbinfo>();
  const std::string_view subtransactions = read_array_part(XACT_XINFO_HAS_SUBXACTS, sizeof(TransactionId));
  const std::string_view locators = read_array_part(XACT_XINFO_HAS_RELFILELOCATORS, sizeof(RelFileLocator));
  read_array_part(XACT_XINFO_HAS_DROPPED_STATS, sizeof(xl_xact_stats_item));
  read_array_part(XACT_XINFO_HAS_INVALS, sizeof(SharedInvalidationMessage));
  const bool is_prepared = (parts & XACT_XINFO_HAS_TWOPHASE) != 0;
  const uint32_t xid = is_prepared ? reader_.read_value<TransactionId>() : record_.xid;
  if ((parts & XACT_XINFO_HAS_ORIGIN) != 0) [[unlikely]] {
    if ((parts & XACT_XINFO_HAS_GID) != 0) reader_.read_terminated_string();
    advance_origin(record_.origin, reader_.read_value<xl_xact_origin>().origin_lsn);
  }
  is_malformed_ = reader_.has_overrun() || !TransactionIdIsNormal(xid);
  if (is_malformed_) return;

  observe_xids(subtransactions);
  set_transaction_statuses(xid, subtransactions, status);
  keep_created_relations(xid, subtransactions);
  drop_relations(locators);
  if (is_prepared) state_.cluster.files.erase(state_.cluster.get_two_phase_path(xid));
}

void RecordEffects::set_transaction_statuses(uint32_t xid, std::string_view subtransactions, uint8_t status) {
  SlruWriter writer(KeyKind::kCommitLog, record_.end_lsn, delta_, sink_);
  if (subtransactions.empty()) return writer.set_transaction_status(xid, status);
  // Sorting makes the writes to each page consecutive.
  std::vector<uint32_t> xids = {xid};
  for_each_value<uint32_t>(subtransactions, [&](uint32_t subtransaction) { xids.push_back(subtransaction); });
  std::ranges::sort(xids);
  for (const uint32_t member : xids) writer.set_transaction_status(member, status);
}

void RecordEffects::prepare_transaction() {
  const auto header = reader_.read_value<xl_xact_prepare>();
  reader_.read_bytes(align_size(header.gidlen));
  const std::string_view subtransactions =
      reader_.read_bytes(static_cast<uint32_t>(header.nsubxacts) * sizeof(TransactionId));
  observe_xids(subtransactions);
  keep_created_relations(header.xid, subtransactions);
  state_.cluster.observe_xid(header.xid);
  advance_origin(record_.origin, header.origin_lsn);
  std::string content(record_.main_data);
  append_value(content, compute_crc32c(record_.main_data));
  state_.cluster.files[state_.cluster.get_two_phase_path(header.xid)] = std::move(content);
}

void RecordEffects::keep_created_relations(uint32_t xid, std::string_view subtransactions) {
  state_.uncommitted_relations.remove_transaction(xid);
  for_each_value<uint32_t>(subtransactions, [&](uint32_t subtransaction) {
    state_.uncommitted_relations.remove_transaction(subtransaction);
  });
}

void RecordEffects::observe_xids(std::string_view xids) {
  for_each_value<uint32_t>(xids, [&](uint32_t xid) { state_.cluster.observe_xid(xid); });
}

void RecordEffects::apply_commit_log_record() {
  if (record_.info == CLOG_ZEROPAGE) {
    // A page is zeroed when its first id is assigned, so all earlier ids have been assigned.
    state_.cluster.observe_xid(zero_slru_page(KeyKind::kCommitLog) * kXidsPerPage - 1);
  } else {
    const auto truncation = reader_.read_value<xl_clog_truncate>();
    advance_oldest_xid(truncation.oldestXact, truncation.oldestXactDb);
  }
}

void RecordEffects::apply_multixact_record() {
  if (record_.info == XLOG_MULTIXACT_CREATE_ID) {
    create_multixact();
  } else if (record_.info == XLOG_MULTIXACT_TRUNCATE_ID) {
    const auto truncation = reader_.read_value<xl_multixact_truncate>();
    advance_oldest_multixact(truncation.endTruncOff, truncation.oldestMultiDB);
    state_.cluster.oldest_member_offset = truncation.endTruncMemb;
  } else {
    zero_slru_page(record_.info == XLOG_MULTIXACT_ZERO_OFF_PAGE ? KeyKind::kMultiXactOffsets
                                                                : KeyKind::kMultiXactMembers);
  }
}

void RecordEffects::create_multixact() {
  const auto multixact = reader_.read_value<MultiXactId>();
  const auto first_offset = reader_.read_value<MultiXactOffset>();
  const std::string_view members = reader_.read_counted_array(sizeof(MultiXactMember));
  if (reader_.has_overrun()) return;

  uint32_t end_offset = first_offset;
  {
    SlruWriter writer(KeyKind::kMultiXactMembers, record_.end_lsn, delta_, sink_);
    for_each_value<std::array<uint32_t, 2>>(members, [&](const auto& member) {
      const auto [xid, status] = member;
      state_.cluster.observe_xid(xid);
      writer.set_member(end_offset++, xid, status);
    });
  }
  // The next multixact's offset delimits this one's members. Neither counter takes the value 0.
  const uint32_t next_multixact = std::max(multixact + 1, FirstMultiXactId);
  SlruWriter writer(KeyKind::kMultiXactOffsets, record_.end_lsn, delta_, sink_);
  writer.set_member_offset(multixact, first_offset);
  writer.set_member_offset(next_multixact, std::max(end_offset, 1U));
  advance_next_multixact(next_multixact, end_offset);
}

uint32_t RecordEffects::zero_slru_page(KeyKind kind) {
  const auto page_number = static_cast<uint32_t>(reader_.read_value<int64_t>());
  if (!reader_.has_overrun()) {
    sink_.add_version({.kind = kind, .block = page_number}, {record_.end_lsn, VersionKind::kImage, {}});
  }
  return page_number;
}

void RecordEffects::advance_oldest_xid(uint32_t xid, uint32_t database) {
  if (!precedes(get_counters().oldestXid, xid)) return;
  get_counters().oldestXid = xid;
  get_counters().oldestXidDB = database;
}

void RecordEffects::advance_oldest_multixact(uint32_t multixact, uint32_t database) {
  if (!precedes(get_counters().oldestMulti, multixact)) return;
  get_counters().oldestMulti = multixact;
  get_counters().oldestMultiDB = database;
}

void RecordEffects::advance_next_multixact(uint32_t multixact, uint32_t member_offset) {
  CheckPoint& counters = get_counters();
  if (precedes(counters.nextMulti, multixact)) counters.nextMulti = multixact;
  if (precedes(counters.nextMultiOffset, member_offset)) counters.nextMultiOffset = member_offset;
}

}  // namespace baton::wal
