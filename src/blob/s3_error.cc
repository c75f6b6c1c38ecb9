#include "blob/s3_error.h"

#include <absl/strings/cord.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <sstream>

namespace baton::blob {
namespace {

constexpr const char* kCodePayload = "s3_code";
constexpr const char* kStatusPayload = "http_status";

Status convert_to_s3_error(const Status& error) {
  if (error.GetPayload(kCodePayload)) return error;
  const std::string message(error.message());
  if (absl::IsNotFound(error)) return make_s3_error(404, "NoSuchKey", message);
  if (absl::IsFailedPrecondition(error)) return make_s3_error(412, "PreconditionFailed", message);
  if (absl::IsInvalidArgument(error)) return make_s3_error(400, "InvalidArgument", message);
  spdlog::warn("S3 request failed: {}", error);
  return make_s3_error(500, "InternalError", message);
}

}  // namespace

Status make_s3_error(int http_status, const std::string& code, const std::string& message) {
  Status error = absl::UnknownError(message);
  error.SetPayload(kCodePayload, absl::Cord(code));
  error.SetPayload(kStatusPayload, absl::Cord(absl::string_view(std::to_string(http_status))));
  return error;
}

http::Response make_error_response(const Status& error) {
  const Status s3_error = convert_to_s3_error(error);
  pugi::xml_document document;
  const pugi::xml_node root = document.append_child("Error");
  append_text(root, "Code", std::string(*s3_error.GetPayload(kCodePayload)));
  append_text(root, "Message", std::string(s3_error.message()));
  append_text(root, "ServerTime", absl::FormatTime(absl::RFC3339_sec, absl::Now(), absl::UTCTimeZone()));
  return make_xml_response(document, std::stoi(std::string(*s3_error.GetPayload(kStatusPayload))));
}

http::Response make_xml_response(const pugi::xml_document& document, int http_status) {
  std::ostringstream body;
  document.save(body, "", pugi::format_raw);
  return {http_status, {{"content-type", "application/xml"}}, body.str()};
}

void append_text(pugi::xml_node parent, const char* name, const std::string& text) {
  parent.append_child(name).text() = text.c_str();
}

}  // namespace baton::blob
