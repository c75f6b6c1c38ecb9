#include "pageserver/remote/restoration.h"

#include <algorithm>

#include "pageserver/remote/family.h"
#include "pageserver/remote/history.h"
#include "pageserver/remote/manifest_edit.h"

namespace baton::pageserver {
namespace {

/// Builds a manifest with the current runs of `known` and the history of `stored`, which ends earlier.
class Restoration {
 public:
  Restoration(LayerStore& layers, const ShardKey& key, const proto::Manifest& stored)
      : layers_(layers), key_(key), stored_(stored), stored_keys_(get_layer_keys(stored.runs())) {}

  StatusOr<proto::Manifest> build_manifest(proto::Manifest known, uint64_t generation) {
    const Lsn uploaded_lsn = get_uploaded_lsn(known);
    known.set_generation(generation);
    *known.mutable_runs() = get_inherited_runs(known.runs(), uploaded_lsn);
    *known.mutable_unlinked_objects() = stored_.unlinked_objects();
    known.clear_pending_runs();
    if (const size_t lost_count = count_lost_layers(known); lost_count > 0) {
      return make_error(StatusCode::kDataLoss, "{} layers up to lsn={} are not on this page server's disk",
                        lost_count, uploaded_lsn);
    }
    RETURN_IF_ERROR(register_family_member(layers_.get_objects(), TimelineId(known.family()), key_));
    for (proto::RunInfo& run : *known.mutable_runs()) RETURN_IF_ERROR(upload_layers(run, generation));
    RETURN_IF_ERROR(adopt_stored_history(known));
    return known;
  }

 private:
  [[nodiscard]] Layer get_cached_layer(const proto::LayerInfo& info) const {
    return {info, layers_.get_cache().get_file(info.id())};
  }

  [[nodiscard]] size_t count_lost_layers(const proto::Manifest& manifest) const {
    size_t lost_count = 0;
    for (const proto::RunInfo& run : manifest.runs()) {
      lost_count += std::ranges::count_if(run.layers(), [&](const proto::LayerInfo& info) {
        return !stored_keys_.contains(info.object_key()) &&
               !LayerStore::is_downloaded(get_cached_layer(info));
      });
    }
    return lost_count;
  }

  Status upload_layers(proto::RunInfo& run, uint64_t generation) {
    for (proto::LayerInfo& info : *run.mutable_layers()) {
      if (stored_keys_.contains(info.object_key())) continue;
      // An object that has the old name may be about to be deleted.
      info.set_object_key(make_layer_key(to_string(key_), {Lsn(run.end_lsn()), generation}, info.id()));
      const Status status = layers_.upload(get_cached_layer(info), info.object_key()).status();
      if (is_local_layer_lost(status)) return absl::DataLossError(status.message());
      RETURN_IF_ERROR(status);
    }
    return OkStatus();
  }

  /// The stored runs may end below the manifest's first run. A branch in that gap starts from their end, and
  /// fails unless the WAL exists.
  Status adopt_stored_history(proto::Manifest& manifest) {
    const uint64_t base_lsn = manifest.runs(0).end_lsn();
    manifest.clear_history();
    for (const proto::HistoryInfo& info : stored_.history()) {
      if (info.end_lsn() <= base_lsn) *manifest.add_history() = info;
    }
    proto::History history;
    for (const proto::RunInfo& run : stored_.runs()) {
      if (run.start_lsn() >= base_lsn) break;
      *history.add_runs() = run;
      history.mutable_runs()->rbegin()->set_end_lsn(std::min(run.end_lsn(), base_lsn));
    }
    if (!history.runs().empty()) {
      RETURN_IF_ERROR(
          append_history(layers_.get_objects(), key_, history, Lsn(base_lsn), manifest, get_unix_time_us()));
    }
    const uint64_t first_lsn = manifest.history().empty() ? base_lsn : manifest.history(0).start_lsn();
    manifest.set_cutoff_lsn(std::max(manifest.cutoff_lsn(), first_lsn));
    return OkStatus();
  }

  LayerStore& layers_;
  ShardKey key_;
  const proto::Manifest& stored_;
  absl::flat_hash_set<std::string> stored_keys_;
};

}  // namespace

StatusOr<proto::Manifest> restore_manifest(LayerStore& layers, const ShardKey& key,
                                           const proto::Manifest& known) {
  ObjectStore& objects = layers.get_objects();
  StatusOr<StoredManifest> stored = read_manifest(objects, to_string(key));
  std::optional<std::string> etag;
  if (absl::IsNotFound(stored.status())) {
    stored = StoredManifest();
  } else {
    RETURN_IF_ERROR(stored.status());
    etag = stored->etag;
  }
  proto::Manifest manifest = stored->manifest;
  if (manifest.state() == proto::Manifest::DELETED)
    return make_error(StatusCode::kNotFound, "{} has been deleted", to_string(key));
  // Another page server was faster.
  if (check_not_rolled_back(key, get_version(known), manifest).ok()) return manifest;

  const uint64_t generation = std::max(known.generation(), manifest.generation()) + 1;
  if (get_uploaded_lsn(manifest) < get_uploaded_lsn(known)) {
    ASSIGN_OR_RETURN(manifest, Restoration(layers, key, stored->manifest).build_manifest(known, generation));
  }
  manifest.set_generation(generation);
  manifest.set_sequence(std::max(known.sequence(), stored->manifest.sequence()));
  manifest.set_owner_epoch(std::max(known.owner_epoch(), stored->manifest.owner_epoch()));
  ASSIGN_OR_RETURN(stored, write_manifest(objects, to_string(key), std::move(manifest), etag));
  return std::move(stored->manifest);
}

}  // namespace baton::pageserver
