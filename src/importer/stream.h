#pragma once

#include <libpq-fe.h>

#include <memory>
#include <string>

#include "common/ids.h"
#include "common/import_subscription.h"
#include "common/status.h"
#include "common/units.h"
#include "protocol/catalog.pb.h"
#include "sql_client/session.h"

namespace baton::importer {

/// A proxy routes all sessions of this name to one replica, so that they can share a snapshot.
inline constexpr const char* kDumpApplicationName = "pg_dump";
inline constexpr std::string_view kBeginSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
inline constexpr std::string_view kNoTimeoutsQuery =
    "SELECT set_config(name, '0', false) FROM pg_settings "
    "WHERE name IN ('statement_timeout', 'transaction_timeout', 'idle_in_transaction_session_timeout')";

inline std::string make_import_slot_name(TimelineId timeline) {
  return fmt::format("{}_{}", kImportSubscription, timeline);
}

/// Adds to the result of make_import_url the source's settings that a materialized view's rows or a generated
/// column's values can depend on.
StatusOr<std::string> make_refresh_url(const std::string& import_url, const std::string& source_url);

/// Fails, naming each obstacle, if the tenant's version cannot restore the database's schema.
Status check_restorable(const std::string& source_url);

/// Fails, naming each obstacle, unless a subscription would get every change to the database's rows.
Status check_followable(const std::string& source_url);

/// The logical replication from the source of `tenant import --follow` to its tenant.
struct ImportStream {
  /// Other sessions of the source can use the snapshot while `connection` is open.
  struct Snapshot {
    std::shared_ptr<PGconn> connection;
    std::string name;
  };

  std::string source_url;
  /// Of the superuser.
  std::string tenant_url;
  /// Also the publication's name.
  std::string slot_name;

  /// Creates the publication and the slot, and returns the snapshot after which the slot's changes begin.
  [[nodiscard]] StatusOr<Snapshot> create_slot() const;
  /// The tenant has the contents of that snapshot. `table_versions` is from read_table_versions.
  [[nodiscard]] Status create_subscription(const std::string& table_versions,
                                           bool is_default_role_limited) const;
  [[nodiscard]] StatusOr<bool> was_default_role_limited() const;
  /// Returns a superset of `table_versions`, or an empty array if an earlier release has created the
  /// subscription.
  [[nodiscard]] StatusOr<std::string> read_initial_table_versions() const;
  /// Fails unless source_url names the database of the slot and the publication.
  [[nodiscard]] Status check_source() const;
  /// Waits until the tenant has every transaction that committed before the call, and prints the lag.
  [[nodiscard]] Status wait_for_commits(TimePoint deadline) const;
  /// Returns the source's LSN of the last transaction that changed rows of the tenant.
  [[nodiscard]] StatusOr<std::string> read_applied_lsn() const;
  /// Repeats wait_for_commits until it returns quickly.
  [[nodiscard]] Status wait_until_current(TimePoint deadline) const;
  /// Drops the slot and the publication, if they exist. Nothing may reconnect to the slot.
  [[nodiscard]] Status drop_slot() const;
};

}  // namespace baton::importer
