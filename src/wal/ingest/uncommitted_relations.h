#pragma once

#include <map>
#include <vector>

#include "protocol/wal.pb.h"
#include "wal/version.h"

namespace baton::wal {

/// The relations that open transactions have created. A transaction that is open at the end of its term
/// writes no abort record, so nothing else in the WAL drops them.
class UncommittedRelations {
 public:
  /// `xid` is the transaction or subtransaction that creates the relation of `fork`.
  void add_relation(uint32_t xid, const PageKey& fork) { forks_by_xid_.emplace(xid, fork); }
  /// Forgets the relations of `xid`, which has committed, aborted or been prepared.
  void remove_transaction(uint32_t xid) { forks_by_xid_.erase(xid); }
  /// Forgets one relation of `database`; 0 is the shared catalogs.
  void remove_relation(uint32_t database, uint32_t relation);
  /// Returns and forgets a fork of every relation.
  std::vector<PageKey> take_relations();

  [[nodiscard]] bool is_empty() const { return forks_by_xid_.empty(); }
  [[nodiscard]] bool has_transaction(uint32_t xid) const { return forks_by_xid_.contains(xid); }

  void save(proto::IngesterSnapshot& snapshot) const;
  void load(const proto::IngesterSnapshot& snapshot);

 private:
  std::multimap<uint32_t, PageKey> forks_by_xid_;
};

}  // namespace baton::wal
