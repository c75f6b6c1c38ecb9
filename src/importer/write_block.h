#pragma once

#include <string>

#include "common/status.h"
#include "common/units.h"

namespace baton::importer {

/// Stops the writes to the source database of a cutover.
///
/// A parameter of that database records its original settings, and which cutover may restore them. A later
/// cutover takes the block over, so neither a killed nor a concurrent one leaves wrong settings.
class WriteBlock {
 public:
  explicit WriteBlock(std::string source_url);

  /// Returns the statements that restore the original settings.
  [[nodiscard]] StatusOr<std::string> read_undo_statements() const;
  /// Closes the database to ordinary roles, makes it read-only by default and ends its sessions.
  [[nodiscard]] Status begin(TimePoint deadline) const;
  /// Fails unless the block has lasted since `begin`. Afterwards no cutover undoes it. `slot_name` identifies
  /// the tenant, and stays in the parameter baton_import.slot.
  [[nodiscard]] Status commit(std::string_view slot_name) const;
  /// Returns whether the last `commit` was for `slot_name`, and the database is still closed.
  [[nodiscard]] StatusOr<bool> is_committed(const std::string& slot_name) const;
  /// Restores the original settings. Fails if the block is committed, or another cutover has taken it over.
  [[nodiscard]] Status undo() const;
  /// Removes the record of the original settings from a committed block.
  [[nodiscard]] Status remove_record() const;

 private:
  /// Runs PL/pgSQL `statements` that can use the record `state`.
  [[nodiscard]] Status run_with_state(std::string_view statements) const;

  std::string source_url_;
  std::string cutover_id_;
};

}  // namespace baton::importer
