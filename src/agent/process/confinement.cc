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
  const int version = get_landlock_version();
  if (confinement.is_enabled && version < kCompleteLandlockVersion) {
    if (!is_loopback_host(listen_host)) {
      return make_error(
          StatusCode::kFailedPrecondition,
          "cannot confine computes with Landlock version {}: use Linux 6.12 or later with Landlock "
          "enabled, or set confine_computes=false if every tenant's superuser is trusted",
          version);
    }
    confinement.is_enabled = version >= kMinimumLandlockVersion;
  }
  if (!confinement.is_enabled || version < kCompleteLandlockVersion)
    spdlog::warn("computes are not confined completely: a tenant's superuser can reach other tenants");
  return confinement;
}

}  // namespace baton::agent
