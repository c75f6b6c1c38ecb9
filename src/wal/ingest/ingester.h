#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"
#include "wal/shard_wal.h"
#include "wal/version.h"

namespace baton::wal {

/// What a start-up archive needs besides pages: control data, directories, relation maps and prepared
/// transactions at one position. Immutable.
struct StartupState;

/// Turns one timeline's WAL into versions, and tracks the state that has no pages. Performs no I/O, no
/// page read and no redo. Deterministic, so every page server derives the same versions. Not thread-safe.
class Ingester {
 public:
  /// Continues at the get_record_end_lsn of the ingester that made `snapshot`.
  static StatusOr<std::unique_ptr<Ingester>> restore(std::string_view snapshot);
  ~Ingester();
  /// Returns an ingester with the same state that continues at get_record_end_lsn.
  [[nodiscard]] std::unique_ptr<Ingester> clone() const;

  /// Consumes `wal`, which starts at get_received_lsn and may end anywhere. The sink receives the
  /// versions of all shards. After an error (a damaged or unknown record) the ingester is unusable.
  Status ingest(std::string_view wal, VersionSink& sink);

  /// Like `ingest`, but stops before the first commit, abort or prepare record whose timestamp is after
  /// `unix_time_us`, and then returns true and accepts no more WAL. Finds branch points.
  StatusOr<bool> ingest_until_time(std::string_view wal, int64_t unix_time_us, VersionSink& sink);

  /// Like `ingest`, but returns what each of `shard_count` shards needs of `wal`.
  StatusOr<SplitWal> split(std::string_view wal, uint32_t shard_count);
  /// Has the effect of `ingest` up to wal.end_lsn, except that the sink may miss versions that the shard does
  /// not store. `wal` starts at or below get_received_lsn. Afterwards only a clone accepts undecoded WAL.
  Status ingest_share(const ShardWal& wal, VersionSink& sink);

  [[nodiscard]] IngestPosition get_position() const { return {get_record_end_lsn(), get_received_lsn()}; }
  /// The end of the consumed bytes. Every version at or below it has been emitted.
  [[nodiscard]] Lsn get_received_lsn() const;
  /// The end of the last complete record, where a restored ingester or a branch continues.
  /// Never above get_received_lsn.
  [[nodiscard]] Lsn get_record_end_lsn() const;
  /// The start_lsn of get_replica_state, at which build_startup reads pages for a replica.
  [[nodiscard]] Lsn get_checkpoint_redo_lsn() const;
  /// Returns a position below which no current or later replication slot of `timeline` reads WAL.
  [[nodiscard]] Lsn find_oldest_slot_lsn(TimelineId timeline) const;
  /// The greatest timestamp of a commit, abort or prepare record, as Unix time; 0 without one.
  [[nodiscard]] int64_t get_last_commit_time_us() const;
  /// The end of the last such record, or the position of a snapshot that does not have it.
  [[nodiscard]] Lsn get_last_transaction_end_lsn() const;

  /// Returns the state at get_record_end_lsn, with a version and a checksum.
  [[nodiscard]] std::string make_snapshot() const;

  /// Returns the current size of the fork that contains `page`, or nullopt if it does not exist.
  [[nodiscard]] std::optional<uint32_t> get_relation_size(const PageKey& page) const;
  /// 0 matches every database or tablespace.
  [[nodiscard]] uint64_t get_database_block_count(uint32_t database, uint32_t tablespace) const;
  /// Omits unlogged relations, whose saved pages outlast the term that empties them.
  [[nodiscard]] uint64_t get_logged_block_count(uint32_t database, uint32_t tablespace) const;
  [[nodiscard]] uint64_t get_database_fork_count(uint32_t database, uint32_t tablespace) const;

  /// Returns the content of a file of the start-up archive that has no pages, or an empty string.
  [[nodiscard]] std::string get_file_content(const std::string& path) const;

  /// The state from which a primary continues the log at get_received_lsn.
  [[nodiscard]] std::shared_ptr<const StartupState> get_primary_state() const;
  /// The state at the redo position of the latest checkpoint. Until a timeline's first term has started, that
  /// position is below the start of its log.
  [[nodiscard]] std::shared_ptr<const StartupState> get_replica_state() const;

 private:
  struct Implementation;
  explicit Ingester(std::unique_ptr<Implementation> implementation);
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace baton::wal
