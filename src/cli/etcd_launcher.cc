#include "cli/etcd_launcher.h"

#include <sys/stat.h>

#include "common/process.h"
#include "node/node_options.h"
#include "rpc/credential.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAuthorityFile = "tls/authority.crt";
constexpr const char* kCertificateFile = "tls/member.crt";
constexpr const char* kKeyFile = "tls/member.key";

std::string read_advertised_host(Settings& settings) {
  return settings.get_string("advertise_host", node::read_address(settings, "listen").host);
}

/// etcd reads its identity only from files.
Status write_identity(Settings& settings) {
  const fs::path directory = settings.get_required_string("data_dir");
  ASSIGN_OR_RETURN(const auto secret, rpc::ClusterSecret::load(settings.get_required_string("secret_file")));
  ASSIGN_OR_RETURN(const TlsIdentity identity, secret.get_etcd_identity({read_advertised_host(settings)}));
  RETURN_IF_ERROR(make_directories((directory / kKeyFile).parent_path()));
  RETURN_IF_ERROR(write_file_atomically(directory / kAuthorityFile, identity.authority_certificate,
                                        Durability::kUnsynced));
  RETURN_IF_ERROR(
      write_file_atomically(directory / kCertificateFile, identity.certificate, Durability::kUnsynced));
  return write_file_atomically(directory / kKeyFile, identity.private_key, Durability::kUnsynced);
}

}  // namespace

StatusOr<std::vector<std::string>> make_etcd_arguments(Settings& settings) {
  const std::string id = settings.get_required_string("id");
  const HostPort client_address = node::read_address(settings, "listen");
  const HostPort peer_address = node::read_address(settings, "peer_listen");
  const std::string advertised_host = read_advertised_host(settings);
  const std::string data_directory = settings.get_required_string("data_dir");
  const std::string peer_url = "https://" + to_string(HostPort{advertised_host, peer_address.port});
  std::vector<std::string> members = settings.get_list("members");
  for (const std::string& member : members) {
    if (member.find("=https://") == std::string::npos)
      settings.reject("members", fmt::format("{:?} is not ID=https://HOST:PORT", member));
  }
  settings.get_required_string("secret_file");
  RETURN_IF_ERROR(settings.validate());
  if (members.empty()) members.push_back(id + "=" + peer_url);

  std::vector<std::string> arguments = {
      "etcd", "--name=" + id, "--data-dir=" + data_directory,
      "--listen-client-urls=https://" + to_string(client_address),
      "--advertise-client-urls=https://" + to_string(HostPort{advertised_host, client_address.port}),
      "--listen-peer-urls=https://" + to_string(peer_address), "--initial-advertise-peer-urls=" + peer_url,
      fmt::format("--initial-cluster={}", fmt::join(members, ",")), "--auto-compaction-mode=revision",
      "--auto-compaction-retention=10000",
      // The authority issues certificates only to this cluster, and a peer's source address can be any.
      "--experimental-peer-skip-client-san-verification", "--logger=zap", "--log-level=warn"};
  for (const std::string_view prefix : {"--", "--peer-"}) {
    arguments.insert(arguments.end(),
                     {fmt::format("{}client-cert-auth", prefix),
                      fmt::format("{}trusted-ca-file={}/{}", prefix, data_directory, kAuthorityFile),
                      fmt::format("{}cert-file={}/{}", prefix, data_directory, kCertificateFile),
                      fmt::format("{}key-file={}/{}", prefix, data_directory, kKeyFile)});
  }
  // A single member waits one election timeout at every start, and has no peer to wait for.
  if (members.size() == 1)
    arguments.insert(arguments.end(), {"--heartbeat-interval=20", "--election-timeout=100"});
  return arguments;
}

Status run_etcd(Settings& settings) {
  ASSIGN_OR_RETURN(auto arguments, make_etcd_arguments(settings));
  umask(S_IRWXG | S_IRWXO);
  RETURN_IF_ERROR(write_identity(settings));
  // A relocatable build carries its own etcd.
  if (const auto bundled = get_install_directory() / "bin/etcd"; std::filesystem::exists(bundled))
    arguments[0] = bundled;
  return replace_process(arguments);
}

}  // namespace baton::cli
