#include "agent/process/confinement.h"

#include <spdlog/spdlog.h>

#include "common/address.h"
#include "common/confinement.h"

namespace baton::agent {

Confinement read_confinement(Settings& settings) {
  Confinement confinement = {.is_enabled = settings.get_boolean("confine_computes", true),
                             .shared_directories = settings.get_list("compute_shared_directories")};
  for (const std::string& directory : confinement.shared_directories) {
    if (!directory.starts_with('/'))
      settings.reject("compute_shared_directories", fmt::format("{:?} is not an absolute path", directory));
  }
  return confinement;
}

StatusOr<Confinement> adapt_to_kernel(Confinement confinement, const std::string& listen_host) {
  if (confinement.is_enabled && get_landlock_version() < kMinimumLandlockVersion) {
    if (!is_loopback_host(listen_host)) {
      return absl::FailedPreconditionError(
          "cannot confine computes without Landlock (Linux 5.19 or later): enable it, or set "
          "confine_computes=false if every tenant's superuser is trusted");
    }
    confinement.is_enabled = false;
  }
  if (!confinement.is_enabled)
    spdlog::warn("computes are not confined: a tenant's superuser can reach other tenants");
  return confinement;
}

}  // namespace baton::agent
