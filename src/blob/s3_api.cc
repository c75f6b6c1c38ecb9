#include "blob/s3_api.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <thread>

#include "blob/authentication.h"
#include "blob/listing.h"
#include "blob/s3_error.h"
#include "common/background_io.h"
#include "common/checksum.h"
#include "object_store/object_store.h"
#include "object_store/signature.h"
#include "runtime/metrics.h"

namespace baton::blob {
namespace {

using http::get_field;
using object_store::ByteRange;

constexpr uint64_t kUploadChunkBytes = kBackgroundRequestBytes;
constexpr uint64_t kMaxDeleteBodyBytes = 2 * kMiB;
constexpr Duration kStragglerDelay = 1s;

/// Parses one range of the forms "bytes=first-last", "bytes=first-" and "bytes=-suffix_length". As in
/// S3, any other header selects the whole object.
StatusOr<std::optional<ByteRange>> parse_range(const std::string& header, uint64_t object_size) {
  const std::vector<std::string> parts = absl::StrSplit(header, absl::ByAnyChar("=-"));
  if (parts.size() != 3 || parts[0] != "bytes") return std::nullopt;
  uint64_t first = 0;
  uint64_t last = UINT64_MAX;
  if (parts[1].empty()) {
    uint64_t suffix_length = 0;
    if (!absl::SimpleAtoi(parts[2], &suffix_length)) return std::nullopt;
    first = object_size - std::min(suffix_length, object_size);
  } else if (!absl::SimpleAtoi(parts[1], &first) ||
             (!parts[2].empty() && !absl::SimpleAtoi(parts[2], &last)) || last < first) {
    return std::nullopt;
  }
  if (first >= object_size) {
    return make_s3_error(416, "InvalidRange", fmt::format("the object has only {} bytes", object_size));
  }
  return ByteRange{first, std::min(last, object_size - 1) - first + 1};
}

void count_bytes(const std::string& direction, uint64_t size_bytes) {
  metrics::get_counter("baton_blob_bytes_total", "Object bytes transferred", {{"direction", direction}})
      .Increment(static_cast<double>(size_bytes));
}

/// The handling of one request. Each operation either sends its response or returns an error.
class S3Operation {
 public:
  S3Operation(http::Exchange& exchange, Bucket& bucket, const BucketAccess& access, Faults faults)
      : exchange_(exchange),
        request_(exchange.get_request()),
        bucket_(bucket),
        access_(access),
        faults_(std::move(faults)) {}

  Status run_operation() {
    RETURN_IF_ERROR(authenticate_request(request_, access_.access_key, access_.secret_key));
    RETURN_IF_ERROR(inject_faults());
    const auto [bucket_name, key] = std::pair<std::string, std::string>(
        absl::StrSplit(absl::StripPrefix(request_.path, "/"), absl::MaxSplits('/', 1)));
    if (bucket_name != access_.bucket_name)
      return make_s3_error(404, "NoSuchBucket", "the bucket does not exist");

    const std::string& method = request_.method;
    if (key.empty()) {
      if (method == "HEAD") return send_response({});
      if (method == "GET" && get_field(request_.query, "list-type") == "2") return send_listing();
      if (method == "POST" && request_.query.contains("delete")) return delete_objects();
    } else if (request_.query.size() == request_.query.count("x-id") &&
               !request_.headers.contains("x-amz-copy-source")) {
      if (method == "GET" || method == "HEAD") return get_object(key);
      if (method == "PUT") return put_object(key);
      if (method == "DELETE") return delete_object(key);
    }
    return make_s3_error(501, "NotImplemented", "the blob service does not implement this operation");
  }

 private:
  Status inject_faults() const {
    if (faults_.outage()) return make_s3_error(503, "ServiceUnavailable", "injected outage");
    std::this_thread::sleep_for(std::chrono::milliseconds(faults_.latency_ms()));
    if (draw_outcome(faults_.straggler_rate())) std::this_thread::sleep_for(kStragglerDelay);
    if (!draw_outcome(faults_.error_rate())) return OkStatus();
    const bool is_conditional =
        request_.headers.contains("if-match") || request_.headers.contains("if-none-match");
    if (is_conditional && draw_outcome(0.5))
      return make_s3_error(409, "ConditionalRequestConflict", "injected error");
    return draw_outcome(0.5) ? make_s3_error(503, "SlowDown", "injected error")
                             : make_s3_error(500, "InternalError", "injected error");
  }

  /// Called before a write takes effect; the response that follows is then not delivered.
  void inject_lost_response() {
    is_response_lost_ = draw_outcome(faults_.lost_response_rate());
    if (!is_response_lost_ || faults_.late_write_ms() == 0) return;
    exchange_.close_connection();
    std::this_thread::sleep_for(std::chrono::milliseconds(faults_.late_write_ms()));
  }

  Status send_response(const http::Response& response) {
    if (!is_response_lost_) exchange_.send_response(response);
    return OkStatus();
  }

  Status send_listing() {
    const size_t max_page_size =
        draw_outcome(faults_.error_rate()) ? static_cast<size_t>(draw_outcome(0.5)) : kMaxKeysPerRequest;
    ASSIGN_OR_RETURN(const http::Response page,
                     list_objects(bucket_, access_.bucket_name, request_.query, max_page_size));
    return send_response(page);
  }

  Status get_object(const std::string& key) {
    ASSIGN_OR_RETURN(const OpenObject object, bucket_.open_object(key));
    const proto::BlobMetadata& metadata = object.metadata;
    if (request_.headers.contains("if-match") && get_field(request_.headers, "if-match") != metadata.etag()) {
      return make_error(StatusCode::kFailedPrecondition, "the object has ETag {}", metadata.etag());
    }
    ASSIGN_OR_RETURN(const auto range,
                     parse_range(get_field(request_.headers, "range"), metadata.size_bytes()));
    const auto [offset, size_bytes] = range.value_or(ByteRange{0, metadata.size_bytes()});
    http::Response response{
        range ? 206 : 200,
        {{"etag", metadata.etag()},
         {"content-length", std::to_string(size_bytes)},
         {"content-type", "application/octet-stream"},
         {"last-modified",
          absl::FormatTime("%a, %d %b %Y %H:%M:%S GMT", absl::FromUnixMicros(metadata.modified_at_us()),
                           absl::UTCTimeZone())}}};
    if (range) {
      response.headers["content-range"] =
          fmt::format("bytes {}-{}/{}", offset, offset + size_bytes - 1, metadata.size_bytes());
    } else if (request_.headers.contains("x-amz-checksum-mode")) {
      response.headers[object_store::kCrc32cHeader] = object_store::encode_crc32c(metadata.crc32c());
    }
    const bool is_cut_off = draw_outcome(faults_.error_rate());
    exchange_.send_file_response(response,
                                 {object.file.get(), offset, is_cut_off ? size_bytes / 2 : size_bytes});
    if (is_cut_off) exchange_.close_connection();
    if (request_.method == "GET") count_bytes("sent", size_bytes);
    return OkStatus();
  }

  Status receive_content(Upload& upload) {
    PayloadVerifier verifier(request_.headers);
    const auto buffer = std::make_unique_for_overwrite<std::array<char, kUploadChunkBytes>>();
    for (uint64_t offset = 0; offset < request_.content_length; offset += buffer->size()) {
      const std::string_view chunk(buffer->data(),
                                   std::min(kUploadChunkBytes, request_.content_length - offset));
      RETURN_IF_ERROR(exchange_.read_body({buffer->data(), chunk.size()}));
      verifier.add_content(chunk);
      RETURN_IF_ERROR(upload.append_content(chunk));
    }
    count_bytes("received", request_.content_length);
    return verifier.verify_digests(upload.get_metadata().crc32c());
  }

  Status put_object(const std::string& key) {
    if (!Bucket::is_storable_key(key)) {
      return make_s3_error(400, "KeyTooLongError", "a percent-encoded key has at most 248 bytes");
    }
    WriteCondition condition{.must_not_exist = request_.headers.contains("if-none-match")};
    if (condition.must_not_exist && get_field(request_.headers, "if-none-match") != "*") {
      return make_s3_error(501, "NotImplemented", "If-None-Match supports only the value *");
    }
    if (request_.headers.contains("if-match"))
      condition.expected_etag = get_field(request_.headers, "if-match");

    const StatusOr<std::unique_ptr<Upload>> upload = bucket_.begin_upload();
    if (!upload.ok()) return absl::InternalError(upload.status().message());
    RETURN_IF_ERROR(receive_content(**upload));
    inject_lost_response();
    RETURN_IF_ERROR(bucket_.commit_upload(**upload, key, condition));
    return send_response({200, {{"etag", (*upload)->get_metadata().etag()}}});
  }

  Status delete_object(const std::string& key) {
    inject_lost_response();
    RETURN_IF_ERROR(bucket_.remove_object(key));
    RETURN_IF_ERROR(bucket_.sync_removals());
    return send_response({204});
  }

  StatusOr<pugi::xml_document> receive_delete_request() {
    if (request_.content_length > kMaxDeleteBodyBytes) {
      return make_s3_error(400, "MaxMessageLengthExceeded", "the body of a batch deletion has at most 2 MiB");
    }
    std::string body(request_.content_length, '\0');
    RETURN_IF_ERROR(exchange_.read_body(body));
    PayloadVerifier verifier(request_.headers);
    verifier.add_content(body);
    RETURN_IF_ERROR(verifier.verify_digests(compute_crc32c(body)));
    pugi::xml_document document;
    const bool is_parsed = document.load_buffer(body.data(), body.size());
    const auto objects = document.child("Delete").children("Object");
    const size_t key_count = std::distance(objects.begin(), objects.end());
    if (!is_parsed || key_count == 0 || key_count > kMaxKeysPerRequest) {
      return make_s3_error(400, "MalformedXML", "expected a Delete element with 1 to 1000 objects");
    }
    return document;
  }

  Status delete_objects() {
    ASSIGN_OR_RETURN(const pugi::xml_document request, receive_delete_request());
    inject_lost_response();
    pugi::xml_document document;
    pugi::xml_node result = document.append_child("DeleteResult");
    for (const pugi::xml_node object : request.child("Delete").children("Object")) {
      const std::string key = object.child_value("Key");
      const Status status = draw_outcome(faults_.error_rate()) ? absl::InternalError("injected error")
                                                               : bucket_.remove_object(key);
      if (!status.ok()) {
        const pugi::xml_node error = result.append_child("Error");
        append_text(error, "Key", key);
        append_text(error, "Code", "InternalError");
        append_text(error, "Message", std::string(status.message()));
      } else if (!request.child("Delete").child("Quiet").text().as_bool()) {
        append_text(result.append_child("Deleted"), "Key", key);
      }
    }
    RETURN_IF_ERROR(bucket_.sync_removals());
    return send_response(make_xml_response(document));
  }

  http::Exchange& exchange_;
  const http::ServerRequest& request_;
  Bucket& bucket_;
  const BucketAccess& access_;
  const Faults faults_;
  bool is_response_lost_ = false;
};

}  // namespace

http::Handler make_s3_handler(std::shared_ptr<Bucket> bucket, BucketAccess access,
                              std::shared_ptr<const FaultSettings> faults) {
  auto& request_latency =
      metrics::get_latency_histogram("baton_blob_request_seconds", "Duration of S3 requests");
  return [bucket = std::move(bucket), access = std::move(access), faults = std::move(faults),
          &request_latency](http::Exchange& exchange) {
    const TimePoint start_time = Clock::now();
    const Status status = S3Operation(exchange, *bucket, access, faults->get_faults()).run_operation();
    if (!status.ok()) exchange.send_response(make_error_response(status));
    request_latency.Observe(to_seconds(Clock::now() - start_time));
  };
}

}  // namespace baton::blob
