#pragma once

#include <string>
#include <vector>

#include "runtime/settings.h"

namespace baton::etcd_member {

/// Translates the settings of `baton serve etcd` into etcd's command line, without the listen URLs.
StatusOr<std::vector<std::string>> make_etcd_arguments(Settings& settings);

/// Runs etcd as a child process until SIGTERM or SIGINT, and restarts it after it has exited on a full disk.
/// Returns an error if it is killed or cannot start.
Status run_etcd(Settings& settings);

}  // namespace baton::etcd_member
