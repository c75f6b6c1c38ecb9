#include "wal/ingest/relation_sizes.h"

#include <algorithm>

namespace baton::wal {

/// Sorts the result, because the iteration order of the hash map differs between processes.
template <class Predicate>
std::vector<RelationSizes::RelationId> RelationSizes::list_relations(Predicate is_selected) const {
  std::vector<RelationId> ids;
  for (const auto& [id, sizes] : relations_) {
    if (is_selected(id, sizes)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

void RelationSizes::set_size(const PageKey& fork, uint32_t block_count, Lsn lsn, VersionSink& sink) {
  relations_[RelationId(fork)].at(static_cast<size_t>(fork.kind)) = block_count + 1;
  sink.add_version(get_size_key(fork), {lsn, VersionKind::kImage, view_bytes(block_count)});
}

void RelationSizes::drop_fork(const PageKey& fork, Lsn lsn, VersionSink& sink) {
  if (!find_size(fork)) return;
  const auto entry = relations_.find(RelationId(fork));
  entry->second[static_cast<size_t>(fork.kind)] = 0;
  if (entry->second == StoredSizes{}) relations_.erase(entry);
  sink.add_version(get_size_key(fork), {lsn, VersionKind::kImage, {}});
}

void RelationSizes::drop_relation(const PageKey& relation, Lsn lsn, VersionSink& sink) {
  for (size_t fork_number = 0; fork_number < kForkCount; ++fork_number) {
    drop_fork(RelationId(relation).get_fork(fork_number), lsn, sink);
  }
}

void RelationSizes::drop_database(uint32_t database, Lsn lsn, VersionSink& sink) {
  const auto is_selected = [&](const RelationId& id, const StoredSizes&) { return id.database == database; };
  for (const RelationId& id : list_relations(is_selected)) drop_relation(id.get_fork(0), lsn, sink);
}

StorageUsage RelationSizes::get_usage(uint32_t database, uint32_t tablespace) const {
  StorageUsage usage;
  for (const auto& [id, sizes] : relations_) {
    if ((database != 0 && id.database != database) || (tablespace != 0 && id.tablespace != tablespace))
      continue;
    for (const uint32_t stored_size : sizes) {
      if (stored_size == 0) continue;
      usage.block_count += stored_size - 1;
      if (sizes[static_cast<size_t>(KeyKind::kInitFork)] == 0) usage.logged_block_count += stored_size - 1;
      ++usage.fork_count;
    }
  }
  return usage;
}

std::vector<ForkSize> RelationSizes::list_init_forks() const {
  constexpr auto kInitFork = static_cast<size_t>(KeyKind::kInitFork);
  const auto is_selected = [](const RelationId&, const StoredSizes& sizes) { return sizes[kInitFork] != 0; };
  std::vector<ForkSize> forks;
  for (const RelationId& id : list_relations(is_selected)) {
    forks.push_back({id.get_fork(kInitFork), relations_.at(id)[kInitFork] - 1});
  }
  return forks;
}

void RelationSizes::save(proto::IngesterSnapshot& snapshot) const {
  for (const RelationId& id : list_relations([](const RelationId&, const StoredSizes&) { return true; })) {
    for (const uint32_t value : {id.tablespace, id.database, id.relation}) snapshot.add_relations(value);
    for (const uint32_t stored_size : relations_.at(id)) snapshot.add_relations(stored_size);
  }
}

Status RelationSizes::load(const proto::IngesterSnapshot& snapshot) {
  constexpr int kValuesPerRelation = 3 + kForkCount;
  const auto& values = snapshot.relations();
  if (values.size() % kValuesPerRelation != 0) {
    return make_error(StatusCode::kDataLoss, "the count of relation values, {}, is not a multiple of {}",
                      values.size(), kValuesPerRelation);
  }
  relations_.reserve(values.size() / kValuesPerRelation);
  for (auto value = values.begin(); value != values.end(); value += kValuesPerRelation) {
    const RelationId id({.tablespace = value[0], .database = value[1], .relation = value[2]});
    std::copy_n(value + 3, kForkCount, relations_[id].begin());
  }
  return OkStatus();
}

}  // namespace baton::wal
