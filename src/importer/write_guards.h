#pragma once

#include "common/units.h"
#include "importer/source_database.h"

// Neither CONNECTION LIMIT nor default_transaction_read_only binds a superuser's BEGIN READ WRITE. So each
// table of a closed database gets a statement trigger, and the database an event trigger. They raise only
// while a cutover's block lasts. The statements that end the block can therefore run in any database. An
// apply worker fires no such trigger.

namespace baton::importer {

/// Has the triggers' functions. No comparison of catalogs includes either.
inline constexpr std::string_view kWriteGuardSchema = "baton_write_block";

/// A superuser waits until `deadline` for the transactions that have written to a table. Another role waits
/// only briefly, because it cannot cancel an autovacuum, and guards only its own tables.
Status add_write_guards(const SourceDatabase& database, bool is_superuser, TimePoint deadline);

/// Does nothing without guards. Waits only briefly for each table's lock, because the database can be in use.
Status drop_write_guards(const SourceDatabase& database);

}  // namespace baton::importer
