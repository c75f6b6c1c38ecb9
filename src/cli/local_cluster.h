#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/cluster_client.h"

namespace baton::cli {

/// The flags of `baton up`; unset ones keep the stored or default value.
struct UpOptions {
  std::optional<std::string> host;
  std::optional<int> base_port;
  std::map<std::string, std::optional<int>> node_counts;
  /// ROLE.KEY=VALUE or NODE_ID.KEY=VALUE
  std::vector<std::string> node_options;
};

/// Creates or updates the files of a local cluster. Invalid options, a foreign directory or a port in use
/// give an error before anything changes.
Status configure_local_cluster(const std::filesystem::path& directory, const UpOptions& options);

/// Starts those of `nodes` that are not running and waits until they answer. On failure it stops them again.
Status start_nodes(ClusterClient& cluster, const std::vector<NodeProcess>& nodes);

/// Stops clients of storage before storage, so that nothing fails over on the way.
Status stop_nodes(const std::vector<NodeProcess>& nodes);

}  // namespace baton::cli
