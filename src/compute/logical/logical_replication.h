#pragma once

namespace baton::compute {

/// Makes slots and subscriptions work on a primary with wal_level=logical.
/// See README.md in this directory. Call it from _PG_init.
void init_logical_replication();

}  // namespace baton::compute
