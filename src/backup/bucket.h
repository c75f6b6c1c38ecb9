#pragma once

#include <boost/asio/thread_pool.hpp>
#include <functional>

#include "object_store/object_store.h"
#include "protocol/backup.pb.h"

// Access to the second bucket. All functions of this component block.

namespace baton::backup {

using object_store::ObjectStore;
using StorePtr = std::shared_ptr<ObjectStore>;
using ThreadPool = boost::asio::thread_pool;

// docs/formats/backup.md describes these keys.
inline constexpr const char* kIndexKey = "index";
inline constexpr const char* kManifestPrefix = "manifests/";
inline constexpr const char* kBatchPrefix = "batches/";
inline constexpr const char* kPinPrefix = "pins/";
inline constexpr const char* kClaimPrefix = "xid-ranges/";
inline constexpr const char* kRootPrefix = "baton-backup/";

/// Returns a view of the keys of `store` below `prefix`.
StorePtr make_prefixed_store(StorePtr store, std::string prefix);

struct Bucket {
  explicit Bucket(const StorePtr& store)
      : root(make_prefixed_store(store, kRootPrefix)), objects(make_prefixed_store(root, "objects/")) {}

  StorePtr root;
  /// Has the keys of a cluster's own bucket.
  StorePtr objects;
};

object_store::S3Options make_s3_options(const proto::BackupBucket& settings);
/// Performs no request. Equal settings share one client, and therefore its credentials.
Bucket open_bucket(const proto::BackupBucket& settings);
/// Returns ENDPOINT/BUCKET.
std::string format_bucket_name(const proto::BackupBucket& settings);

Status read_message(ObjectStore& store, const std::string& key, google::protobuf::Message& message);

/// Calls `action` on `pool` for each index below `count`, `width` at a time. NotFound and DataLoss concern
/// one object, and any other error skips the remaining calls. The caller must not be a thread of `pool`.
Status run_in_parallel(ThreadPool& pool, size_t width, size_t count,
                       const std::function<Status(size_t)>& action);

}  // namespace baton::backup
