#pragma once

#include "controller/cluster.h"

namespace baton::controller::api {

/// Serves the API over HTTP to clients with a token, and as an RPC to those with the cluster secret.
void add_api_handlers(Cluster& cluster);

}  // namespace baton::controller::api
