#pragma once

#include <memory>
#include <string>

#include "blob/bucket.h"
#include "blob/faults.h"
#include "http/server.h"

namespace baton::blob {

inline constexpr http::ServerLimits kS3Limits = {.max_connection_count = 2048, .max_body_bytes = 5 * kGiB};

struct BucketAccess {
  std::string bucket_name;
  std::string access_key;
  std::string secret_key;
};

/// Returns the handler that serves `bucket` by path-style S3 requests and injects `faults` into them.
http::Handler make_s3_handler(std::shared_ptr<Bucket> bucket, BucketAccess access,
                              std::shared_ptr<const FaultSettings> faults);

}  // namespace baton::blob
