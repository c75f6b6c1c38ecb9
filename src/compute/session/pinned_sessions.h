#pragma once

#include "compute/session/session_state.h"

// The rows of the view baton.pinned_sessions.

namespace baton::compute::session {

/// Call it from _PG_init.
void init_pinned_sessions();

/// Lists the attached session with its reasons, or removes it from the view for Pin::kNone.
void publish_pin(Pin pin);

}  // namespace baton::compute::session
