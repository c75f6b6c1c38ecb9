#pragma once

#include <functional>
#include <optional>
#include <string>

#include "catalog/etcd_client.h"
#include "common/file.h"
#include "common/ids.h"
#include "protocol/catalog.pb.h"

/// The catalog's keys in etcd and blocking access to its records; see docs/formats/catalog.md.
namespace baton::catalog {

/// Every node watches this prefix. Frequently written keys belong elsewhere under /baton/v1/.
inline constexpr const char* kCatalogPrefix = "/baton/v1/catalog/";
/// EtcdClient writes this key together with any key under kCatalogPrefix or kDeletionPrefix, so its revision
/// is the catalog's.
inline constexpr const char* kLastChangeKey = "/baton/v1/last_catalog_change";
inline constexpr const char* kIdentityKey = "/baton/v1/catalog/identity";
/// EtcdClient writes one of these keys together with any key under kTenantPrefix or kDeletionPrefix; see
/// lineage.h.
inline constexpr const char* kLineagePrefix = "/baton/v1/catalog/lineage/";
/// The only lineage key of releases before 0.2.0. It has the id 0.
inline constexpr const char* kLastTenantChangeKey = "/baton/v1/catalog/last_tenant_change";
inline constexpr const char* kNodePrefix = "/baton/v1/catalog/nodes/";
inline constexpr const char* kTenantPrefix = "/baton/v1/catalog/tenants/";
inline constexpr const char* kDeletionPrefix = "/baton/v1/deletions/";
inline constexpr const char* kTombstonePrefix = "/baton/v1/tombstones/";

inline std::string get_node_key(const std::string& id) { return kNodePrefix + id; }
inline std::string get_tenant_key(const std::string& name) { return kTenantPrefix + name; }
inline std::string get_lineage_key(uint64_t id) { return fmt::format("{}{:016x}", kLineagePrefix, id); }
inline std::string get_tombstone_key(TimelineId timeline) { return kTombstonePrefix + to_string(timeline); }
std::string get_deletion_key(const proto::TenantRecord& tenant);

template <class Record>
struct VersionedRecord {
  /// Empty, with revision 0, if the key does not exist.
  std::optional<Record> record;
  int64_t revision = 0;
};

template <class Record>
StatusOr<VersionedRecord<Record>> read_record(EtcdClient& etcd, const std::string& key) {
  ASSIGN_OR_RETURN(const std::optional<KeyValue> entry, etcd.get(key));
  VersionedRecord<Record> result;
  if (!entry) return result;
  result.revision = entry->revision;
  RETURN_IF_ERROR(add_context(decode_stored_message(entry->value, result.record.emplace()), key));
  return result;
}

/// Replaces the record under `key` by compare-and-swap and returns the stored result. `modify` receives
/// the current record and may change, create or reset it, or return an error to write nothing. It runs
/// again after each conflict.
template <class Record>
StatusOr<std::optional<Record>> modify_record(EtcdClient& etcd, const std::string& key,
                                              const std::function<Status(std::optional<Record>&)>& modify) {
  constexpr int kMaxAttemptCount = 32;
  Status status;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    ASSIGN_OR_RETURN(VersionedRecord<Record> current, read_record<Record>(etcd, key));
    RETURN_IF_ERROR(modify(current.record));
    status = current.record ? etcd.put(key, encode_stored_message(*current.record), current.revision).status()
                            : etcd.remove(key, current.revision);
    if (status.ok()) return current.record;
    if (!absl::IsAborted(status)) break;
  }
  return status;
}

/// Creates or updates a node's record, keeping its is_draining flag.
Status register_node(EtcdClient& etcd, const proto::NodeRecord& record);

/// Decodes entries under kCatalogPrefix and kDeletionPrefix, and ignores any other key.
StatusOr<proto::CatalogSnapshot> decode_catalog(const KeyRange& range);

using Version = std::tuple<uint32_t, int64_t, int64_t>;

/// Orders two copies of one catalog by age, provided that one descends from the other.
inline Version get_version(const proto::CatalogSnapshot& snapshot) {
  return {snapshot.restore_count(), snapshot.tenant_revision(), snapshot.revision()};
}

/// `current` must have been read from `etcd` after `known`, a copy at `location`. Unless it descends from
/// that, etcd was restored from an older copy: this removes its identity, so that every node and command
/// treats it as one that lost its data, and returns FailedPrecondition.
Status reject_older_catalog(EtcdClient& etcd, const proto::CatalogSnapshot& current,
                            const proto::CatalogSnapshot& known, std::string_view location);

/// Reads the whole catalog at one revision.
StatusOr<proto::CatalogSnapshot> read_catalog(EtcdClient& etcd);
/// Also reads the deletions at that revision. Returns FailedPrecondition if etcd has no catalog.
StatusOr<proto::CatalogSnapshot> read_catalog_with_deletions(EtcdClient& etcd);
StatusOr<std::vector<proto::Deletion>> read_deletions(EtcdClient& etcd);

}  // namespace baton::catalog
