#pragma once

#include "node/node.h"

// The file node.identity names the node that owns a data directory, and the highest feature level at which
// the directory may have been written.

namespace baton::node {

/// Returns the directory's level, which is below kMinFeatureLevel if 0.1.0 wrote it, or nullopt if it has no
/// owner. Refuses a directory of another node or cluster, or with a level that this program does not know.
StatusOr<std::optional<uint32_t>> read_directory_level(const Node& node);

/// Blocks until the file is durable. Programs that lack `level` refuse the directory afterwards.
Status write_directory_level(const Node& node, uint32_t level);

}  // namespace baton::node
