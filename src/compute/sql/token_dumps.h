#pragma once

// A dump carries the tokens of the transactions whose rows it has (patch 94). Neither direction needs a
// catalog entry, so both work in every existing database:
//   COPY baton.tokens TO STDOUT            is allowed to the database's owner.
//   SET outcome_tokens.restore = 'ROWS'    stores that output. Stock PostgreSQL only sets a custom parameter.
//   SET outcome_tokens.complete = on       declares that no client needs the tokens that a move has omitted.

namespace baton::compute {

/// Call it from _PG_init.
void init_token_dumps();

/// `pg_dump --create` and pg_dumpall create their databases from template0, which lacks the extension.
void create_missing_extension();

}  // namespace baton::compute
