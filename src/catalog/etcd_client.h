#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/units.h"
#include "http/client.h"

namespace baton::catalog {

/// Below /v3/, on a member of several that has no log; see etcd/first_start.h.
inline constexpr std::string_view kEmptyMemberPath = "baton/empty";
inline constexpr std::string_view kFirstStartPath = "baton/first-start";
/// For ClusterSecret::derive_secret.
inline constexpr std::string_view kFirstStartPurpose = "etcd first start";

struct KeyValue {
  std::string key;
  std::string value;
  /// The revision of the key's last modification.
  int64_t revision = 0;
};

struct KeyRange {
  /// The store's revision at the time of the read.
  int64_t revision = 0;
  std::vector<KeyValue> entries;
  /// The number of keys in the range, including those that a filter left out of `entries`.
  size_t key_count = 0;
};

struct WatchEvent {
  KeyValue entry;
  bool is_deleted = false;
};

struct ConditionalWrite {
  std::string key;
  /// Without a value, the key is deleted.
  std::optional<std::string> value;
  /// 0: the key must not exist.
  std::optional<int64_t> expected_revision;
};

struct RevisionCondition {
  std::string key;
  int64_t expected_revision = 0;
};

/// A client of etcd's v3 JSON gateway. Methods block, are thread-safe and try each endpoint within
/// `timeout`; then they return Unavailable, after which a write may or may not have happened.
class EtcdClient {
 public:
  /// `endpoints` are URLs such as https://127.0.0.1:2379. Performs no request.
  explicit EtcdClient(std::vector<std::string> endpoints, Duration timeout = 2s,
                      http::TlsOptions tls_options = {});
  ~EtcdClient();

  /// Reads are linearizable.
  StatusOr<std::optional<KeyValue>> get(const std::string& key);
  /// Returns the keys with `prefix` that were last modified at `min_revision` or later.
  StatusOr<KeyRange> get_prefix(const std::string& prefix, int64_t min_revision = 0);
  /// Returns how many keys had `prefix` at `revision`, or OutOfRange if etcd lacks that revision.
  StatusOr<size_t> count_keys(const std::string& prefix, int64_t revision);

  /// Returns the new revision. With `expected_revision` (0: the key does not exist), returns Aborted
  /// if the key's revision differs, unless the key already has the requested state; likewise if the revision
  /// of `guard` has changed. Aborted means that nothing was written. A conflict after a failed attempt on
  /// another endpoint is Unavailable, because that attempt may have taken effect and been overwritten.
  StatusOr<int64_t> put(const std::string& key, const std::string& value,
                        std::optional<int64_t> expected_revision = std::nullopt,
                        const std::optional<KeyValue>& guard = std::nullopt);
  Status remove(const std::string& key, std::optional<int64_t> expected_revision = std::nullopt);
  /// Applies all `writes` atomically, or returns Aborted. The caller must read the keys after any error,
  /// because the conflict may be with an earlier attempt of this call.
  Status commit_writes(const std::vector<ConditionalWrite>& writes,
                       const std::vector<RevisionCondition>& conditions = {});

  /// Returns whether a member reports that it has no log.
  bool has_empty_member();
  /// Makes the members form a new cluster. Fails unless every one of them answers and has no log.
  Status request_first_start(const std::string& secret);

  /// Discards the history below `revision`. An already compacted revision is no error.
  Status compact(int64_t revision);
  /// Returns whether a member has exceeded its size quota, after which etcd refuses every write.
  StatusOr<bool> is_full();
  /// Shrinks each reachable member's file to its uncompacted data, and lets etcd accept writes again.
  Status release_space();

  /// Delivers changes from `start_revision` on until `should_stop` returns true or the stream fails.
  /// Returns OutOfRange if the history was compacted up to that revision, and Unavailable within a few
  /// seconds if the member freezes or loses its quorum.
  Status watch_prefix(const std::string& prefix, int64_t start_revision,
                      const std::function<void(std::vector<WatchEvent>)>& handle_events,
                      const std::function<bool()>& should_stop);

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace baton::catalog
