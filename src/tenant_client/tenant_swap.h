#pragma once

#include <nlohmann/json.hpp>

#include "protocol/catalog.pb.h"
#include "rpc/client.h"

namespace baton::tenant_client {

/// Starts a primary in a new term, on `agent_id` unless that is empty. Returns its "name", "term", "agent"
/// and "warnings".
Task<StatusOr<nlohmann::ordered_json>> swap_primary(rpc::Client* client, std::vector<proto::NodeRecord> nodes,
                                                    proto::TenantRecord tenant, std::string agent_id,
                                                    bool is_forced);

}  // namespace baton::tenant_client
