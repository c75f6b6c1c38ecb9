#include "pageserver/remote/manifest_snapshot.h"

#include <absl/container/flat_hash_map.h>

#include <utility>
#include <vector>

namespace baton::pageserver {
namespace {

/// Bounds the memory that the references of a damaged edit can take.
constexpr uint64_t kMaxReferencedLayerCount = 2'000'000;

/// In the order of LayerReference.run_index.
std::vector<proto::RunInfo*> list_runs(proto::Manifest& manifest) {
  std::vector<proto::RunInfo*> runs(manifest.mutable_runs()->pointer_begin(),
                                    manifest.mutable_runs()->pointer_end());
  for (proto::PendingRun& pending : *manifest.mutable_pending_runs()) runs.push_back(pending.mutable_run());
  return runs;
}

google::protobuf::RepeatedPtrField<proto::LayerInfo> take_layers(proto::RunInfo& run) {
  return std::exchange(*run.mutable_layers(), {});
}

Status make_reference_error(const proto::LayerReference& reference) {
  return make_error(StatusCode::kDataLoss, "invalid layer reference: {}", reference.ShortDebugString());
}

}  // namespace

ManifestSnapshot::ManifestSnapshot(std::string object_key, proto::LayerList content)
    : object_key_(std::move(object_key)), content_(std::move(content)) {}

proto::LayerList ManifestSnapshot::list_layers(const proto::Manifest& manifest) {
  proto::LayerList list;
  for (const proto::RunInfo& run : manifest.runs()) list.mutable_layers()->MergeFrom(run.layers());
  for (const proto::PendingRun& pending : manifest.pending_runs())
    list.mutable_layers()->MergeFrom(pending.run().layers());
  return list;
}

proto::Manifest ManifestSnapshot::make_edit(proto::Manifest manifest) const {
  // One layer can be listed several times, with different LSN ranges.
  absl::flat_hash_map<std::string, uint32_t> indexes;
  for (int index = 0; index < content_.layers_size(); ++index)
    indexes.try_emplace(content_.layers(index).SerializeAsString(), index);
  uint32_t run_index = 0;
  proto::LayerList referenced_layers;
  for (proto::RunInfo* run : list_runs(manifest)) {
    proto::LayerReference* reference = nullptr;
    for (proto::LayerInfo& layer : take_layers(*run)) {
      const auto entry = indexes.find(layer.SerializeAsString());
      if (entry == indexes.end()) {
        *run->add_layers() = std::move(layer);
        reference = nullptr;
        continue;
      }
      if (reference == nullptr || reference->snapshot_index() + reference->layer_count() != entry->second) {
        reference = manifest.add_layer_references();
        reference->set_run_index(run_index);
        reference->set_preceding_layer_count(run->layers_size());
        reference->set_snapshot_index(entry->second);
      }
      reference->set_layer_count(reference->layer_count() + 1);
      *referenced_layers.add_layers() = std::move(layer);
    }
    ++run_index;
  }
  set_layer_outlines(std::move(referenced_layers), manifest);
  return manifest;
}

Status ManifestSnapshot::expand_edit(proto::Manifest& manifest) const {
  const auto references = take_references(manifest);
  auto reference = references.begin();
  uint32_t run_index = 0;
  uint64_t referenced_count = 0;
  for (proto::RunInfo* run : list_runs(manifest)) {
    const auto listed_layers = take_layers(*run);
    auto next_layer = listed_layers.begin();
    for (; reference != references.end() && reference->run_index() == run_index; ++reference) {
      referenced_count += reference->layer_count();
      const int64_t preceding_count = reference->preceding_layer_count();
      const int64_t end_index = int64_t{reference->snapshot_index()} + reference->layer_count();
      if (preceding_count < next_layer - listed_layers.begin() || preceding_count > listed_layers.size() ||
          end_index > content_.layers_size() || referenced_count > kMaxReferencedLayerCount)
        return make_reference_error(*reference);
      run->mutable_layers()->Add(next_layer, listed_layers.begin() + preceding_count);
      next_layer = listed_layers.begin() + preceding_count;
      run->mutable_layers()->Add(content_.layers().begin() + reference->snapshot_index(),
                                 content_.layers().begin() + end_index);
    }
    run->mutable_layers()->Add(next_layer, listed_layers.end());
    ++run_index;
  }
  return reference == references.end() ? OkStatus() : make_reference_error(*reference);
}

google::protobuf::RepeatedPtrField<proto::LayerReference> take_references(proto::Manifest& edit) {
  edit.clear_layer_outlines();
  edit.clear_referenced_layers_crc();
  return std::exchange(*edit.mutable_layer_references(), {});
}

Status expand_edit_from_layers(object_store::ObjectStore& objects, proto::Manifest& edit,
                               MissingLayers missing_layers) {
  ASSIGN_OR_RETURN(proto::LayerList layers, read_outlined_layers(objects, edit, missing_layers));
  uint32_t index = 0;
  for (proto::LayerReference& reference : *edit.mutable_layer_references())
    reference.set_snapshot_index(std::exchange(index, index + reference.layer_count()));
  return ManifestSnapshot("", std::move(layers)).expand_edit(edit);
}

size_t count_listed_layers(const proto::Manifest& manifest) {
  size_t layer_count = 0;
  for (const proto::RunInfo& run : manifest.runs()) layer_count += run.layers_size();
  for (const proto::PendingRun& pending : manifest.pending_runs()) layer_count += pending.run().layers_size();
  return layer_count;
}

}  // namespace baton::pageserver
