#pragma once

#include <optional>
#include <string>

#include "catalog/etcd_client.h"
#include "protocol/operation.pb.h"

namespace baton::controller {

/// Entries stay below this prefix until controller/api/audit_log.h moves them to object storage.
inline constexpr const char* kAuditPrefix = "/baton/audit/";

std::string get_audit_key(const proto::AuditEntry& entry);

/// Returns `entry` as it is stored before its change begins.
proto::AuditEntry mark_unfinished(proto::AuditEntry entry);
/// Stores `entry`, and removes the unfinished entry of the same change unless that has left etcd.
Status write_audit_entry(catalog::EtcdClient& etcd, proto::AuditEntry entry,
                         const std::optional<proto::AuditEntry>& unfinished);

/// Adds the differences between the public fields of two records to operation.changes.
void record_changes(const std::optional<proto::TenantRecord>& previous,
                    const std::optional<proto::TenantRecord>& current, proto::Operation& operation);

/// Files `entry` under `tenant` and its project, unless that tenant does not exist for the entry's actor.
void set_audited_tenant(const proto::TenantRecord& tenant, proto::AuditEntry& entry);

/// `tenant` is the record that has the name of the ended `operation`.
proto::AuditEntry make_audit_entry(const proto::Operation& operation,
                                   const std::optional<proto::TenantRecord>& tenant);

}  // namespace baton::controller
