#pragma once

#include "common/units.h"
#include "importer/source_database.h"

// Neither CONNECTION LIMIT nor default_transaction_read_only binds a superuser's BEGIN READ WRITE. So each
// table of a closed database gets a statement trigger, which raises only while a cutover's block lasts. The
// statements that end the block can therefore run in any database. An apply worker fires no such trigger.

namespace baton::importer {

/// Has the triggers' function. No comparison of catalogs includes either.
inline constexpr std::string_view kWriteGuardSchema = "baton_write_block";

/// Needs a superuser. Waits until `deadline` for the transactions that have written to a table.
Status add_write_guards(const SourceDatabase& database, TimePoint deadline);

/// Does nothing without guards. Waits only briefly for each table's lock, because the database can be in use.
Status drop_write_guards(const SourceDatabase& database);

}  // namespace baton::importer
