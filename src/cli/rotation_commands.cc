#include "cli/commands.h"
#include "common/certificates.h"
#include "protocol/disaster_recovery.pb.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;
using RotationStage = rpc::ClusterSecret::RotationStage;

constexpr Duration kProbeTimeout = 3s;
constexpr const char* kNextCertificateFile = "proxy.next.crt";
constexpr const char* kNextKeyFile = "proxy.next.key";

/// Appends a line for each etcd member that would refuse, or be refused by, a node with `next_secret`.
Status check_etcd_members(const ClusterClient& cluster, const rpc::ClusterSecret& next_secret,
                          std::vector<std::string>& problems) {
  ASSIGN_OR_RETURN(const TlsIdentity identity, next_secret.get_etcd_identity());
  for (const std::string& endpoint : cluster.get_etcd_endpoints()) {
    if (!catalog::EtcdClient({endpoint}, kProbeTimeout, {.identity = identity}).get("probe").ok())
      problems.push_back(fmt::format("etcd at {} is down or runs with another secret file", endpoint));
  }
  return OkStatus();
}

/// Appends a line for each node that does not run with the secret file of the cluster's directory.
Status check_nodes(ClusterClient& cluster, std::vector<std::string>& problems) {
  ASSIGN_OR_RETURN(const auto* catalog, cluster.get_catalog());
  for (const proto::NodeRecord& record : catalog->nodes()) {
    const auto status = cluster.run(cluster.get_client().call<proto::NodeStatus>(
        record.node().address(), proto::GetNodeStatusRequest(), kProbeTimeout));
    if (!status.ok()) {
      problems.push_back(fmt::format("{} does not answer: {}", record.node().id(), status.status()));
    } else if (status->secret_fingerprint() != cluster.get_secret().get_fingerprint()) {
      problems.push_back(fmt::format("{} runs with another secret file", record.node().id()));
    }
  }
  return OkStatus();
}

std::string_view describe_step(RotationStage resulting_stage) {
  if (resulting_stage == RotationStage::kNextAccepted) return "Step 1 of 3: a new secret is accepted";
  if (resulting_stage == RotationStage::kPreviousAccepted) return "Step 2 of 3: the new secret is in use";
  return "Step 3 of 3: the previous secret is no longer accepted";
}

/// Nodes two stages apart would refuse each other, so every node must have reached the current one.
Status rotate_secret(ClusterClient& cluster) {
  const rpc::ClusterSecret next_secret = cluster.get_secret().advance_rotation();
  const std::string path = cluster.get_secret_file();
  std::vector<std::string> problems;
  RETURN_IF_ERROR(check_etcd_members(cluster, next_secret, problems));
  RETURN_IF_ERROR(check_nodes(cluster, problems));
  if (!problems.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} is unchanged, because every node must run with it first:\n  {}", path,
                      fmt::join(problems, "\n  "));
  }
  if (next_secret.get_rotation_stage() == RotationStage::kNone) {
    const auto reply =
        cluster.call_role<proto::Empty>("controller", proto::BackUpCatalogRequest(), kControllerTimeout);
    RETURN_IF_ERROR(add_context(reply.status(), "cannot encrypt the catalog's backup with the new secret"));
  }
  RETURN_IF_ERROR(write_file_atomically(path, next_secret.format_file()));
  fmt::print("{}.\nCopy {} to every machine and restart the nodes one at a time{}.\n",
             describe_step(next_secret.get_rotation_stage()), path,
             next_secret.get_rotation_stage() == RotationStage::kNone ? "" : ", then repeat this command");
  return OkStatus();
}

Status write_next_certificate(const fs::path& directory, const std::vector<std::string>& hosts) {
  // Clients may already trust it.
  if (std::error_code ignored; fs::exists(directory / kNextCertificateFile, ignored)) {
    return make_error(StatusCode::kAlreadyExists, "{} exists: use it with --activate, or delete it",
                      (directory / kNextCertificateFile).string());
  }
  ASSIGN_OR_RETURN(const TlsIdentity identity, generate_tls_identity(hosts));
  RETURN_IF_ERROR(write_file_atomically(directory / kNextKeyFile, identity.private_key));
  RETURN_IF_ERROR(write_file_atomically(directory / kNextCertificateFile, identity.certificate));
  fmt::print("Append {} to every client's sslrootcert, then run `baton rotate certificate --activate`.\n",
             (directory / kNextCertificateFile).string());
  return OkStatus();
}

/// Copies instead of renaming, so that it can be repeated after an interruption.
Status activate_next_certificate(const fs::path& directory) {
  ASSIGN_OR_RETURN(const std::string certificate, read_file(directory / kNextCertificateFile));
  ASSIGN_OR_RETURN(const std::string key, read_file(directory / kNextKeyFile));
  RETURN_IF_ERROR(write_file_atomically(directory / LocalLayout::kKeyFile, key));
  RETURN_IF_ERROR(write_file_atomically(directory / LocalLayout::kCertificateFile, certificate));
  RETURN_IF_ERROR(remove_tree(directory / kNextCertificateFile));
  RETURN_IF_ERROR(remove_tree(directory / kNextKeyFile));
  fmt::print("Copy {} and {} to every proxy's machine and restart the proxies one at a time.\n",
             (directory / LocalLayout::kCertificateFile).string(),
             (directory / LocalLayout::kKeyFile).string());
  return OkStatus();
}

}  // namespace

void add_rotation_commands(CLI::App& app, CommandLine& command_line) {
  CLI::App& rotate = add_group(app, "rotate", "Replace a credential without downtime");
  command_line.add_cluster_command(
      rotate, "secret", "Take the next of three steps that replace the cluster secret", rotate_secret);

  const auto hosts = std::make_shared<std::vector<std::string>>();
  CLI::App* certificate = command_line.add_cluster_command(
      rotate, "certificate", "Replace the proxies' self-signed certificate", [hosts](ClusterClient& cluster) {
        return hosts->empty() ? activate_next_certificate(cluster.get_directory())
                              : write_next_certificate(cluster.get_directory(), *hosts);
      });
  CLI::App* step = certificate->add_option_group("step")->require_option(1);
  step->add_option("--proxy-host", *hosts, "Write proxy.next.crt for these names or addresses")
      ->delimiter(',');
  step->add_flag("--activate")
      ->description("Make proxy.next.crt the certificate of the proxies")
      ->disable_flag_override();
}

}  // namespace baton::cli
