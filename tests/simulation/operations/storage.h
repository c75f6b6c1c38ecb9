#pragma once

#include <array>
#include <map>
#include <set>

#include "controller/tenant/archive_assessment.h"

namespace baton::operation_simulation {

inline const std::array<std::string, 3> kKeeperIds = {"keeper-1", "keeper-2", "keeper-3"};
inline const std::array<std::string, 2> kPageServerIds = {"pageserver-1", "pageserver-2"};
inline const std::string kBucketId = "bucket";

/// What the keepers, the page servers and the bucket have of one timeline. Each commit advances the LSN by 1.
struct TimelineData {
  struct Log {
    uint64_t lsn = 0;
    bool has_term = false;
    bool is_sealed = false;
    bool is_deleted = false;
  };

  [[nodiscard]] uint64_t get_readable_lsn() const;
  [[nodiscard]] bool accepts_writer() const;

  uint64_t acknowledged_lsn = 0;
  bool has_own_commit = false;
  bool has_saved_unlogged_relations = false;
  std::map<std::string, Log> logs;
  std::map<std::string, uint64_t> ingested_lsns;
  uint64_t uploaded_lsn = 0;
  bool has_tombstone = false;
};

/// A model of the storage nodes: their protocols have simulations of their own.
struct Storage {
  [[nodiscard]] Status check_bucket() const;
  /// Applies `visit` to the log of each running keeper, and succeeds if a quorum returns true.
  Status call_keepers(uint64_t timeline, const std::function<bool(TimelineData::Log&)>& visit);

  Status create_log(uint64_t timeline);
  /// Returns the log's end.
  StatusOr<uint64_t> seal_log(uint64_t timeline);
  void attempt_commit(uint64_t timeline);
  void ingest_wal(uint64_t timeline, const std::string& pageserver_id, bool uploads_pages);
  controller::ArchiveEvidence collect_evidence(const proto::TenantRecord& tenant);
  /// Deletes the copies of the nodes.
  void drop_copies(uint64_t timeline);

  std::map<uint64_t, TimelineData> timelines;
  std::set<std::string> down_ids;
};

}  // namespace baton::operation_simulation
