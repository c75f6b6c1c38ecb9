#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <vector>

#include "protocol/wal.pb.h"
#include "wal/version.h"

namespace baton::wal {

struct ForkSize {
  /// Block 0 of the fork.
  PageKey key;
  uint32_t block_count = 0;
};

struct StorageUsage {
  uint64_t block_count = 0;
  uint64_t fork_count = 0;
  /// The part of block_count in relations without an init fork.
  uint64_t logged_block_count = 0;
};

/// The block count of every fork of a timeline. Each change is also emitted as a kRelationSize version.
/// A PageKey argument names a fork or a relation; the fields below that level are ignored.
class RelationSizes {
 public:
  [[nodiscard]] std::optional<uint32_t> find_size(const PageKey& fork) const {
    const auto entry = relations_.find(RelationId(fork));
    if (entry == relations_.end() || fork.kind > KeyKind::kInitFork) return std::nullopt;
    const uint32_t stored_size = entry->second[static_cast<size_t>(fork.kind)];
    return stored_size == 0 ? std::nullopt : std::optional(stored_size - 1);
  }

  /// Creates the fork if necessary.
  void set_size(const PageKey& fork, uint32_t block_count, Lsn lsn, VersionSink& sink);
  void drop_fork(const PageKey& fork, Lsn lsn, VersionSink& sink);
  void drop_relation(const PageKey& relation, Lsn lsn, VersionSink& sink);
  void drop_database(uint32_t database, Lsn lsn, VersionSink& sink);

  /// 0 matches every database or tablespace.
  [[nodiscard]] StorageUsage get_usage(uint32_t database, uint32_t tablespace) const;
  /// In key order.
  [[nodiscard]] std::vector<ForkSize> list_init_forks() const;

  void save(proto::IngesterSnapshot& snapshot) const;
  Status load(const proto::IngesterSnapshot& snapshot);

 private:
  static constexpr size_t kForkCount = 4;

  struct RelationId {
    uint32_t tablespace;
    uint32_t database;
    uint32_t relation;

    explicit RelationId(const PageKey& key)
        : tablespace(key.tablespace), database(key.database), relation(key.relation) {}
    [[nodiscard]] PageKey get_fork(size_t fork_number) const {
      return {static_cast<KeyKind>(fork_number), tablespace, database, relation, 0};
    }

    friend auto operator<=>(const RelationId&, const RelationId&) = default;
    template <class Hash>
    friend Hash AbslHashValue(Hash hash, const RelationId& id) {
      return Hash::combine(std::move(hash), uint64_t{id.database} << 32 | id.relation);
    }
  };

  /// For each fork its block count plus 1, or 0 if it does not exist.
  using StoredSizes = std::array<uint32_t, kForkCount>;

  template <class Predicate>
  std::vector<RelationId> list_relations(Predicate is_selected) const;

  absl::flat_hash_map<RelationId, StoredSizes> relations_;
};

}  // namespace baton::wal
