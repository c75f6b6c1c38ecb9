#pragma once

namespace baton::compute {

/// Makes commands and functions that depend on durable local state fail with 0A000 before they change
/// anything. Call it from _PG_init.
void init_unsupported_checks();

}  // namespace baton::compute
