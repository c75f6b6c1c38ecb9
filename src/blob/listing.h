#pragma once

#include "blob/bucket.h"
#include "http/message.h"

namespace baton::blob {

inline constexpr size_t kMaxKeysPerRequest = 1000;

/// Answers ListObjectsV2 with one page of at most `max_page_size` keys and common prefixes.
StatusOr<http::Response> list_objects(const Bucket& bucket, const std::string& bucket_name,
                                      const http::Fields& query, size_t max_page_size);

}  // namespace baton::blob
