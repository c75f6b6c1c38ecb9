#pragma once

#include "compute/gateway/shared_state.h"

namespace baton::compute::gateway {

/// Makes this new process the pooled backend of `backend`. It replaces reading the start-up packet.
void become_pooled_backend(BackendSlot& backend);

bool is_pooled_backend();

/// Call it in a pooled backend before its first catalog access. A replica may not have replayed the creation
/// of its role or database yet.
void wait_for_pool_catalog();

}  // namespace baton::compute::gateway
