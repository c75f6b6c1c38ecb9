#include "blob/listing.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include "blob/s3_error.h"
#include "http/url.h"

namespace baton::blob {
namespace {

using http::get_field;

/// Keeps the token of the empty key from being empty.
constexpr char kTokenMarker = 'k';

/// Returns the lowest key that the page may contain. A continuation token is a marker and that key.
StatusOr<std::string> get_start_key(const http::Fields& query) {
  std::string key;
  if (query.contains("continuation-token")) {
    const std::string token = get_field(query, "continuation-token");
    if (!token.starts_with(kTokenMarker) || !absl::WebSafeBase64Unescape(token.substr(1), &key)) {
      return absl::InvalidArgumentError("continuation-token is malformed");
    }
  } else if (query.contains("start-after")) {
    key = get_field(query, "start-after") + '\0';
  }
  return std::max(key, get_field(query, "prefix"));
}

void append_object(pugi::xml_node root, const std::string& key, const proto::BlobMetadata& metadata) {
  const pugi::xml_node node = root.append_child("Contents");
  append_text(node, "Key", key);
  append_text(node, "LastModified",
              absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMicros(metadata.modified_at_us()),
                               absl::UTCTimeZone()));
  append_text(node, "ETag", metadata.etag());
  append_text(node, "Size", std::to_string(metadata.size_bytes()));
  append_text(node, "StorageClass", "STANDARD");
}

}  // namespace

StatusOr<http::Response> list_objects(const Bucket& bucket, const std::string& bucket_name,
                                      const http::Fields& query, size_t max_page_size) {
  size_t max_keys = kMaxKeysPerRequest;
  if (query.contains("max-keys") && !absl::SimpleAtoi(get_field(query, "max-keys"), &max_keys)) {
    return absl::InvalidArgumentError("max-keys is not a non-negative integer");
  }
  ASSIGN_OR_RETURN(std::string next_key, get_start_key(query));
  const std::string prefix = get_field(query, "prefix");
  const std::string delimiter = get_field(query, "delimiter");
  const bool is_url_encoded = get_field(query, "encoding-type") == "url";
  const auto encode_key = [&](const std::string& key) {
    return is_url_encoded ? http::encode_percent(key, "/") : key;
  };

  pugi::xml_document document;
  pugi::xml_node root = document.append_child("ListBucketResult");
  append_text(root, "Name", bucket_name);
  append_text(root, "Prefix", encode_key(prefix));
  append_text(root, "MaxKeys", std::to_string(max_keys));
  if (is_url_encoded) append_text(root, "EncodingType", "url");

  size_t key_count = 0;
  std::optional<Bucket::Entry> entry;
  Status lookup_status;
  const auto find_next_entry = [&] {
    const auto result = bucket.find_lower_bound(next_key);
    lookup_status.Update(result.status());
    return (entry = result.value_or(std::nullopt)) && entry->first.starts_with(prefix);
  };
  for (; key_count < std::min(max_keys, max_page_size) && find_next_entry(); ++key_count) {
    const auto& [key, metadata] = *entry;
    const size_t delimiter_offset =
        delimiter.empty() ? std::string::npos : key.find(delimiter, prefix.size());
    if (delimiter_offset == std::string::npos) {
      append_object(root, encode_key(key), metadata);
      next_key = key + '\0';
    } else {
      const std::string common_prefix = key.substr(0, delimiter_offset + delimiter.size());
      append_text(root.append_child("CommonPrefixes"), "Prefix", encode_key(common_prefix));
      // UTF-8 contains no byte 0xff, so this sorts after every key with the common prefix.
      next_key = common_prefix + '\xff';
    }
  }
  const bool is_truncated = max_keys > 0 && find_next_entry();
  RETURN_IF_ERROR(lookup_status);
  append_text(root, "KeyCount", std::to_string(key_count));
  append_text(root, "IsTruncated", is_truncated ? "true" : "false");
  if (is_truncated)
    append_text(root, "NextContinuationToken", kTokenMarker + absl::WebSafeBase64Escape(next_key));
  return make_xml_response(document);
}

}  // namespace baton::blob
