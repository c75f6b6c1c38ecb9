#pragma once

#include "agent/term/primary.h"

namespace baton::agent {

/// Answers a ReadPasswordsRequest. Returns Unavailable unless `primary` is serving.
Task<StatusOr<proto::LoginVerifiers>> read_passwords(std::shared_ptr<const Primary> primary);

}  // namespace baton::agent
