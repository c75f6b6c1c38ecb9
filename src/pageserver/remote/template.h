#pragma once

#include <filesystem>
#include <mutex>

#include "common/postgres_runtime.h"
#include "pageserver/remote/manifest.h"
#include "pageserver/store/view.h"

namespace baton::pageserver {

/// Identifies the template of a manifest that has not changed since create_shard. A template that is created
/// again has other pages and another id.
inline uint64_t get_template_id(const proto::Manifest& manifest) { return manifest.runs(0).layers(0).id(); }

/// The base run from which every new tenant starts: one per bucket and PostgreSQL catalog version.
/// Methods block and are thread-safe.
class TenantTemplate {
 public:
  TenantTemplate(const Storage& storage, PostgresRuntime runtime, std::filesystem::path scratch_directory)
      : storage_(storage), runtime_(std::move(runtime)), scratch_directory_(std::move(scratch_directory)) {}

  /// Writes the manifest of a shard that has the template's content, unless it exists, and returns the
  /// position at which the timeline starts. A repetition for a missing manifest passes
  /// `required_template_id`, and gets NotFound if the template has another.
  StatusOr<Lsn> create_shard(const ShardKey& key,
                             std::optional<uint64_t> required_template_id = std::nullopt);

 private:
  /// Reads the template's manifest, or creates the template.
  StatusOr<StoredManifest> obtain_manifest();
  StatusOr<StoredManifest> create_template();

  const Storage& storage_;
  PostgresRuntime runtime_;
  std::filesystem::path scratch_directory_;
  std::mutex mutex_;
};

}  // namespace baton::pageserver
