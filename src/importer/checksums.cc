#include "importer/checksums.h"

#include <fmt/ranges.h>

#include <atomic>
#include <future>
#include <thread>

#include "common/crypto.h"
#include "importer/contents.h"
#include "importer/schema.h"

namespace baton::importer {
namespace {

constexpr uint64_t kMaxSmallSourceBytes = 32 * kMiB;

/// A snapshot shows the catalog row of its time, but does not see the rows of a newer file.
constexpr const char* kHasNewerFileQuery =
    "SELECT relfilenode <> pg_relation_filenode(oid) FROM pg_class WHERE oid = $1::regclass";

/// The lock ends with the session, so a killed command does not leave the subscription paused.
constexpr std::string_view kPauseStatements = R"(
  BEGIN;
  CREATE FUNCTION pg_temp.set_import_limit(pg_lsn) RETURNS pg_lsn STRICT LANGUAGE c
    AS '$libdir/baton', 'baton_set_import_limit';
  SELECT pg_advisory_xact_lock({}, {}))";

struct SnapshotPair {
  Snapshot source;
  Snapshot tenant;
};

using Digests = std::vector<std::optional<std::string>>;

/// Returns no digest for a table whose file is newer than the snapshot. Each table has its own transaction,
/// so that its lock ends with its scan.
StatusOr<Digests> compute_digests(const std::function<StatusOr<Session>()>& open_database_session,
                                  const std::string& snapshot_name, const std::vector<ContentDigest>& tables,
                                  const RoleMap& role_map) {
  Digests digests(tables.size());
  std::atomic<size_t> next_index = 0;
  const auto scan_tables = [&]() -> Status {
    ASSIGN_OR_RETURN(const Session session, open_database_session());
    for (size_t index = next_index++; index < tables.size(); index = next_index++) {
      const bool renames_roles = tables[index].may_name_roles && !role_map.get_names().empty();
      RETURN_IF_ERROR(begin_snapshot(session.get(), snapshot_name, /*is_writable=*/renames_roles));
      if (renames_roles) RETURN_IF_ERROR(role_map.assign_source_names(session.get()));
      const StatusOr<std::string> digest = run_query(session.get(), tables[index].query);
      RETURN_IF_ERROR(
          add_context(digest.status(), "cannot compute the checksum of " + tables[index].description));
      ASSIGN_OR_RETURN(const std::string has_newer_file,
                       run_query(session.get(), kHasNewerFileQuery, {tables[index].table_name}));
      if (has_newer_file == "f" || snapshot_name.empty()) digests[index] = *digest;
      RETURN_IF_ERROR(run_statement(session.get(), "ROLLBACK").status());
    }
    return OkStatus();
  };
  std::vector<std::future<Status>> results(std::min(kChecksumSessionCount, tables.size()));
  for (auto& result : results) result = std::async(std::launch::async, scan_tables);
  Status status;
  for (auto& result : results) status.Update(result.get());
  RETURN_IF_ERROR(status);
  return digests;
}

Status compare_tables(const ImportStream& stream, const RoleMap& role_map,
                      const std::vector<ContentDigest>& tables, const SnapshotPair& snapshots) {
  auto source_result = std::async(std::launch::async, [&] {
    return compute_digests([&] { return open_deparse_session(stream.source_database); },
                           snapshots.source.name, tables, RoleMap());
  });
  ASSIGN_OR_RETURN(const Digests tenant_digests,
                   compute_digests([&] { return open_deparse_session(stream.tenant_url); },
                                   snapshots.tenant.name, tables, role_map));
  ASSIGN_OR_RETURN(const Digests source_digests, source_result.get());
  std::vector<std::string> descriptions;
  for (size_t index = 0; index < tables.size(); ++index) {
    if (source_digests[index] && tenant_digests[index] && source_digests[index] != tenant_digests[index])
      descriptions.push_back(tables[index].description);
  }
  if (descriptions.empty()) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "the tenant has other rows than the source in {}. Causes are a write to the tenant, a schema change "
      "and "
      "the function of a generated column. Make the same change in the tenant, replicate the rows with an "
      "UPDATE in the source, or import the database again",
      fmt::to_string(fmt::join(descriptions, ", ")));
}

/// Lets the paused subscription apply exactly the transactions that commit before `lsn`.
Status advance_subscription(const ImportStream& stream, PGconn* pausing_session, const std::string& lsn,
                            TimePoint deadline) {
  // The slot of an idle source would not advance without further WAL.
  RETURN_IF_ERROR(stream.emit_message().status());
  for (;; std::this_thread::sleep_for(20ms)) {
    ASSIGN_OR_RETURN(const std::string is_later_commit_waiting,
                     run_query(pausing_session, "SELECT pg_temp.set_import_limit($1) > $1", {lsn}));
    if (is_later_commit_waiting == "t") return OkStatus();
    ASSIGN_OR_RETURN(const std::string lag, stream.read_lag(lsn, deadline));
    if (lag.empty()) return OkStatus();
  }
}

StatusOr<SnapshotPair> export_equivalent_snapshots(const ImportStream& stream, Duration timeout) {
  ASSIGN_OR_RETURN(const Session pausing_session, open_deparse_session(stream.tenant_url));
  RETURN_IF_ERROR(run_statement(pausing_session.get(),
                                fmt::format(kPauseStatements, kImportLockKey[0], kImportLockKey[1]))
                      .status());
  SnapshotPair snapshots;
  const std::string slot_name = "baton_checksums_" + encode_hex(generate_random_bytes(6));
  const auto slot_snapshot = create_logical_slot(stream.source_database, slot_name + " TEMPORARY", timeout);
  RETURN_IF_ERROR(add_context(slot_snapshot.status(),
                              "the checksums need a free slot, and the end of the source's open transactions "
                              "within --timeout"));
  snapshots.source = *slot_snapshot;
  RETURN_IF_ERROR(
      advance_subscription(stream, pausing_session.get(), snapshots.source.lsn, Clock::now() + timeout));
  ASSIGN_OR_RETURN(snapshots.tenant, export_snapshot(stream.tenant_url));
  // This fails if a swap has ended the pause early.
  RETURN_IF_ERROR(
      run_statement(pausing_session.get(), "SELECT pg_temp.set_import_limit('0/0'); ROLLBACK").status());
  return snapshots;
}

}  // namespace

StatusOr<bool> is_small_source(const SourceDatabase& source_database) {
  ASSIGN_OR_RETURN(const std::string is_small,
                   run_query(source_database,
                             "SELECT coalesce(sum(pg_table_size(oid)), 0) <= $1 FROM pg_class "
                             "WHERE relkind = 'r' AND relpersistence = 'p' AND oid >= 16384",
                             {std::to_string(kMaxSmallSourceBytes)}));
  return is_small == "t";
}

Status compare_tables_online(const ImportStream& stream, const RoleMap& role_map, Duration timeout) {
  ASSIGN_OR_RETURN(const auto tables, list_compared_tables(stream, /*includes_all_tables=*/true));
  ASSIGN_OR_RETURN(const SnapshotPair snapshots, export_equivalent_snapshots(stream, timeout));
  fmt::print(stderr, "comparing the checksums of {} tables at LSN {}\n", tables.size(), snapshots.source.lsn);
  return compare_tables(stream, role_map, tables, snapshots);
}

Status compare_idle_tables(const ImportStream& stream, const RoleMap& role_map,
                           const std::vector<ContentDigest>& tables) {
  return compare_tables(stream, role_map, tables, {});
}

}  // namespace baton::importer
