#include "etcd/launcher.h"

#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "catalog/etcd_client.h"
#include "common/process.h"
#include "etcd/membership.h"
#include "node/node_options.h"
#include "rpc/credential.h"
#include "rpc/server.h"

namespace baton::etcd_member {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAuthorityFile = "tls/authority.crt";
constexpr const char* kCertificateFile = "tls/member.crt";
constexpr const char* kKeyFile = "tls/member.key";
/// etcd allocates its log in segments of 64 MB, one ahead of the current one.
constexpr uint64_t kMinAvailableBytes = 128 * kMiB;
/// An earlier failure on a disk with free space is one that a restart does not repair, such as a used port.
constexpr Duration kMinRunDuration = 5s;
constexpr timespec kRestartDelay = {.tv_sec = 1};

std::string read_advertised_host(Settings& settings) {
  return settings.get_string("advertise_host", node::read_address(settings, "listen").host);
}

std::string read_peer_url(Settings& settings) {
  return "https://" + to_string(HostPort{read_advertised_host(settings),
                                         node::read_address(settings, "peer_listen").port});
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

bool is_disk_full(const fs::path& directory) {
  std::error_code error;
  return fs::space(fs::exists(directory, error) ? directory : fs::absolute(directory).parent_path(), error)
             .available < kMinAvailableBytes;
}

sigset_t make_signal_set(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  return signals;
}

bool sleep_unless_stopped() {
  const sigset_t stop_signals = make_signal_set({SIGTERM, SIGINT});
  return sigtimedwait(&stop_signals, nullptr, &kRestartDelay) <= 0;
}

/// With a log, etcd ignores how it is told to start.
bool has_log(Settings& settings) {
  std::error_code error;
  return fs::exists(fs::path(settings.get_required_string("data_dir")) / "member/wal", error);
}

/// etcd listens only on IP addresses.
StatusOr<std::string> resolve_listen_url(Settings& settings, const std::string& key) {
  HostPort address = node::read_address(settings, key);
  if (!is_ip_address(address.host) && !is_loopback_host(address.host)) {
    asio::io_context context;
    ASSIGN_OR_RETURN(const auto listener, rpc::open_listener(context.get_executor(), to_string(address)));
    address.host = listener.local_endpoint().address().to_string();
  }
  return "https://" + to_string(address);
}

/// etcd exits unless it finds itself in `members`.
void check_own_entry(Settings& settings, const std::vector<std::string>& members) {
  const std::string prefix = settings.get_required_string("id") + "=";
  const std::string suffix = fmt::format(":{}", node::read_address(settings, "peer_listen").port);
  const auto is_own_entry = [&](const std::string& member) {
    return member.starts_with(prefix) && absl::EndsWith(absl::StripSuffix(member, "/"), suffix);
  };
  if (members.empty() || has_log(settings) || std::ranges::any_of(members, is_own_entry)) return;
  settings.reject("members",
                  fmt::format("{} lacks this member, {}{}; spell its host and port as in the etcd URLs",
                              fmt::join(members, ","), prefix, read_peer_url(settings)));
}

StatusOr<std::optional<std::string>> prepare_start(Settings& settings) {
  if (has_log(settings)) return kEtcdJoinArgument;
  EmptyEtcdMember self = {read_peer_url(settings), settings.get_required_string("peer_listen"),
                          settings.get_required_string("listen"), settings.get_list("members")};
  for (std::string& url : self.configured_urls) url.erase(0, url.find('=') + 1);
  ASSIGN_OR_RETURN(const auto secret, rpc::ClusterSecret::load(settings.get_required_string("secret_file")));
  ASSIGN_OR_RETURN(self.identity, secret.get_etcd_identity({read_advertised_host(settings)}));
  self.first_start_secret = secret.derive_secret(catalog::kFirstStartPurpose);
  return prepare_etcd_start(self, sleep_unless_stopped);
}

/// Runs etcd until it exits. Returns OK if this process was asked to stop, and Aborted if a signal killed
/// etcd. Requires that SIGTERM, SIGINT and SIGCHLD are blocked.
Status run_member(Settings& settings, std::vector<std::string> arguments) {
  RETURN_IF_ERROR(write_identity(settings));
  ASSIGN_OR_RETURN(const std::string client_url, resolve_listen_url(settings, "listen"));
  ASSIGN_OR_RETURN(const std::string peer_url, resolve_listen_url(settings, "peer_listen"));
  arguments.insert(arguments.end(), {"--listen-client-urls=" + client_url, "--listen-peer-urls=" + peer_url});
  ASSIGN_OR_RETURN(const std::optional<std::string> start_argument, prepare_start(settings));
  if (!start_argument) return OkStatus();
  arguments.push_back(*start_argument);
  ASSIGN_OR_RETURN(const Process process, spawn_process({.arguments = arguments,
                                                         .output_descriptor = STDOUT_FILENO,
                                                         .error_descriptor = STDERR_FILENO,
                                                         .parent_death_signal = SIGKILL}));
  const sigset_t signals = make_signal_set({SIGTERM, SIGINT, SIGCHLD});
  bool is_stopping = false;
  int wait_status = 0;
  while (waitpid(process.pid, &wait_status, WNOHANG) == 0) {
    if (const int signal_number = sigwaitinfo(&signals, nullptr);
        signal_number == SIGTERM || signal_number == SIGINT) {
      is_stopping = true;
      kill(process.pid, SIGTERM);
      kill(process.pid, SIGCONT);
    }
  }
  if (is_stopping || wait_status == 0) return OkStatus();
  if (WIFSIGNALED(wait_status))
    return make_error(StatusCode::kAborted, "etcd was killed by signal {}", WTERMSIG(wait_status));
  return make_error(StatusCode::kUnavailable, "etcd exited with status {}", WEXITSTATUS(wait_status));
}

/// etcd exits when a write fails. This starts it again once its disk has space.
Status supervise_member(Settings& settings, const std::vector<std::string>& arguments) {
  const fs::path directory = settings.get_required_string("data_dir");
  const sigset_t blocked_signals = make_signal_set({SIGTERM, SIGINT, SIGCHLD});
  pthread_sigmask(SIG_BLOCK, &blocked_signals, nullptr);
  while (true) {
    const TimePoint start_time = Clock::now();
    Status status = run_member(settings, arguments);
    const bool is_repairable = is_disk_full(directory) || Clock::now() >= start_time + kMinRunDuration;
    if (status.ok() || absl::IsAborted(status) || !is_repairable) return status;
    spdlog::error("{}; restarting it once {} has {} MiB available", status, directory.string(),
                  kMinAvailableBytes / kMiB);
    do {
      if (!sleep_unless_stopped()) return OkStatus();
    } while (is_disk_full(directory));
  }
}

}  // namespace

StatusOr<std::vector<std::string>> make_etcd_arguments(Settings& settings) {
  const std::string id = settings.get_required_string("id");
  const HostPort client_address = node::read_address(settings, "listen");
  const std::string advertised_host = read_advertised_host(settings);
  const std::string data_directory = settings.get_required_string("data_dir");
  const std::string peer_url = read_peer_url(settings);
  std::vector<std::string> members = settings.get_list("members");
  for (const std::string& member : members) {
    if (member.find("=https://") == std::string::npos)
      settings.reject("members", fmt::format("{:?} is not ID=https://HOST:PORT", member));
  }
  check_own_entry(settings, members);
  const uint64_t quota_bytes = settings.get_size("quota", 2 * kGiB);
  settings.get_required_string("secret_file");
  RETURN_IF_ERROR(settings.validate());
  if (members.empty()) members.push_back(id + "=" + peer_url);

  std::vector<std::string> arguments = {
      "etcd", "--name=" + id, "--data-dir=" + data_directory,
      "--advertise-client-urls=https://" + to_string(HostPort{advertised_host, client_address.port}),
      "--initial-advertise-peer-urls=" + peer_url,
      fmt::format("--initial-cluster={}", fmt::join(members, ",")), "--auto-compaction-mode=revision",
      "--auto-compaction-retention=10000", fmt::format("--quota-backend-bytes={}", quota_bytes),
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
  // A relocatable build carries its own etcd; otherwise env searches PATH.
  if (const auto bundled = get_install_directory() / "bin/etcd"; fs::exists(bundled)) arguments[0] = bundled;
  // etcd would use a proxy for its peers, and for the connection from its JSON gateway to itself.
  arguments.insert(arguments.begin(),
                   {"/usr/bin/env", "-u", "http_proxy", "-u", "HTTP_PROXY", "-u", "https_proxy", "-u",
                    "HTTPS_PROXY", "-u", "all_proxy", "-u", "ALL_PROXY"});
  return supervise_member(settings, arguments);
}

}  // namespace baton::etcd_member
