#pragma once

#include <optional>
#include <string>

#include "protocol/operation.pb.h"

namespace baton::controller {

/// Entries stay below this prefix until controller/api/audit_log.h moves them to object storage.
inline constexpr const char* kAuditPrefix = "/baton/audit/";

std::string get_audit_key(const proto::AuditEntry& entry);

/// Adds the differences between the public fields of two records to operation.changes.
void record_changes(const std::optional<proto::TenantRecord>& previous,
                    const std::optional<proto::TenantRecord>& current, proto::Operation& operation);

/// Files `entry` under `tenant` and its project, unless that tenant does not exist for the entry's actor.
void set_audited_tenant(const proto::TenantRecord& tenant, proto::AuditEntry& entry);

/// `tenant` is the record that has the name of the ended `operation`.
proto::AuditEntry make_audit_entry(const proto::Operation& operation,
                                   const std::optional<proto::TenantRecord>& tenant);

}  // namespace baton::controller
