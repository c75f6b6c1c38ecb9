#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "object_store/object_store.h"
#include "protocol/backup.pb.h"
#include "rpc/credential.h"

namespace baton::cli {

/// The second bucket: immutable objects, and an index whose replacement is the only step that changes what a
/// restoration reads. docs/formats/backup.md has the rules. Methods block; those for objects are thread-safe.
class BackupBucket {
 public:
  static constexpr const char* kIndexKey = "baton-backup/index";

  /// The first of `secrets` encrypts the index, and any of them may decrypt it.
  BackupBucket(std::shared_ptr<object_store::ObjectStore> store, std::vector<rpc::ClusterSecret> secrets)
      : store_(std::move(store)), secrets_(std::move(secrets)) {}

  /// A bucket without an index gives an empty one.
  Status read_index();
  [[nodiscard]] const proto::BackupIndex& get_index() const { return index_; }
  /// Finds the objects that has_object and read_object serve. Requires read_index.
  Status list_objects();

  /// Makes the commit of every earlier run fail, and calls list_objects. Requires read_index.
  Status begin_run();
  /// Stores `index`, and then deletes every object that is not among `required_keys`. Returns Aborted if a
  /// later run has begun.
  Status commit_run(proto::BackupIndex index, const absl::flat_hash_set<std::string>& required_keys);

  [[nodiscard]] bool has_object(const std::string& key) const;
  StatusOr<std::string> read_object(const std::string& key) const;
  /// Requires begin_run. A key must always have the same content.
  Status write_object(const std::string& key, std::string_view content);

 private:
  Status write_index(proto::BackupIndex index);
  void add_stored_key(const std::string& key, const std::string& stored_key);

  std::shared_ptr<object_store::ObjectStore> store_;
  std::vector<rpc::ClusterSecret> secrets_;
  proto::BackupIndex index_;
  std::optional<std::string> index_etag_;

  mutable std::mutex mutex_;
  /// Maps a key in the cluster's bucket to the key of its copy.
  absl::flat_hash_map<std::string, std::string> stored_keys_;
  /// Further copies of a key, and what an interrupted run has left of its obsolete objects.
  std::vector<std::string> unusable_keys_;
};

}  // namespace baton::cli
