#pragma once

#include <string>
#include <vector>

#include "runtime/settings.h"

namespace baton::agent {

/// How computes confine themselves; see compute/sandbox.h.
struct Confinement {
  bool is_enabled = true;
  std::vector<std::string> shared_directories;
};

Confinement read_confinement(Settings& settings);

/// On a kernel without Landlock, an agent on loopback runs unconfined computes and any other is refused.
StatusOr<Confinement> adapt_to_kernel(Confinement confinement, const std::string& listen_host);

}  // namespace baton::agent
