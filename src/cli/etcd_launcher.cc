#include "cli/etcd_launcher.h"

#include "common/process.h"
#include "node/node_options.h"

namespace baton::cli {

StatusOr<std::vector<std::string>> make_etcd_arguments(Settings& settings) {
  const std::string id = settings.get_required_string("id");
  const HostPort client_address = node::read_address(settings, "listen");
  const HostPort peer_address = node::read_address(settings, "peer_listen");
  const std::string advertised_host = settings.get_string("advertise_host", client_address.host);
  const std::string data_directory = settings.get_required_string("data_dir");
  const std::string peer_url = "http://" + to_string(HostPort{advertised_host, peer_address.port});
  std::vector<std::string> members = settings.get_list("members");
  RETURN_IF_ERROR(settings.validate());
  if (members.empty()) members.push_back(id + "=" + peer_url);

  std::vector<std::string> arguments = {
      "etcd",
      "--name=" + id,
      "--data-dir=" + data_directory,
      "--listen-client-urls=http://" + to_string(client_address),
      "--advertise-client-urls=http://" + to_string(HostPort{advertised_host, client_address.port}),
      "--listen-peer-urls=http://" + to_string(peer_address),
      "--initial-advertise-peer-urls=" + peer_url,
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      "--auto-compaction-mode=revision",
      "--auto-compaction-retention=10000",
      "--logger=zap",
      "--log-level=warn"};
  // A single member waits one election timeout at every start, and has no peer to wait for.
  if (members.size() == 1)
    arguments.insert(arguments.end(), {"--heartbeat-interval=20", "--election-timeout=100"});
  return arguments;
}

Status run_etcd(Settings& settings) {
  ASSIGN_OR_RETURN(auto arguments, make_etcd_arguments(settings));
  // A relocatable build carries its own etcd.
  if (const auto bundled = get_install_directory() / "bin/etcd"; std::filesystem::exists(bundled))
    arguments[0] = bundled;
  return replace_process(arguments);
}

}  // namespace baton::cli
