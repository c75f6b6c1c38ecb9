#pragma once

namespace baton::compute {

/// Keeps statements after baton.wait_for_lsn from using an older snapshot. Call it from _PG_init.
void init_positions();

}  // namespace baton::compute
