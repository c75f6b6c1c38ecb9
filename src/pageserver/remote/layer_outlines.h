#pragma once

#include "object_store/object_store.h"
#include "protocol/manifest.pb.h"

/// The outline of a layer is its LayerInfo without the fields that its object determines. An edit has the
/// outlines of the layers that it refers to, so that its snapshot can be rebuilt from those layers.
namespace baton::pageserver {

/// `layers` are the layers of the references of `edit`, in that order.
void set_layer_outlines(proto::LayerList layers, proto::Manifest& edit);

/// What read_outlined_layers does if a layer is missing.
enum class MissingLayers {
  kFail,
  /// Leaves that layer an outline.
  kSkip,
};

inline bool is_outline(const proto::LayerInfo& info) { return info.size_bytes() == 0; }

/// Returns the argument of set_layer_outlines, with three requests per layer. Returns DataLoss if one of the
/// layers is damaged. Blocks.
StatusOr<proto::LayerList> read_outlined_layers(object_store::ObjectStore& objects,
                                                const proto::Manifest& edit, MissingLayers missing_layers);

}  // namespace baton::pageserver
