#include <absl/strings/str_replace.h>

#include "cli/commands.h"
#include "cli/roles.h"
#include "common/address.h"
#include "node/node_options.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

using Values = std::map<std::string, std::string>;

struct Machine {
  std::vector<std::string> roles;
  std::string host;
  std::string listen_host = "0.0.0.0";
  std::string zone = "default";
  std::string data_directory = "/var/lib/baton";
  uint16_t base_port = 6432;
};

struct Listener {
  std::string_view role;
  const char* key;
  int port_offset;
};
constexpr std::array<Listener, 11> kListeners = {{{"proxy", "primary_listen", 0},
                                                  {"proxy", "replica_listen", 1},
                                                  {"etcd", "listen", 2},
                                                  {"etcd", "peer_listen", 3},
                                                  {"blob", "s3_listen", 4},
                                                  {"keeper", "listen", 10},
                                                  {"pageserver", "listen", 11},
                                                  {"agent", "listen", 12},
                                                  {"proxy", "listen", 13},
                                                  {"controller", "listen", 14},
                                                  {"blob", "listen", 15}}};
/// From a node's RPC port to its HTTP port.
constexpr int kHttpPortDistance = 10;
constexpr int kFirstComputeOffset = 100;
constexpr std::array<std::string_view, 3> kObjectStoreRoles = {"keeper", "pageserver", "controller"};

/// Returns the keys of the site that apply to `role`: those of its table, then the shared ones.
Values select_site_values(const Values& site, const std::string& role) {
  const std::vector<std::string> roles = list_roles();
  Values values;
  for (const auto& [key, value] : site) {
    const size_t dot_index = key.find('.');
    const std::string table = dot_index == std::string::npos ? "" : key.substr(0, dot_index);
    if (table == role) values[key.substr(dot_index + 1)] = value;
    const bool is_used = table == "object_store" ? std::ranges::count(kObjectStoreRoles, role) > 0
                                                 : role != "etcd" || key == "secret_file";
    if (is_used && std::ranges::count(roles, table) == 0) values.emplace(key, value);
  }
  return values;
}

std::string make_node_id(const std::string& role, const std::string& host) {
  return role + "-" + absl::StrReplaceAll(host, {{".", "-"}, {":", "-"}});
}

/// Each member's peer port follows its client port.
StatusOr<std::string> format_etcd_members(const std::vector<std::string>& endpoints) {
  std::vector<std::string> members;
  for (const std::string& endpoint : endpoints) {
    ASSIGN_OR_RETURN(HostPort address, parse_address(endpoint.substr(endpoint.rfind('/') + 1)));
    ++address.port;
    members.push_back(fmt::format("{}=https://{}", make_node_id("etcd", address.host), to_string(address)));
  }
  return fmt::to_string(fmt::join(members, ","));
}

/// Returns the keys of site.toml and cluster.toml, and the defaults that follow from them.
StatusOr<Values> read_site_values(const fs::path& directory) {
  ASSIGN_OR_RETURN(const Settings site, Settings::load(directory / ClusterClient::kSiteFile, {}));
  ASSIGN_OR_RETURN(Settings cluster, Settings::load(directory / ClusterClient::kClusterFile, {}));
  ASSIGN_OR_RETURN(const std::string members, format_etcd_members(node::read_etcd_endpoints(cluster)));
  Values values = site.get_values();
  values.merge(cluster.get_values());
  values["secret_file"] = directory / values["secret_file"];
  values.insert({{"etcd.members", members},
                 {"proxy.tls_certificate_file", directory / LocalLayout::kCertificateFile},
                 {"proxy.tls_key_file", directory / LocalLayout::kKeyFile}});
  return values;
}

Values make_node_values(const Machine& machine, const Values& site, const std::string& role) {
  Values values = select_site_values(site, role);
  values.insert({{"id", make_node_id(role, machine.host)},
                 {"advertise_host", machine.host},
                 {"data_dir", fs::absolute(machine.data_directory) / role}});
  if (role != "etcd") values.emplace("zone", machine.zone);
  for (const Listener& listener : kListeners) {
    const auto port = static_cast<uint16_t>(machine.base_port + listener.port_offset);
    if (listener.role != role) continue;
    values.emplace(listener.key, to_string(HostPort{machine.listen_host, port}));
    if (role == "etcd" || std::string_view(listener.key) != "listen") continue;
    const auto http_port = static_cast<uint16_t>(port + kHttpPortDistance);
    values.emplace("http_listen", to_string(HostPort{machine.listen_host, http_port}));
  }
  if (const auto entry = site.find("object_store.allow_unencrypted"); role == "blob" && entry != site.end())
    values.emplace("allow_unencrypted", entry->second);
  if (role == "agent") {
    values.emplace("compute_ports", fmt::format("{}-{}", machine.base_port + kFirstComputeOffset,
                                                machine.base_port + LocalLayout::kPortCount - 1));
  }
  return values;
}

Status check_node_values(const std::string& role, const Values& values) {
  std::vector<std::string> flags;
  for (const auto& [key, value] : values) {
    // As a flag, such a key would become another one.
    if (key.find_first_of("-=") != std::string::npos)
      return make_error(StatusCode::kInvalidArgument, "{}: unknown setting {:?}; keys have underscores",
                        ClusterClient::kSiteFile, key);
    flags.push_back(fmt::format("--{}={}", key, value));
  }
  ASSIGN_OR_RETURN(Settings settings, Settings::load({}, flags));
  return add_context(check_role_settings(role, std::move(settings)), role);
}

/// Writes nothing unless the settings of every role are valid.
Status configure_machine(const fs::path& directory, const Machine& machine) {
  ASSIGN_OR_RETURN(const Values site, read_site_values(directory));
  Values files;
  for (const std::string& role : machine.roles) {
    const Values values = make_node_values(machine, site, role);
    RETURN_IF_ERROR(check_node_values(role, values));
    files[role + ".toml"] = format_settings(values);
  }
  for (const auto& [name, content] : files) RETURN_IF_ERROR(write_file_atomically(directory / name, content));
  return OkStatus();
}

}  // namespace

void add_configure_command(CLI::App& app, CommandLine& command_line) {
  const auto machine = std::make_shared<Machine>();
  CLI::App* command = command_line.add_command(
      app, "configure",
      "Write ROLE.toml for each node of this machine, from site.toml and the credentials in --dir",
      [&command_line, machine] { return configure_machine(fs::absolute(command_line.directory), *machine); });
  command->option_defaults()->always_capture_default();
  command->add_option("ROLE", machine->roles)->required()->check(CLI::IsMember(list_roles()));
  command->add_option("--host", machine->host, "The name at which other machines reach this one")->required();
  command->add_option("--listen-host", machine->listen_host, "The address to bind");
  command->add_option("--zone", machine->zone, "The machine's failure domain");
  command->add_option("--data-dir", machine->data_directory, "Gets one subdirectory per role");
  command->add_option("--base-port", machine->base_port, "The first of 1,000 ports")
      ->check(CLI::Range(1, 65536 - LocalLayout::kPortCount));
}

}  // namespace baton::cli
