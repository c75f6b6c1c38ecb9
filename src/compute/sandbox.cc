#include "compute/sandbox.h"

#include <fcntl.h>
#include <linux/landlock.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "common/confinement.h"
#include "common/file.h"
#include "common/local_peers.h"
#include "compute/resolver_configuration.h"
#include "compute/spec.h"
#include "compute/system_calls.h"

#include "compute/postgres_api.h"

extern "C" {
#include "postmaster/postmaster.h"
#include "storage/ipc.h"
}

namespace baton::compute {
namespace {

// The Landlock interface after version 2, which Debian 12's headers lack.
constexpr int kTruncateVersion = 3;
constexpr int kNetworkVersion = 4;
constexpr uint64_t kTruncate = 1 << 14;
constexpr uint64_t kBindTcp = 1;
constexpr uint64_t kScopeAbstractSocketsAndSignals = 3;
constexpr int kPortRuleType = 2;
struct RulesetAttributes {
  uint64_t handled_file_access = 0;
  uint64_t handled_network_access = 0;
  uint64_t scopes = 0;
};
struct PortRule {
  uint64_t allowed_access = 0;
  uint64_t port = 0;
};

constexpr uint64_t kAllVersion2Access = (LANDLOCK_ACCESS_FS_REFER << 1) - 1;
constexpr uint64_t kRead = LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR;
constexpr uint64_t kExecute = kRead | LANDLOCK_ACCESS_FS_EXECUTE;
/// Without symbolic links and special files, which could misdirect or block the agent.
constexpr uint64_t kModify = kRead | kTruncate | LANDLOCK_ACCESS_FS_WRITE_FILE | LANDLOCK_ACCESS_FS_MAKE_REG |
                             LANDLOCK_ACCESS_FS_MAKE_DIR | LANDLOCK_ACCESS_FS_REMOVE_FILE |
                             LANDLOCK_ACCESS_FS_REMOVE_DIR | LANDLOCK_ACCESS_FS_REFER;
constexpr uint64_t kNonDirectoryAccess =
    kTruncate | LANDLOCK_ACCESS_FS_EXECUTE | LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_WRITE_FILE;

constexpr std::array kProgramPaths = {"/bin", "/lib", "/lib64", "/usr/bin", "/usr/lib", "/usr/lib64"};
/// What the C library, OpenSSL and PostgreSQL read.
constexpr std::array kReadablePaths = {
    "/dev/urandom",     "/etc/gai.conf",  "/etc/host.conf",         "/etc/hosts",
    "/etc/ld.so.cache", "/etc/localtime", "/etc/locale.alias",      "/etc/nsswitch.conf",
    "/etc/passwd",      "/etc/ssl/certs", "/etc/ssl/openssl.cnf",   "/etc/resolv.conf",
    "/proc/meminfo",    "/usr/share",     "/sys/devices/system/cpu"};

Status check_call(long result, std::string_view operation) {
  return result < 0 ? make_errno_error(errno, std::string(operation)) : OkStatus();
}

Status restrict_resources(int version) {
  const RulesetAttributes attributes = {
      .handled_file_access = kAllVersion2Access | (version >= kTruncateVersion ? kTruncate : 0),
      .handled_network_access = version >= kNetworkVersion ? kBindTcp : 0,
      .scopes = version >= kCompleteLandlockVersion ? kScopeAbstractSocketsAndSignals : 0};
  const FileDescriptor ruleset(
      static_cast<int>(syscall(SYS_landlock_create_ruleset, &attributes, sizeof(attributes), 0)));
  RETURN_IF_ERROR(check_call(ruleset.get(), "landlock_create_ruleset"));

  std::vector<std::pair<std::string, uint64_t>> grants = {
      {".", kModify}, {"/dev/null", kModify}, {std::filesystem::path(pkglib_path).parent_path(), kExecute}};
  for (const char* path : kProgramPaths) grants.emplace_back(path, kExecute);
  for (const char* path : kReadablePaths) grants.emplace_back(path, kRead);
  for (const std::string& path : get_spec().shared_directories()) grants.emplace_back(path, kModify);
  for (const auto& [path, access] : grants) {
    const FileDescriptor file(open(path.c_str(), O_PATH | O_CLOEXEC));
    struct stat status = {};
    if (!file.is_open() || fstat(file.get(), &status) != 0) continue;
    const uint64_t mask =
        attributes.handled_file_access & (S_ISDIR(status.st_mode) ? ~0ULL : kNonDirectoryAccess);
    const landlock_path_beneath_attr rule = {.allowed_access = access & mask, .parent_fd = file.get()};
    RETURN_IF_ERROR(check_call(
        syscall(SYS_landlock_add_rule, ruleset.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0), path));
  }
  // A listener on the port of a stopped node would keep that node from starting.
  if (version >= kNetworkVersion) {
    const PortRule rule = {kBindTcp, static_cast<uint64_t>(PostPortNumber)};
    RETURN_IF_ERROR(
        check_call(syscall(SYS_landlock_add_rule, ruleset.get(), kPortRuleType, &rule, 0), "port"));
  }
  return check_call(syscall(SYS_landlock_restrict_self, ruleset.get(), 0), "landlock_restrict_self");
}

Status apply_restrictions() {
  RETURN_IF_ERROR(check_call(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "prctl"));
  RETURN_IF_ERROR(mark_tenant_process());
  RETURN_IF_ERROR(restrict_resources(get_landlock_version()));
  return restrict_system_calls();
}

void require_confinement(const Status& status) {
  if (!status.ok()) ereport(FATAL, errmsg("cannot confine the compute: %s", status.ToString().c_str()));
}

shmem_startup_hook_type previous_startup_hook = nullptr;

void finish_confinement() {
  require_confinement(refuse_shared_memory_calls());
  if (previous_startup_hook != nullptr) previous_startup_hook();
}

}  // namespace

void enter_sandbox() {
  if (get_spec().is_unconfined()) return;
  retain_resolver_configuration();
  require_confinement(apply_restrictions());
  previous_startup_hook = std::exchange(shmem_startup_hook, finish_confinement);
}

}  // namespace baton::compute
