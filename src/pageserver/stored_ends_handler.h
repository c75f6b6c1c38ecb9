#pragma once

#include "pageserver/registry.h"

namespace baton::pageserver {

/// Answers GetStoredEndsRequest.
void add_stored_ends_handler(rpc::Router& router, Context& context, Registry& registry);

}  // namespace baton::pageserver
