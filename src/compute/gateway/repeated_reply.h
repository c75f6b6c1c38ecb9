#pragma once

#include <string_view>

#include "compute/gateway/shared_state.h"

// A notice can show data of an attempt that was lost. A request that is repeated after a notice therefore has
// no effect unless its reply starts with the same bytes.

namespace baton::compute::gateway {

/// Call it before a pooled backend reads a request of `session`. The number is 0 for its other tasks.
void expect_shown_reply(const SessionSlot& session, uint64_t request_number);
/// Takes each message of the reply. The first difference cancels the request.
void compare_reply_message(char type, std::string_view body);
/// Raises 40001 unless the shown bytes have all been matched. Call it before a commit or an outside effect.
void require_matched_reply();

}  // namespace baton::compute::gateway
