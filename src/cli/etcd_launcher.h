#pragma once

#include <string>
#include <vector>

#include "runtime/settings.h"

namespace baton::cli {

/// Translates the settings of `baton serve etcd` into etcd's command line.
StatusOr<std::vector<std::string>> make_etcd_arguments(Settings& settings);

/// Replaces this process with etcd. Returns only on failure.
Status run_etcd(Settings& settings);

}  // namespace baton::cli
