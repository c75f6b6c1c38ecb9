#pragma once

#include <libpq-fe.h>

#include <memory>
#include <optional>
#include <string>

#include "common/ids.h"
#include "common/import_subscription.h"
#include "common/status.h"
#include "common/units.h"
#include "importer/role_map.h"
#include "protocol/catalog.pb.h"

namespace baton::importer {

/// A proxy routes all sessions of this name to one replica, so that they can share a snapshot.
inline constexpr const char* kDumpApplicationName = "pg_dump";
inline constexpr std::string_view kBeginSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
/// The tables, partitioned or not, that an import must follow, as rows of pg_class. A role that is no
/// superuser cannot publish those of an extension that the server's provider owns.
inline constexpr std::string_view kFollowedTables = R"(
  SELECT oid, relkind, reltype, relowner, relpersistence, relreplident, relrowsecurity, relforcerowsecurity
  FROM pg_class c WHERE relkind IN ('r', 'p') AND oid >= 16384 AND relpersistence <> 't'
    AND relnamespace IS DISTINCT FROM to_regnamespace('information_schema')
    AND (pg_has_role(relowner, 'USAGE') OR NOT EXISTS (
      SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))))";
/// A condition on a row of pg_class.
inline constexpr std::string_view kIsNoExtensionMember =
    "oid NOT IN (SELECT objid FROM pg_depend WHERE (classid, deptype) = ('pg_class'::regclass, 'e'))";
/// A condition on a row of pg_subscription_rel.
inline constexpr std::string_view kIsTableReady = "srsubstate = 'r'";

inline std::string make_import_slot_name(TimelineId timeline) {
  return fmt::format("{}_{}", kImportSubscription, timeline);
}

/// The source's event triggers would log the session's statements as changes of the application. Does nothing
/// if the role lacks the privilege.
Status disable_event_triggers(PGconn* session);
Status run_without_triggers(const SourceDatabase& source_database, const std::string& statement);

/// Returns the clause of CREATE PUBLICATION for those of kFollowedTables that meet the SQL `condition`.
StatusOr<std::string> make_table_clause(const SourceDatabase& source_database, std::string_view condition);

std::string make_drop_subscription_statement(std::string_view name);

/// Other sessions can use the snapshot while `connection` is open.
struct Snapshot {
  Session connection;
  std::string name;
  /// Only that of a slot has this. It sees exactly the transactions that commit before this position.
  std::string lsn;
};

StatusOr<Snapshot> export_snapshot(const std::string& url);

/// `name_and_options` follows CREATE_REPLICATION_SLOT. A `timeout` other than zero limits the wait for each
/// open transaction.
StatusOr<Snapshot> create_logical_slot(const SourceDatabase& source_database,
                                       const std::string& name_and_options, Duration timeout);

/// The logical replication from the source of `tenant import --follow` to its tenant.
struct ImportStream {
  SourceDatabase source_database;
  /// Of the superuser.
  std::string tenant_url;
  /// Also the publication's name.
  std::string slot_name;

  /// Fails unless the tenant's machine can connect to the source.
  [[nodiscard]] Status check_connection() const;
  /// Creates the publication and the slot, and returns the snapshot after which the slot's changes begin.
  [[nodiscard]] StatusOr<Snapshot> create_slot() const;
  /// The tenant has the contents of that snapshot. `table_versions` is from read_table_versions.
  [[nodiscard]] Status create_subscription(const std::string& table_versions, bool is_default_role_limited,
                                           const RoleMap& role_map) const;
  /// Returns the published tables without a row of pg_subscription_rel that meets the SQL `condition`,
  /// separated by commas.
  [[nodiscard]] StatusOr<std::string> list_unsubscribed_tables(std::string_view condition) const;
  /// Fails if the subscription lacks a published table, such as one that was created after the slot.
  [[nodiscard]] Status check_subscribed_tables() const;
  [[nodiscard]] std::string get_reverse_slot_name() const { return slot_name + "_reverse"; }
  /// Lets the following methods work after the subscription is dropped, while the reverse publication exists.
  [[nodiscard]] Status copy_comment_to_reverse_publication() const;
  /// Returns nothing if an earlier release has not stored the map.
  [[nodiscard]] StatusOr<std::optional<RoleMap>> read_role_map() const;
  [[nodiscard]] StatusOr<bool> was_default_role_limited() const;
  /// Returns a superset of `table_versions`, or an empty array if an earlier release has created the
  /// subscription.
  [[nodiscard]] StatusOr<std::string> read_initial_table_versions() const;
  /// Fails unless source_database names the database of the slot and the publication.
  [[nodiscard]] Status check_source() const;
  /// Returns the tables that were created after a publication with a list, separated by commas.
  [[nodiscard]] StatusOr<std::string> list_unpublished_tables() const;
  /// Commits a transaction without rows in the source, and returns its LSN.
  [[nodiscard]] StatusOr<std::string> emit_message() const;
  /// Returns the size of the WAL before `lsn` that the tenant lacks, or "" if it has all. Fails if it lags
  /// after `deadline`.
  [[nodiscard]] StatusOr<std::string> read_lag(const std::string& lsn, TimePoint deadline) const;
  /// Waits until the tenant has every transaction that committed before the call, and prints the lag.
  [[nodiscard]] Status wait_for_commits(TimePoint deadline) const;
  /// Returns the source's LSN of the last transaction that changed rows of the tenant.
  [[nodiscard]] StatusOr<std::string> read_applied_lsn() const;
  /// Repeats wait_for_commits until it returns quickly.
  [[nodiscard]] Status wait_until_current(TimePoint deadline) const;
  /// The same without a deadline. Fails if the source has a new table, whose changes would stop the
  /// subscription.
  [[nodiscard]] Status wait_until_first_current() const;
  /// Drops the slot and the publication, if they exist. Nothing may reconnect to the slot.
  [[nodiscard]] Status drop_slot() const;
};

}  // namespace baton::importer
