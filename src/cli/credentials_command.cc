#include <sys/stat.h>

#include "cli/commands.h"
#include "common/certificates.h"
#include "node/node_options.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::vector<std::string> etcd_endpoints;
  std::vector<std::string> proxy_hosts;
};

Status write_credentials(const fs::path& directory, const Options& options) {
  const std::string endpoints = fmt::to_string(fmt::join(options.etcd_endpoints, ","));
  ASSIGN_OR_RETURN(Settings settings, Settings::load({}, {"--etcd=" + endpoints}));
  node::read_etcd_endpoints(settings);
  RETURN_IF_ERROR(settings.validate());
  ASSIGN_OR_RETURN(const TlsIdentity identity, generate_tls_identity(options.proxy_hosts));
  const std::map<fs::path, std::string> files = {
      {directory / "secret", rpc::ClusterSecret::generate_text() + "\n"},
      {directory / LocalLayout::kCertificateFile, identity.certificate},
      {directory / LocalLayout::kKeyFile, identity.private_key},
      {directory / ClusterClient::kClusterFile,
       format_settings({{"etcd", endpoints}, {"secret_file", "secret"}})}};
  for (const auto& [path, content] : files) {
    if (std::error_code ignored; fs::exists(path, ignored)) {
      return make_error(StatusCode::kAlreadyExists,
                        "{} exists; only `baton rotate` replaces a cluster's credentials", path.string());
    }
  }
  // The operator adds site.toml, which has the object storage keys.
  umask(S_IRWXG | S_IRWXO);
  RETURN_IF_ERROR(make_directories(directory));
  for (const auto& [path, content] : files) {
    RETURN_IF_ERROR(write_file_atomically(path, content));
    fmt::print("{}\n", path.string());
  }
  return OkStatus();
}

}  // namespace

void add_credentials_command(CLI::App& app, CommandLine& command_line) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = command_line.add_command(
      app, "credentials", "Write the credentials and cluster.toml of a new deployment to --dir",
      [options, &command_line] { return write_credentials(command_line.directory, *options); });
  command->add_option("--etcd", options->etcd_endpoints, "The https:// URLs of the etcd members")
      ->delimiter(',')
      ->required();
  command->add_option("--proxy-host", options->proxy_hosts, "The names or addresses at which clients connect")
      ->delimiter(',')
      ->required();
}

}  // namespace baton::cli
