#pragma once

#include "common/status.h"

namespace baton::compute {

/// Refuses every system call that is not known to be either governed by Landlock or limited to the caller.
Status restrict_system_calls();

/// Also refuses System V shared memory, which all processes of a user share. The postmaster needs it only to
/// create its own segment.
Status refuse_shared_memory_calls();

}  // namespace baton::compute
