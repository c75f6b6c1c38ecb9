#pragma once

#include <string>

#include "common/status.h"
#include "common/units.h"
#include "importer/source_database.h"

namespace baton::importer {

/// Stops the writes to the source database of a cutover.
///
/// If --from names a superuser, a parameter of that database records its original settings, and which cutover
/// may restore them. A later cutover takes the block over, so neither a killed nor a concurrent one leaves
/// wrong settings. Any other role can neither store that parameter nor connect to the closed database. It
/// continues on reserved sessions and ends those of a concurrent cutover, so it needs no record.
class WriteBlock {
 public:
  static StatusOr<WriteBlock> create(const SourceDatabase& source_database);

  /// Reserves the sessions that the cutover needs. Fails if it could not end those of another ordinary role.
  [[nodiscard]] Status prepare();
  /// Returns the statements that restore the original settings.
  [[nodiscard]] const std::string& get_undo_statements() const { return undo_statements_; }
  /// Closes the database to ordinary roles, makes it read-only by default and ends its sessions and
  /// background workers, including those that are starting.
  [[nodiscard]] Status begin(TimePoint deadline) const;
  /// Fails if a process that the block has not ended or kept out stays in a transaction. Then adds the
  /// guards of write_guards.h.
  [[nodiscard]] Status exclude_superusers(TimePoint deadline) const;
  /// Fails unless the block has lasted since `begin`. Afterwards no cutover undoes it. `slot_name` identifies
  /// the tenant, and stays in the parameter baton_import.slot.
  [[nodiscard]] Status commit(std::string_view slot_name) const;
  /// Returns whether the last `commit` was for `slot_name`, and the database is still closed.
  [[nodiscard]] StatusOr<bool> is_committed(const std::string& slot_name) const;
  /// Like is_committed, for any tenant.
  [[nodiscard]] StatusOr<bool> has_committed_cutover() const;
  /// Restores the original settings. Fails if the block is committed, or another cutover has taken it over.
  [[nodiscard]] Status undo() const;
  /// Removes the record of the original settings from a committed block.
  [[nodiscard]] Status remove_record() const;

 private:
  WriteBlock(SourceDatabase source_database, bool is_superuser);

  [[nodiscard]] Status wait_for_starting_sessions(TimePoint deadline) const;
  [[nodiscard]] Status end_sessions(TimePoint deadline) const;
  /// Fails if a process that the block has not ended or kept out stays in a transaction, or has prepared one.
  [[nodiscard]] Status check_no_open_transactions() const;
  [[nodiscard]] Status undo_in_database(const std::string& database_name) const;
  /// Runs PL/pgSQL `statements` that can use the record `state`.
  [[nodiscard]] Status run_with_state(std::string_view statements) const;

  SourceDatabase source_database_;
  bool is_superuser_;
  std::string cutover_id_;
  std::string undo_statements_;
  std::string database_oid_;
  /// If the database is a tenant's, the name by which a proxy routes to that. Otherwise empty.
  std::string tenant_name_;
  /// An array literal.
  std::string reserved_process_ids_ = "{}";
};

}  // namespace baton::importer
