#pragma once

// Baton's own errors, 53100 for the log quota and 58030 for page servers, mean that a statement had no
// effect. A statement that can no longer be undone therefore exceeds the quota, and waits for a page server.

namespace baton::compute {

/// Call it from _PG_init.
void init_irreversible_changes();

/// Returns whether an abort of the current transaction would leave a part of its statement's effect.
bool has_irreversible_change();

}  // namespace baton::compute
