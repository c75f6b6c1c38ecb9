#pragma once

namespace baton::compute {

/// Makes PostgreSQL's WAL receiver read from the keepers. Call it from _PG_init.
void init_wal_receiver();

}  // namespace baton::compute
