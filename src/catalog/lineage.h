#pragma once

#include <cstdint>
#include <mutex>

#include "protocol/catalog.pb.h"

/// Tells an older copy of etcd from the current one. Revisions cannot, because those of a restored etcd grow
/// again, and neither can etcd's history, which is compacted.
///
/// Every transaction that changes a tenant also writes the key of its writer's random id. The lineage is the
/// set of these keys with their revisions; none is ever deleted.
///
/// Invariant: a write under an id is applied only to a state that has every earlier write under that id. So
/// a state that has an id at some revision has every change that preceded that write.
namespace baton::catalog {

/// Returns whether `copy` has every change of tenants that `ancestor` has, or stems from a later
/// `baton catalog restore`. Both are copies or headers of one catalog.
[[nodiscard]] bool descends_from(const proto::CatalogSnapshot& copy, const proto::CatalogSnapshot& ancestor);

/// Maintains the invariant for the concurrent writes of one process. Thread-safe.
class LineageWriter {
 public:
  struct Entry {
    uint64_t id = 0;
    /// A write must be conditional on the id's key having at least this revision.
    int64_t min_revision = 0;
  };

  [[nodiscard]] Entry get_entry();
  void record_write(uint64_t id, int64_t revision);
  /// Call it if the condition was false, or if a write may have taken effect at an unknown revision.
  void abandon_id(uint64_t id);

 private:
  std::mutex mutex_;
  Entry entry_;
};

}  // namespace baton::catalog
