#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/address.h"
#include "object_store/object_store.h"
#include "runtime/settings.h"

namespace baton::node {

/// The settings that all roles share; docs/configuration/README.md describes them.
struct NodeOptions {
  std::string id;
  std::string zone;
  HostPort listen_address;
  std::optional<HostPort> http_address;
  bool http_requires_token = true;
  /// Empty for a certificate that derives from the cluster secret.
  std::filesystem::path http_certificate_file;
  std::filesystem::path http_key_file;
  std::string advertised_host;
  std::filesystem::path data_directory;
  std::filesystem::path secret_file;
  std::vector<std::string> etcd_endpoints;
  std::vector<std::string> catalog_peers;
  std::optional<object_store::S3Options> object_store;
  std::string log_level;
  size_t max_rpc_connection_count = 0;
};

/// Records invalid values in `settings`.
NodeOptions read_node_options(const std::string& role, Settings& settings);

/// Reads the keys "object_store.*".
object_store::S3Options read_object_store_options(Settings& settings);

/// Returns the required key "etcd". Only a loopback endpoint may be unencrypted.
std::vector<std::string> read_etcd_endpoints(Settings& settings);

/// Returns the required "host:port" value of `key`.
HostPort read_address(Settings& settings, const std::string& key);

}  // namespace baton::node
