#pragma once

namespace baton::compute::gateway {

/// Registers the gateway process and its shared memory. Call it from _PG_init. See README.md.
void init_gateway();

}  // namespace baton::compute::gateway
