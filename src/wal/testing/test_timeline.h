#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "wal/ingest/ingester.h"
#include "wal/record/encoder.h"
#include "wal/redo/redo.h"
#include "wal/startup/startup.h"

namespace baton::wal {

const PostgresRuntime& get_test_runtime();

/// Returns the heap usage of this process; 0 under sanitizers, which replace the allocator.
size_t get_allocated_bytes();

/// Keeps every version in memory, and aborts if the VersionSink contract is broken.
class VersionStore : public VersionSink {
 public:
  struct StoredVersion {
    Lsn lsn;
    VersionKind kind;
    std::shared_ptr<const std::string> bytes;

    friend bool operator==(const StoredVersion& left, const StoredVersion& right) {
      return left.lsn == right.lsn && left.kind == right.kind && *left.bytes == *right.bytes;
    }
  };

  void add_version(const PageKey& key, const Version& version) override;

  /// Returns the argument of rebuild_page for `key` at `lsn`.
  [[nodiscard]] std::vector<Version> get_chain(const PageKey& key, Lsn lsn) const;
  /// Returns the block count of each fork that exists at `lsn`, by its first page.
  [[nodiscard]] std::map<PageKey, uint32_t> list_forks(Lsn lsn) const;
  [[nodiscard]] const std::map<PageKey, std::vector<StoredVersion>>& get_versions() const {
    return versions_;
  }

 private:
  std::map<PageKey, std::vector<StoredVersion>> versions_;
  Lsn last_lsn_;
};

/// Returns the path of a relation fork's file, relative to a data directory.
std::string get_fork_path(const PageKey& fork);

/// A timeline in memory whose terms run in a single-user PostgreSQL with local files, so that tests get real
/// WAL without a cluster. Starts as the template. Every failure aborts.
class TestTimeline {
 public:
  struct Term {
    /// The term-start WAL and what PostgreSQL wrote, through its shutdown checkpoint. Not ingested yet.
    std::string wal;
    /// What PostgreSQL printed.
    std::string output;
  };

  explicit TestTimeline(std::filesystem::path scratch_directory);

  /// Starts a term at the ingested position. Statements end with a semicolon and an empty line. `settings`
  /// are lines of postgresql.conf.
  Term run_term(std::string_view script, std::string_view settings = {});
  void ingest(std::string_view wal);
  /// Returns an encoder that continues the ingested WAL.
  [[nodiscard]] Encoder make_encoder() const;
  /// Ingests one synthetic record.
  void add_record(uint8_t resource_manager, uint8_t info, std::string_view body, uint32_t xid = 0);
  /// Ingests the term-start WAL of a term that writes nothing else.
  void start_term();
  /// Returns the columns that the last statement of `script` returns, separated by commas, and ingests
  /// nothing.
  std::string query(std::string_view script);

  /// Writes the start-up archive of `state` and all relation pages at `lsn` into a new directory.
  Startup write_data_directory(const StartupState& state, Lsn lsn, const std::filesystem::path& directory);
  /// Writes the ingested WAL as segment files.
  void write_segments(const std::filesystem::path& directory) const;
  std::string read_page(const PageKey& key, Lsn lsn);
  PageReader get_page_reader();

  [[nodiscard]] Ingester& get_ingester() { return *ingester_; }
  [[nodiscard]] const VersionStore& get_store() const { return store_; }
  [[nodiscard]] Lsn get_log_start() const { return log_start_; }
  [[nodiscard]] Lsn get_log_end() const { return ingester_->get_received_lsn(); }

 private:
  std::filesystem::path scratch_directory_;
  VersionStore store_;
  std::unique_ptr<Ingester> ingester_;
  PageRebuilder rebuilder_;
  Lsn log_start_;
  std::string log_;
};

/// Runs a bundled PostgreSQL program in `directory` and returns its output.
std::string run_program(std::string_view program, std::vector<std::string> arguments,
                        const std::filesystem::path& directory, std::string_view input = {});

}  // namespace baton::wal
