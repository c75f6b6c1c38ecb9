#include "wal/ingest/uncommitted_relations.h"

namespace baton::wal {

void UncommittedRelations::remove_relation(uint32_t database, uint32_t relation) {
  std::erase_if(forks_by_xid_, [&](const auto& entry) {
    return entry.second.database == database && entry.second.relation == relation;
  });
}

std::vector<PageKey> UncommittedRelations::take_relations() {
  std::vector<PageKey> forks;
  forks.reserve(forks_by_xid_.size());
  for (const auto& [xid, fork] : forks_by_xid_) forks.push_back(fork);
  forks_by_xid_.clear();
  return forks;
}

void UncommittedRelations::save(proto::IngesterSnapshot& snapshot) const {
  for (const auto& [xid, fork] : forks_by_xid_) {
    proto::IngesterSnapshot::UncommittedRelation& message = *snapshot.add_uncommitted_relations();
    message.set_xid(xid);
    message.set_tablespace(fork.tablespace);
    message.set_database(fork.database);
    message.set_relation(fork.relation);
  }
}

void UncommittedRelations::load(const proto::IngesterSnapshot& snapshot) {
  for (const auto& message : snapshot.uncommitted_relations()) {
    add_relation(message.xid(),
                 {KeyKind::kMainFork, message.tablespace(), message.database(), message.relation(), 0});
  }
}

}  // namespace baton::wal
