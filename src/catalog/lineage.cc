#include "catalog/lineage.h"

#include <algorithm>

#include "common/crypto.h"

namespace baton::catalog {
namespace {

/// Releases before 0.2.0 stored only the revision of one key, which counts as that of id 0.
int64_t get_revision(const proto::CatalogSnapshot& copy, uint64_t id) {
  if (copy.lineage().empty() && id == 0) return copy.tenant_revision();
  const auto entry = copy.lineage().find(id);
  return entry == copy.lineage().end() ? 0 : entry->second;
}

}  // namespace

bool descends_from(const proto::CatalogSnapshot& copy, const proto::CatalogSnapshot& ancestor) {
  if (copy.restore_count() != ancestor.restore_count())
    return copy.restore_count() > ancestor.restore_count();
  return get_revision(copy, 0) >= get_revision(ancestor, 0) &&
         std::ranges::all_of(ancestor.lineage(), [&](const auto& entry) {
           return get_revision(copy, entry.first) >= entry.second;
         });
}

LineageWriter::Entry LineageWriter::get_entry() {
  const std::lock_guard lock(mutex_);
  if (entry_.id == 0) entry_ = {.id = generate_random_id()};
  return entry_;
}

void LineageWriter::record_write(uint64_t id, int64_t revision) {
  const std::lock_guard lock(mutex_);
  if (entry_.id == id) entry_.min_revision = std::max(entry_.min_revision, revision);
}

void LineageWriter::abandon_id(uint64_t id) {
  const std::lock_guard lock(mutex_);
  if (entry_.id == id) entry_ = {};
}

}  // namespace baton::catalog
