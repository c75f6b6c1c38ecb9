#include "pageserver/remote/template.h"

#include <absl/cleanup/cleanup.h>
#include <catalog/catversion.h>
#include <spdlog/spdlog.h>

#include "pageserver/layer/run_writer.h"
#include "pageserver/remote/family.h"
#include "wal/startup/startup.h"

namespace baton::pageserver {
namespace {

/// Increase it when wal::create_template changes; existing tenants keep their template.
constexpr int kTemplateRevision = 2;

std::string get_template_prefix() {
  return fmt::format("{}{}-{}", kTemplatePrefix, CATALOG_VERSION_NO, kTemplateRevision);
}

}  // namespace

StatusOr<StoredManifest> TenantTemplate::create_template() {
  const absl::Cleanup remove_scratch = [&] { remove_tree(scratch_directory_).IgnoreError(); };
  RETURN_IF_ERROR(runtime_.create_private_directory(scratch_directory_));
  Memtable memtable(ShardId{}, Lsn{});
  ASSIGN_OR_RETURN(const std::string snapshot, wal::create_template(runtime_, scratch_directory_, memtable));
  ASSIGN_OR_RETURN(const auto ingester, wal::Ingester::restore(snapshot));
  const Lsn lsn = ingester->get_record_end_lsn();
  ASSIGN_OR_RETURN(const IngestState state, IngestState::capture(*ingester));
  memtable.freeze(state);

  const std::string prefix = get_template_prefix();
  RunWriter writer(storage_.layers.get_cache(), storage_.max_layer_bytes,
                   make_uploader(storage_.layers, prefix, {lsn}));
  const auto [entries, keys] = memtable.sort_entries();
  for (const auto& [key, end_index] : keys)
    RETURN_IF_ERROR(writer.add_version(key, entries[end_index - 1]->get_version()));
  ASSIGN_OR_RETURN(const RunPtr run, writer.finish({lsn, lsn, true, memtable.get_logical_bytes()}));

  proto::Manifest manifest;
  manifest.set_state(proto::Manifest::ACTIVE);
  *manifest.add_runs() = run->encode();
  ObjectStore& objects = storage_.layers.get_objects();
  auto stored = write_manifest(objects, prefix, manifest, std::nullopt);
  if (!absl::IsFailedPrecondition(stored.status())) return stored;
  // Another page server was faster. A template's manifest never changes, so ours was not written.
  run->discard_files();
  const auto layer_keys = get_layer_keys(manifest.runs());
  RETURN_IF_ERROR(objects.remove({layer_keys.begin(), layer_keys.end()}));
  return read_manifest(objects, prefix);
}

StatusOr<StoredManifest> TenantTemplate::obtain_manifest() {
  ObjectStore& objects = storage_.layers.get_objects();
  // The manifest is not cached: a bucket that was replaced by an older copy may lack the template.
  auto stored = read_manifest(objects, get_template_prefix());
  if (!absl::IsNotFound(stored.status())) return stored;
  const std::lock_guard lock(mutex_);
  stored = read_manifest(objects, get_template_prefix());
  if (!absl::IsNotFound(stored.status())) return stored;
  spdlog::info("creating {}", get_template_prefix());
  return create_template();
}

StatusOr<Lsn> TenantTemplate::create_shard(const ShardKey& key,
                                           std::optional<uint64_t> required_template_id) {
  const StatusOr<StoredManifest> source = obtain_manifest();
  RETURN_IF_ERROR(add_context(source.status(), "cannot obtain the tenant template"));
  if (required_template_id && *required_template_id != get_template_id(source->manifest))
    return absl::DataLossError("its template no longer exists");
  proto::Manifest manifest;
  *manifest.add_runs() = source->manifest.runs(0);
  const uint64_t start_lsn = manifest.runs(0).end_lsn();
  manifest.set_state(proto::Manifest::ACTIVE);
  manifest.set_family(key.timeline.value);
  manifest.set_start_lsn(start_lsn);
  manifest.set_cutoff_lsn(start_lsn);
  manifest.set_reclaimed_lsn(start_lsn);
  ObjectStore& objects = storage_.layers.get_objects();
  if (required_template_id) {
    ASSIGN_OR_RETURN(const uint64_t generation, find_new_generation_series(objects, key));
    manifest.set_generation(generation);
  }
  RETURN_IF_ERROR(register_family_member(objects, key.timeline, key));
  auto stored = write_manifest(objects, to_string(key), std::move(manifest), std::nullopt);
  if (absl::IsFailedPrecondition(stored.status())) stored = read_active_manifest(objects, key);
  RETURN_IF_ERROR(stored.status());
  return Lsn(stored->manifest.start_lsn());
}

}  // namespace baton::pageserver
