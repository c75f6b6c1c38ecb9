#include "object_store/version_rollback.h"

#include <algorithm>
#include <map>
#include <pugixml.hpp>
#include <vector>

#include "object_store/s3_transport.h"

namespace baton::object_store {
namespace {

struct Version {
  /// Truncated to the listing's resolution.
  absl::Time time;
  std::string id;
  bool is_delete_marker = false;
  bool is_latest = false;
};

/// The latest comes first.
using Versions = std::vector<Version>;

StatusOr<std::string> fetch_body(S3Transport& transport, const S3Request& request) {
  ASSIGN_OR_RETURN(http::Response response, transport.send(request));
  if (response.status != 200) return transport.make_response_error(request, response);
  return std::move(response.body);
}

StatusOr<std::map<std::string, Versions>> list_versions(S3Transport& transport, const std::string& prefix) {
  std::map<std::string, Versions> versions;
  S3Request request{.method = "GET", .query = {{"prefix", prefix}, {"versions", ""}}};
  while (true) {
    ASSIGN_OR_RETURN(const std::string body, fetch_body(transport, request));
    pugi::xml_document document;
    document.load_buffer(body.data(), body.size());
    const pugi::xml_node page = document.child("ListVersionsResult");
    if (page.empty()) return absl::FailedPreconditionError("the store does not list versions");
    for (const pugi::xml_node entry : page.children()) {
      Version version{.id = entry.child_value("VersionId"),
                      .is_delete_marker = entry.name() != std::string_view("Version"),
                      .is_latest = entry.child("IsLatest").text().as_bool()};
      if (absl::ParseTime(absl::RFC3339_full, entry.child_value("LastModified"), &version.time, nullptr))
        versions[entry.child_value("Key")].push_back(std::move(version));
    }
    if (!page.child("IsTruncated").text().as_bool()) break;
    request.query["key-marker"] = page.child_value("NextKeyMarker");
    request.query["version-id-marker"] = page.child_value("NextVersionIdMarker");
    if (request.query["key-marker"].empty())
      return absl::UnavailableError("the listing is truncated without a marker");
  }
  // Among equal times, the listing has the latest version first.
  for (auto& [key, list] : versions) std::ranges::stable_sort(list, std::greater(), &Version::time);
  return versions;
}

/// Amazon S3 and SeaweedFS list whole seconds.
absl::Duration find_time_resolution(const std::map<std::string, Versions>& versions) {
  for (const auto& [key, list] : versions) {
    for (const Version& version : list) {
      if (absl::ToUnixMicros(version.time) % 1'000'000 != 0) return absl::Milliseconds(1);
    }
  }
  return absl::Seconds(1);
}

/// The changes that are listed between `start_time` and `time` can precede or follow `time`.
struct RollbackTime {
  [[nodiscard]] bool is_uncertain(const Version& version) const {
    return version.time >= start_time && version.time < time;
  }

  absl::Time start_time;
  absl::Time time;
};

/// Returns the version with the object's content at that time, or null. An uncertain deletion is undone, and
/// an uncertain creation is kept.
const Version* find_content(const Versions& versions, const RollbackTime& time) {
  const Version* created = nullptr;
  for (const Version& version : versions) {
    if (version.time < time.start_time) return version.is_delete_marker ? created : &version;
    if (time.is_uncertain(version) && !version.is_delete_marker) created = &version;
  }
  return created;
}

Status check_index_version(const std::string& key, const Versions& versions, const RollbackTime& time,
                           absl::Duration resolution) {
  const auto format_time = [](absl::Time value) {
    return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", value, absl::UTCTimeZone());
  };
  for (const Version& version : versions) {
    if (version.is_delete_marker || !time.is_uncertain(version)) continue;
    return make_error(
        StatusCode::kFailedPrecondition,
        "the bucket's listing does not show whether object {} was written before or after {}: pass "
        "{} to undo that change, or {} to keep it",
        key, format_time(time.time), format_time(time.start_time), format_time(time.start_time + resolution));
  }
  if (find_content(versions, time) != nullptr) return OkStatus();
  return make_error(StatusCode::kNotFound,
                    "the bucket has no version of object {} that was current at {}: it did not exist, the "
                    "bucket had no versioning, or that version has expired",
                    key, format_time(time.time));
}

}  // namespace

StatusOr<size_t> roll_back_objects(const S3Options& options, const std::string& prefix,
                                   const std::string& index_key, absl::Time time) {
  S3Transport transport(options);
  ASSIGN_OR_RETURN(auto versions, list_versions(transport, prefix));
  const absl::Duration resolution = find_time_resolution(versions);
  const RollbackTime rollback_time{absl::UnixEpoch() + absl::Floor(time - absl::UnixEpoch(), resolution),
                                   time};
  RETURN_IF_ERROR(check_index_version(index_key, versions[index_key], rollback_time, resolution));
  size_t changed_count = 0;
  const auto roll_back_object = [&](const std::string& key) {
    const Version* version = find_content(versions.at(key), rollback_time);
    if (version == nullptr || version->is_latest) return OkStatus();
    ASSIGN_OR_RETURN(
        const std::string content,
        fetch_body(transport, {.method = "GET", .key = key, .query = {{"versionId", version->id}}}));
    ++changed_count;
    return fetch_body(transport, {.method = "PUT", .key = key, .body = content}).status();
  };
  for (const auto& [key, list] : versions) {
    if (key != index_key) RETURN_IF_ERROR(roll_back_object(key));
  }
  RETURN_IF_ERROR(roll_back_object(index_key));
  return changed_count;
}

}  // namespace baton::object_store
