#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/etcd_client.h"
#include "catalog/records.h"
#include "common/ids.h"
#include "protocol/catalog.pb.h"

namespace baton::catalog {

using TenantPtr = std::shared_ptr<const proto::TenantRecord>;
using NodePtr = std::shared_ptr<const proto::NodeRecord>;

/// A copy of the catalog that a background thread keeps current and saves to `cache_file`, from which
/// it starts, so that a node restarts while etcd is down. Thread-safe; only `refresh` blocks.
/// It ignores an etcd whose catalog_id differs from its own, so lost etcd data never reads as deletions,
/// and tenant records without an identity, which other nodes have rejected as an older copy.
class CatalogCache {
 public:
  /// Either pointer is null for a creation or a deletion. Runs in revision order on the cache's thread
  /// or inside a call of refresh, adopt_snapshot or add_tenant_listener: post to an event loop.
  using TenantListener = std::function<void(TenantPtr previous, TenantPtr current)>;

  CatalogCache(std::shared_ptr<EtcdClient> etcd, std::filesystem::path cache_file);
  ~CatalogCache();

  /// Return null if there is no such record.
  [[nodiscard]] TenantPtr find_tenant(const std::string& name) const;
  [[nodiscard]] TenantPtr find_tenant(TimelineId timeline) const;
  [[nodiscard]] NodePtr find_node(const std::string& id) const;

  [[nodiscard]] std::vector<TenantPtr> list_tenants() const;
  [[nodiscard]] std::vector<NodePtr> list_nodes(const std::string& role) const;
  [[nodiscard]] proto::CatalogSnapshot get_snapshot() const;

  /// Whether there is a copy with an identity, from etcd, the cache file or another node. Before that,
  /// absence proves nothing.
  [[nodiscard]] bool is_loaded() const;

  /// Returns the snapshot without its records. Its catalog_id is 0 while etcd has no identity.
  [[nodiscard]] proto::CatalogSnapshot get_header() const;
  /// Whether the copy follows etcd at this moment.
  [[nodiscard]] bool is_current() const;
  /// Returns 0 unless is_current. The value increases each time that the copy starts to follow etcd again.
  [[nodiscard]] uint64_t get_session() const;

  /// Returns once the copy has every change made before the call. Use it when a request names a tenant
  /// that the copy lacks. Concurrent calls share requests.
  Status refresh();

  /// Reports every known tenant as a creation, then each change.
  void add_tenant_listener(TenantListener listener);
  /// Reports every known node, then each registration or change.
  void add_node_listener(std::function<void(NodePtr)> listener);

  /// Whether this copy is loaded, does not follow etcd, and has older tenant records than `other`.
  [[nodiscard]] bool is_superseded_by(const proto::CatalogSnapshot& other) const;
  /// Adopts another node's copy if this one is not loaded or is superseded by it.
  void adopt_snapshot(const proto::CatalogSnapshot& snapshot);
  /// Adopts a record that a controller has stored in etcd, if the copy has its timeline with a lower
  /// options_version. Only a full read of etcd replaces it by a lower one.
  void adopt_tenant(const proto::TenantRecord& tenant);

  /// Starts to save the copy without the usual delay, unless the file has it. Returns the argument of
  /// get_save_result.
  uint64_t request_save();
  /// Returns nullopt until a save with the first `update_count` updates has ended.
  [[nodiscard]] std::optional<Status> get_save_result(uint64_t update_count) const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace baton::catalog
