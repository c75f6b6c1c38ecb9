#pragma once

#include "agent/term/primary.h"

namespace baton::agent {

/// Answers a ReadPasswordsRequest. Returns Unavailable unless `primary` is serving.
Task<StatusOr<proto::LoginVerifiers>> read_passwords(std::shared_ptr<const Primary> primary,
                                                     bool locks_roles);

/// Returns Writer.logins for a suspension, without their credentials_version.
Task<StatusOr<proto::LoginVerifiers>> read_final_logins(SqlConnection* connection);

}  // namespace baton::agent
