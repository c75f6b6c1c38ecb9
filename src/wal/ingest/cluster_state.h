#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/wal.pb.h"
#include "wal/ingest/relation_sizes.h"
#include "wal/ingest/uncommitted_relations.h"
#include "wal/postgres_headers.h"
#include "wal/record/decoder.h"

namespace baton::wal {

/// PostgreSQL's timestamps count microseconds from 2000-01-01.
inline constexpr int64_t kPostgresEpochUnixTimeUs =
    int64_t{POSTGRES_EPOCH_JDATE - UNIX_EPOCH_JDATE} * USECS_PER_DAY;

/// The part of a data directory that has no pages.
struct ClusterState {
  /// Its checkPointCopy holds the current counters, not those of the latest checkpoint.
  ControlFileData control{};
  /// Clients may have seen any full transaction id below this one.
  uint64_t reserved_xid_limit = 0;
  /// The first multixact member that has not been truncated.
  uint32_t oldest_member_offset = 0;
  /// Contents by relative path: PG_VERSION, relation maps and prepared transactions. A path that ends with a
  /// slash is a directory, so a directory precedes its files.
  std::map<std::string, std::string> files;

  /// Raises the next transaction id above `xid`.
  void observe_xid(uint32_t xid) {
    uint64_t& next_xid = control.checkPointCopy.nextXid.value;
    const auto distance = static_cast<int32_t>(xid - static_cast<uint32_t>(next_xid));
    if (distance >= 0 && TransactionIdIsNormal(xid)) next_xid = get_xid_successor(next_xid + distance);
  }

  /// Returns the next full transaction id whose low 32 bits are a normal id.
  static uint64_t get_xid_successor(uint64_t full_xid) {
    return static_cast<uint32_t>(full_xid) == MaxTransactionId ? full_xid + 1 + FirstNormalTransactionId
                                                               : full_xid + 1;
  }

  /// `xid` has been observed.
  [[nodiscard]] std::string get_two_phase_path(uint32_t xid) const;
  /// Their names include the epoch, so call it after a change of that.
  void rename_two_phase_files();
  void remove_directory(const std::string& path);
  /// Returns the lowest restart position among the slots of `timeline`, or the maximum LSN.
  [[nodiscard]] Lsn find_oldest_slot_lsn(TimelineId timeline) const;

  void save(proto::ClusterState& message) const;
  static StatusOr<ClusterState> load(const proto::ClusterState& message);
};

/// By fork number: what follows the relation number in a file name.
inline constexpr std::array<std::string_view, 4> kForkSuffixes = {"", "_fsm", "_vm", "_init"};

/// Both results end with a slash.
std::string get_tablespace_path(uint32_t tablespace);
std::string get_database_path(uint32_t tablespace, uint32_t database);

/// Everything that an Ingester knows at a record end.
struct TimelineState {
  ClusterState cluster;
  /// `cluster` at the redo position of an online checkpoint whose record has not been ingested yet.
  std::optional<ClusterState> pending_checkpoint;
  /// `cluster` at the redo position of the latest checkpoint, with that checkpoint in its control data.
  ClusterState latest_checkpoint;
  RelationSizes relation_sizes;
  UncommittedRelations uncommitted_relations;
  int64_t last_commit_time_us = 0;
  Lsn last_transaction_end_lsn;
  /// The restore point kKeptCleanStopName has followed the last clean stop and checkpoint. A snapshot omits
  /// this, because losing that state is safe.
  bool keeps_clean_stop = false;
};

std::string encode_snapshot(const TimelineState& state, const LogPosition& position);
Status decode_snapshot(std::string_view snapshot, TimelineState& state, LogPosition& position);

struct StartupState {
  ClusterState cluster;
  bool is_replica = false;

  // Only for a primary.
  LogPosition position;
  Lsn log_end;
  std::optional<Lsn> partial_record_lsn;
  bool is_in_switch_padding = false;
  std::vector<ForkSize> init_forks;
  int64_t last_commit_time_us = 0;
};

}  // namespace baton::wal
