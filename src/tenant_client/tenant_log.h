#pragma once

#include <nlohmann/json.hpp>

#include "protocol/catalog.pb.h"
#include "rpc/client.h"

namespace baton::tenant_client {

/// Returns the last "lines" of the tenant's computes, and "warnings" about agents that do not answer.
Task<StatusOr<nlohmann::ordered_json>> fetch_log(rpc::Client* client, std::vector<proto::NodeRecord> nodes,
                                                 proto::TenantRecord tenant, size_t max_line_count);

}  // namespace baton::tenant_client
