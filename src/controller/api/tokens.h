#pragma once

#include "controller/api/route.h"

namespace baton::controller::api {

/// Reads etcd for every request, so that a revocation takes effect at once. Returns Unauthenticated for a bad
/// token, and otherwise sets call->token and call->token_revision.
Task<Status> authenticate_token(Call* call, std::string text);

[[nodiscard]] bool allows_action(const proto::ApiToken& token, const std::string& action);

/// Returns PermissionDenied unless the token has the route's action and those that the arguments need.
Status authorize_call(const Route& route, const Call& call);

}  // namespace baton::controller::api
