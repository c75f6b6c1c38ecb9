#pragma once

#include "compute/gateway/shared_state.h"

namespace baton::compute::gateway {

/// Makes this new process the pooled backend of `backend`. It replaces reading the start-up packet.
void become_pooled_backend(BackendSlot& backend);

bool is_pooled_backend();

}  // namespace baton::compute::gateway
