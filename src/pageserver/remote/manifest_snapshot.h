#pragma once

#include <memory>
#include <string>

#include "common/status.h"
#include "object_store/object_store.h"
#include "pageserver/remote/layer_outlines.h"
#include "protocol/manifest.pb.h"

namespace baton::pageserver {

/// The layers that a manifest listed at some time. Later manifests are stored as edits: with references to
/// those layers instead of copies. Immutable.
class ManifestSnapshot {
 public:
  ManifestSnapshot(std::string object_key, proto::LayerList content);

  static proto::LayerList list_layers(const proto::Manifest& manifest);

  /// Replaces the layers that this snapshot has by references.
  [[nodiscard]] proto::Manifest make_edit(proto::Manifest manifest) const;
  /// Reverts make_edit. Returns DataLoss for an invalid reference.
  Status expand_edit(proto::Manifest& manifest) const;

  [[nodiscard]] const std::string& get_object_key() const { return object_key_; }

 private:
  std::string object_key_;
  proto::LayerList content_;
};

using ManifestSnapshotPtr = std::shared_ptr<const ManifestSnapshot>;

/// Clears the fields that only a stored edit has, and returns its references.
google::protobuf::RepeatedPtrField<proto::LayerReference> take_references(proto::Manifest& edit);

/// Like ManifestSnapshot::expand_edit, but reads the referenced layers' objects instead of a snapshot.
/// Fails as read_outlined_layers does. Blocks.
Status expand_edit_from_layers(object_store::ObjectStore& objects, proto::Manifest& edit,
                               MissingLayers missing_layers);

/// Counts the layers of the runs and the pending runs, without references.
size_t count_listed_layers(const proto::Manifest& manifest);

}  // namespace baton::pageserver
