#pragma once

#include <nlohmann/json.hpp>

#include "protocol/catalog.pb.h"

namespace baton::cluster_status {

using Json = nlohmann::ordered_json;

inline constexpr const char* kHiddenValue = "(hidden)";

/// Returns the options and the identity of a tenant, without its passwords.
Json describe_record(const proto::TenantRecord& tenant);

/// Returns whether the value of a PostgreSQL parameter can contain a credential.
bool may_be_secret(std::string_view parameter);

/// Returns an RFC 3339 time in UTC, or null for 0.
Json describe_time(int64_t time_us);

}  // namespace baton::cluster_status
