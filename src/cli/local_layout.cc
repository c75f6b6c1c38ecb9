#include "cli/local_layout.h"

#include <toml++/toml.h>

#include <array>
#include <sstream>

#include "common/address.h"

namespace baton::cli {
namespace {

// Offsets from the base port. Proxies take pairs of client ports from offset 0.
constexpr int kEtcdOffset = 16;
constexpr int kEtcdPeerOffset = 17;
constexpr int kS3Offset = 110;
constexpr int kFirstComputeOffset = 220;
/// From a node's RPC port to its HTTP port.
constexpr int kHttpPortDistance = 100;

struct RolePorts {
  const char* role;
  int first_offset;
};
constexpr std::array<RolePorts, 7> kRolePorts = {{{"etcd", kEtcdOffset},
                                                  {"blob", 109},
                                                  {"keeper", 18},
                                                  {"pageserver", 50},
                                                  {"agent", 82},
                                                  {"proxy", 98},
                                                  {"controller", 106}}};

constexpr int kZoneCount = 3;

}  // namespace

const std::map<std::string, int> LocalLayout::kMaxNodeCounts = {
    {"keeper", 32}, {"pageserver", 32}, {"agent", 16}, {"proxy", 8}, {"controller", 3}};

LocalLayout LocalLayout::read(Settings& settings) {
  LocalLayout layout;
  layout.host = settings.get_string("local.host", layout.host);
  layout.base_port =
      static_cast<int>(settings.get_integer("local.base_port", layout.base_port, 1, 65536 - kPortCount));
  for (auto& [role, count] : layout.node_counts) {
    count = static_cast<int>(
        settings.get_integer(fmt::format("local.{}_count", role), count, 1, kMaxNodeCounts.at(role)));
  }
  return layout;
}

std::string LocalLayout::get_address(int port_offset) const {
  return to_string(HostPort{host, static_cast<uint16_t>(base_port + port_offset)});
}

std::vector<LocalNode> LocalLayout::list_nodes() const {
  std::vector<LocalNode> nodes;
  for (const auto& [role, first_offset] : kRolePorts) {
    const int count = node_counts.contains(role) ? node_counts.at(role) : 1;
    for (int index = 0; index < count; ++index) {
      LocalNode& node = nodes.emplace_back(fmt::format("{}-{}", role, index + 1), role, index,
                                           get_address(first_offset + index));
      node.listeners["listen"] = node.address;
      if (node.role != "etcd")
        node.listeners["http_listen"] = get_address(first_offset + index + kHttpPortDistance);
      if (node.role == "etcd") node.listeners["peer_listen"] = get_address(kEtcdPeerOffset);
      if (node.role == "blob") node.listeners["s3_listen"] = get_address(kS3Offset);
      if (node.role == "proxy") {
        node.listeners["primary_listen"] = get_address(2 * index);
        node.listeners["replica_listen"] = get_address(2 * index + 1);
      }
    }
  }
  return nodes;
}

std::string LocalLayout::format_catalog_peers() const {
  std::vector<std::string> addresses;
  for (const LocalNode& node : list_nodes()) {
    if (node.role != "etcd" && node.index < 2) addresses.push_back(node.address);
  }
  return fmt::to_string(fmt::join(addresses, ","));
}

std::string LocalLayout::format_cluster_file() const {
  std::map<std::string, std::string> settings = {{"etcd", "https://" + get_address(kEtcdOffset)},
                                                 {"secret_file", "secret"},
                                                 {"catalog_peers", format_catalog_peers()},
                                                 {"local.host", host},
                                                 {"local.base_port", std::to_string(base_port)}};
  for (const auto& [role, count] : node_counts)
    settings[fmt::format("local.{}_count", role)] = std::to_string(count);
  return format_settings(settings);
}

std::map<std::string, std::string> LocalLayout::make_node_settings(const LocalNode& node,
                                                                   const std::string& blob_key) const {
  std::map<std::string, std::string> settings = node.listeners;
  settings.insert({{"id", node.id}, {"data_dir", "data/" + node.id}, {"secret_file", "secret"}});
  if (node.role == "etcd") return settings;
  settings.insert({{"zone", fmt::format("zone-{}", node.index % kZoneCount + 1)},
                   {"etcd", "https://" + get_address(kEtcdOffset)},
                   {"catalog_peers", format_catalog_peers()},
                   {"http_requires_token", "false"}});
  if (node.role == "controller" && node_counts.at("keeper") < kZoneCount)
    settings["min_keepers"] = std::to_string(node_counts.at("keeper"));
  const auto add_bucket = [&](const std::string& prefix) {
    settings.insert(
        {{prefix + "bucket", "baton"}, {prefix + "access_key", "baton"}, {prefix + "secret_key", blob_key}});
  };
  if (node.role == "blob") add_bucket("");
  if (node.role == "keeper" || node.role == "pageserver" || node.role == "controller") {
    add_bucket("object_store.");
    settings["object_store.endpoint"] = "https://" + get_address(kS3Offset);
  }
  if (node.role == "proxy") {
    settings.insert({{"tls_certificate_file", kCertificateFile}, {"tls_key_file", kKeyFile}});
  }
  if (node.role == "agent") {
    const int port_count = (kPortCount - kFirstComputeOffset) / node_counts.at("agent");
    const int first_port = base_port + kFirstComputeOffset + node.index * port_count;
    settings["compute_ports"] = fmt::format("{}-{}", first_port, first_port + port_count - 1);
  }
  return settings;
}

std::string make_http_url(const std::string& address) {
  return (is_loopback_host(parse_address(address).value_or(HostPort()).host) ? "http://" : "https://") +
         address;
}

std::string format_settings(const std::map<std::string, std::string>& settings) {
  std::ostringstream text;
  for (const auto& [key, value] : settings) text << key << " = " << toml::value<std::string>(value) << "\n";
  return text.str();
}

}  // namespace baton::cli
