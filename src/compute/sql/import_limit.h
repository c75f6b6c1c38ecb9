#pragma once

// Stops the subscription of an import at an exact position of the source's WAL, so that a snapshot of the
// tenant can be compared with one of the source.
//
// Invariant: while a session holds the advisory lock kImportLockKey, the subscription starts no commit of a
// transaction that ends beyond the limit. That session moves the limit with baton_set_import_limit.

namespace baton::compute {

/// Call it from _PG_init.
void init_import_limit();

}  // namespace baton::compute
