#include <algorithm>
#include <pugixml.hpp>
#include <span>
#include <sstream>

#include "common/checksum.h"
#include "object_store/object_store.h"
#include "object_store/s3_transport.h"

namespace baton::object_store {
namespace {

/// S3's limit for one listing page and for one batch deletion.
constexpr size_t kMaxKeysPerRequest = 1000;
constexpr int kMaxDeleteAttemptCount = 8;

bool is_missing_key(const http::Response& response) {
  return response.status == 404 && get_error_code(response) == "NoSuchKey";
}

Status verify_range(const std::string& key, const http::Response& response, ByteRange range) {
  const std::string content_range = http::get_field(response.headers, "content-range");
  const std::string expected_prefix =
      fmt::format("bytes {}-{}/", range.offset, range.offset + range.size_bytes - 1);
  if (response.status == 206 && content_range.starts_with(expected_prefix) &&
      response.body.size() == range.size_bytes) {
    return OkStatus();
  }
  return make_error(
      StatusCode::kOutOfRange,
      "cannot read object {} at offset={} size_bytes={}: received HTTP {} with Content-Range \"{}\" "
      "and {} bytes",
      key, range.offset, range.size_bytes, response.status, content_range, response.body.size());
}

Status verify_checksum(const std::string& key, const http::Response& response) {
  const std::string checksum = http::get_field(response.headers, kCrc32cHeader);
  // That of a multipart upload, "BASE64-PART_COUNT", depends on the sizes of the parts, which are unknown.
  const bool is_composite = checksum.find('-') != std::string::npos ||
                            http::get_field(response.headers, "x-amz-checksum-type") == "COMPOSITE";
  if (checksum.empty() || is_composite || checksum == encode_crc32c(compute_crc32c(response.body)))
    return OkStatus();
  return make_error(StatusCode::kDataLoss, "object {} does not match its CRC-32C", key);
}

std::string make_delete_body(std::span<const std::string> keys) {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("Delete");
  root.append_child("Quiet").text() = true;
  for (const std::string& key : keys) root.append_child("Object").append_child("Key").text() = key.c_str();
  std::ostringstream body;
  document.save(body, "", pugi::format_raw);
  return body.str();
}

class S3Store : public ObjectStore {
 public:
  explicit S3Store(S3Options options) : transport_(std::move(options)) {}

  Status put(const std::string& key, std::string_view content) override { return put_paced(key, content, 0); }

  Status put_paced(const std::string& key, std::string_view content, uint64_t rate_bytes) override {
    const S3Request request{.method = "PUT", .key = key, .body = content, .max_send_rate_bytes = rate_bytes};
    ASSIGN_OR_RETURN(const http::Response response, transport_.send(request));
    return response.status == 200 ? OkStatus() : transport_.make_response_error(request, response);
  }

  StatusOr<std::string> put_conditionally(const std::string& key, std::string_view content,
                                          const std::optional<std::string>& expected_etag) override {
    S3Request request{.method = "PUT", .key = key, .body = content};
    request.headers[expected_etag ? "if-match" : "if-none-match"] = expected_etag.value_or("*");
    ASSIGN_OR_RETURN(const http::Response response, transport_.send(request));
    if (response.status == 200) return http::get_field(response.headers, "etag");
    if (response.status != 412 && !is_missing_key(response))
      return transport_.make_response_error(request, response);

    // An earlier attempt whose response was lost may be the write that invalidated the condition.
    const StatusOr<Object> current = get(key, std::nullopt);
    if (current.ok() && current->content == content) return current->etag;
    if (!current.ok() && !absl::IsNotFound(current.status())) return current.status();
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot write object {}: expected_etag={}, current_etag={}", key,
                      expected_etag.value_or("none"), current.ok() ? current->etag : "none");
  }

  StatusOr<Object> get(const std::string& key, std::optional<ByteRange> range) override {
    if (range && range->size_bytes == 0) {
      return make_error(StatusCode::kInvalidArgument, "cannot read object {} with size_bytes=0", key);
    }
    S3Request request{.method = "GET", .key = key};
    if (range) {
      request.headers["range"] =
          fmt::format("bytes={}-{}", range->offset, range->offset + range->size_bytes - 1);
    } else {
      request.headers["x-amz-checksum-mode"] = "ENABLED";
    }
    ASSIGN_OR_RETURN(http::Response response, transport_.send(request));
    if (is_missing_key(response)) return make_error(StatusCode::kNotFound, "object {} does not exist", key);
    if (response.status != 200 && response.status != 206)
      return transport_.make_response_error(request, response);
    RETURN_IF_ERROR(range ? verify_range(key, response, *range) : verify_checksum(key, response));
    return Object{std::move(response.body), http::get_field(response.headers, "etag")};
  }

  StatusOr<std::vector<ObjectInfo>> list(const std::string& prefix, const std::string& start_after,
                                         size_t max_count) override {
    S3Request request{.method = "GET", .query = {{"list-type", "2"}, {"prefix", prefix}}};
    if (!start_after.empty()) request.query["start-after"] = start_after;
    std::vector<ObjectInfo> objects;
    for (size_t skipped_count = 0; objects.size() < max_count;) {
      request.query["max-keys"] = std::to_string(std::min(
          kMaxKeysPerRequest, std::min(kMaxKeysPerRequest, max_count - objects.size()) + skipped_count));
      ASSIGN_OR_RETURN(const pugi::xml_document document, fetch_document(request, "ListBucketResult"));
      const pugi::xml_node page = document.document_element();
      for (const pugi::xml_node entry : page.children("Contents")) {
        ObjectInfo object{entry.child_value("Key"), entry.child("Size").text().as_ullong()};
        // Other tools store a marker for each directory, and SeaweedFS can list start_after itself.
        if (object.key.ends_with('/') || object.key == start_after) {
          ++skipped_count;
        } else if (objects.size() < max_count) {
          objects.push_back(std::move(object));
        }
      }
      if (!page.child("IsTruncated").text().as_bool()) break;
      const std::string token = page.child_value("NextContinuationToken");
      if (token.empty()) {
        return make_error(StatusCode::kUnavailable,
                          "the listing of {} is truncated without a continuation token", prefix);
      }
      request.query["continuation-token"] = token;
    }
    return objects;
  }

  Status remove(const std::vector<std::string>& keys) override {
    for (size_t index = 0; index < keys.size(); index += kMaxKeysPerRequest) {
      const size_t end_index = std::min(keys.size(), index + kMaxKeysPerRequest);
      RETURN_IF_ERROR(remove_batch({keys.begin() + index, keys.begin() + end_index}));
    }
    return OkStatus();
  }

 private:
  StatusOr<pugi::xml_document> fetch_document(const S3Request& request, std::string_view root_name) {
    ASSIGN_OR_RETURN(const http::Response response, transport_.send(request));
    if (response.status != 200) return transport_.make_response_error(request, response);
    pugi::xml_document document;
    if (!document.load_buffer(response.body.data(), response.body.size()) ||
        document.document_element().name() != root_name) {
      return make_error(StatusCode::kUnavailable, "object storage returned a malformed {}", root_name);
    }
    return document;
  }

  /// S3 reports the failures of single keys inside a 200 response; those keys are sent again.
  Status remove_batch(std::vector<std::string> keys) {
    std::string error_code;
    for (int attempt = 0; attempt < kMaxDeleteAttemptCount; ++attempt) {
      const std::string body = make_delete_body(keys);
      // After an outage the bucket can be an older copy that needs these objects, so the caller decides
      // again.
      const S3Request request{.method = "POST",
                              .query = {{"delete", ""}},
                              .headers = {{"content-md5", compute_content_md5(body)}},
                              .body = body,
                              .is_resent_after_outage = false};
      ASSIGN_OR_RETURN(const pugi::xml_document document, fetch_document(request, "DeleteResult"));
      keys.clear();
      for (const pugi::xml_node error : document.document_element().children("Error")) {
        if (std::string_view(error.child_value("Code")) == "NoSuchKey") continue;
        keys.emplace_back(error.child_value("Key"));
        error_code = error.child_value("Code");
      }
      if (keys.empty()) return OkStatus();
    }
    return make_error(StatusCode::kUnavailable, "cannot delete {} objects, such as {}: {}", keys.size(),
                      keys.back(), error_code);
  }

  S3Transport transport_;
};

}  // namespace

std::shared_ptr<ObjectStore> make_s3_store(S3Options options) {
  return std::make_shared<S3Store>(std::move(options));
}

}  // namespace baton::object_store
