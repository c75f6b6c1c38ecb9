#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string>

#include "common/postgres_runtime.h"
#include "wal/ingest/ingester.h"
#include "wal/startup/archive.h"

namespace baton::wal {

struct Startup {
  /// The compressed data directory, without configuration files.
  std::string archive;
  /// As in proto::StartupReply.
  std::string term_start_wal;
  Lsn start_lsn;
};

/// Returns the pages of `keys` at `lsn`, concatenated; zeros for a key without versions. May block.
using PageReader = std::function<StatusOr<std::string>(std::span<const PageKey> keys, Lsn lsn)>;

enum class ArchiveScope {
  /// Everything that PostgreSQL needs besides the pages of permanent relations.
  kComplete,
  /// Of each SLRU only the newest segment, and no unlogged relation. kOmittedFilesPath describes the rest.
  kMinimal,
};

/// A proto::OmittedFiles, relative to the data directory.
inline constexpr const char* kOmittedFilesPath = "baton.omitted";

/// Builds what a compute starts from: a primary or a replica, depending on the origin of `state`.
StatusOr<Startup> build_startup(const StartupState& state, const PageReader& read_pages,
                                ArchiveScope scope = ArchiveScope::kComplete);

/// Creates the database from which every tenant starts, by running initdb in `scratch_directory`. Emits
/// one image per key, all at the get_record_end_lsn of the returned Ingester snapshot, in any key order.
StatusOr<std::string> create_template(const PostgresRuntime& runtime,
                                      const std::filesystem::path& scratch_directory, VersionSink& sink);

/// Returns a primary's `state` with the same 32-bit transaction ids in a later epoch, so that PostgreSQL
/// reports no status for an id of a discarded history. The tenant's timelines differ in `timeline_index`, and
/// get separate ranges of epochs even if they start from the same state. `precedes_lost_timelines` also skips
/// the ranges that a lost site may have given to timelines which its backup lacks.
std::shared_ptr<const StartupState> skip_xid_epochs(const StartupState& state, uint64_t timeline_index,
                                                    bool precedes_lost_timelines);

bool has_unlogged_relations(const StartupState& state);

}  // namespace baton::wal
