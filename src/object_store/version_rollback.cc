#include "object_store/version_rollback.h"

#include <map>
#include <pugixml.hpp>

#include "object_store/s3_transport.h"

namespace baton::object_store {
namespace {

struct Version {
  absl::Time time = absl::InfinitePast();
  std::string id;
  bool needs_copy = false;
};

StatusOr<std::string> fetch_body(S3Transport& transport, const S3Request& request) {
  ASSIGN_OR_RETURN(http::Response response, transport.send(request));
  if (response.status != 200) return transport.make_response_error(request, response);
  return std::move(response.body);
}

/// Returns each key's last version or delete marker up to `time`.
StatusOr<std::map<std::string, Version>> list_versions_at(S3Transport& transport, const std::string& prefix,
                                                          absl::Time time) {
  std::map<std::string, Version> versions;
  S3Request request{.method = "GET", .query = {{"prefix", prefix}, {"versions", ""}}};
  while (true) {
    ASSIGN_OR_RETURN(const std::string body, fetch_body(transport, request));
    pugi::xml_document document;
    document.load_buffer(body.data(), body.size());
    const pugi::xml_node page = document.child("ListVersionsResult");
    if (page.empty()) return absl::FailedPreconditionError("the store does not list versions");
    for (const pugi::xml_node entry : page.children()) {
      Version version{.id = entry.child_value("VersionId"),
                      .needs_copy = entry.name() == std::string_view("Version") &&
                                    !entry.child("IsLatest").text().as_bool()};
      if (!absl::ParseTime(absl::RFC3339_full, entry.child_value("LastModified"), &version.time, nullptr) ||
          version.time > time)
        continue;
      // Among equal times, the listing has the latest version first.
      if (Version& latest = versions[entry.child_value("Key")]; version.time > latest.time) latest = version;
    }
    if (!page.child("IsTruncated").text().as_bool()) return versions;
    request.query["key-marker"] = page.child_value("NextKeyMarker");
    request.query["version-id-marker"] = page.child_value("NextVersionIdMarker");
    if (request.query["key-marker"].empty())
      return absl::UnavailableError("the listing is truncated without a marker");
  }
}

}  // namespace

StatusOr<size_t> roll_back_objects(const S3Options& options, const std::string& prefix, absl::Time time) {
  S3Transport transport(options);
  ASSIGN_OR_RETURN(auto versions, list_versions_at(transport, prefix, time));
  if (versions.empty())
    return make_error(StatusCode::kNotFound, "the bucket has no version below {} from before that time",
                      prefix);
  std::erase_if(versions, [](const auto& entry) { return !entry.second.needs_copy; });
  for (const auto& [key, version] : versions) {
    ASSIGN_OR_RETURN(
        const std::string content,
        fetch_body(transport, {.method = "GET", .key = key, .query = {{"versionId", version.id}}}));
    RETURN_IF_ERROR(fetch_body(transport, {.method = "PUT", .key = key, .body = content}).status());
  }
  return versions.size();
}

}  // namespace baton::object_store
