#pragma once

// Detects that this database has received rows of tagged transactions without their tokens.
//
// Invariant: such a row becomes visible only after its source is recorded (token_table.h), and an unknown
// token is not resolved as aborted while a recorded source is incomplete.
//
//   A dump          Every pg_dump asks for current_schemas(), and every restore, however selective, sets the
//                   answer as its search_path. A database with tokens answers with a reserved name.
//   A subscription  The initial copy asks likewise. Afterwards pgoutput marks tagged transactions (patch 94).
//
// A transaction that receives such rows counts as tagged itself, so this database's subscribers learn of
// them.

namespace baton::compute {

/// Call it from _PG_init.
void init_missing_tokens();

/// Call it when a commit begins. Marks the transaction for pgoutput if it has received rows of a source.
void announce_received_rows();

}  // namespace baton::compute
