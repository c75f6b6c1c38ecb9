#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/units.h"

namespace baton::object_store {

struct Object {
  std::string content;
  std::string etag;
};

struct ObjectInfo {
  std::string key;
  uint64_t size_bytes = 0;
};

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};

/// One bucket. Methods block and are thread-safe. Each retries transient failures for a few seconds
/// and then returns Unavailable, which never means that an object is absent or a write did not happen.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  virtual Status put(const std::string& key, std::string_view content) = 0;
  /// Like `put`, but sends at most `rate_bytes` per second over a network; 0 is no limit.
  virtual Status put_paced(const std::string& key, std::string_view content, uint64_t /*rate_bytes*/) {
    return put(key, content);
  }

  /// Writes only if the object has `expected_etag`, or without one, if it does not exist. Returns the
  /// new ETag, or FailedPrecondition. If the object already has exactly `content`, as after an
  /// ambiguous timeout, that is success; callers therefore make each content unique.
  virtual StatusOr<std::string> put_conditionally(const std::string& key, std::string_view content,
                                                  const std::optional<std::string>& expected_etag) = 0;

  /// Returns NotFound if the object does not exist, and an error if it does not contain all of `range`.
  virtual StatusOr<Object> get(const std::string& key, std::optional<ByteRange> range = std::nullopt) = 0;

  /// Returns, in key order, up to `max_count` objects whose keys start with `prefix` and sort after
  /// `start_after`.
  virtual StatusOr<std::vector<ObjectInfo>> list(const std::string& prefix,
                                                 const std::string& start_after = {},
                                                 size_t max_count = SIZE_MAX) = 0;

  /// Missing keys are no error.
  virtual Status remove(const std::vector<std::string>& keys) = 0;
};

struct S3Options {
  /// Such as https://s3.eu-west-1.amazonaws.com.
  std::string endpoint;
  std::string bucket;
  std::string region;
  std::string access_key;
  std::string secret_key;
  /// Replaces the keys: a shell command that prints them in the JSON format of AWS's credential_process.
  std::string credentials_command;
  /// Whether the bucket is addressed by host name instead of by path.
  bool is_virtual_hosted = false;
  /// CA certificates for an https endpoint; empty selects the system's.
  std::string ca_file;
  /// PEM certificates to trust beside the system's; ignored with ca_file.
  std::string extra_authorities;
  /// No further attempt starts this long after the first.
  Duration retry_timeout = 3s;
};

/// Performs no request.
std::shared_ptr<ObjectStore> make_s3_store(S3Options options);

}  // namespace baton::object_store
