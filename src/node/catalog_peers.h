#pragma once

#include <string>
#include <vector>

#include "protocol/catalog.pb.h"
#include "rpc/client.h"

namespace baton::node {

/// Returns the newest cached catalog among the nodes at `addresses` that answer within `timeout`.
Task<StatusOr<proto::CatalogSnapshot>> fetch_cached_catalog(rpc::Client* client,
                                                            std::vector<std::string> addresses,
                                                            Duration timeout);

}  // namespace baton::node
