#pragma once

#include <cstdint>

#include "protocol/compute.pb.h"
#include "rpc/credential.h"

namespace baton::compute {

/// Reads baton.spec from the data directory; raises FATAL on failure. Called once, in the postmaster.
void load_spec();

/// Raises an error unless this server is a compute. For SQL functions, which any server can load.
void require_compute();

/// Returns this process's copy of the spec, which is refreshed after the process has handled SIGHUP. The
/// reference is stable, but a later call to a function of this file may replace `shards` and `keepers`.
/// Raises no error and makes no system call unless a SIGHUP was handled.
const proto::ComputeSpec& get_spec();

/// Rereads the file if it was replaced, and returns whether it was. For retry loops, which do not handle
/// SIGHUP. Costs one stat call. Raises no error: an unreadable file is logged and the old spec stays.
bool reload_spec();

/// Returns a number that increases whenever this process's copy of the spec is replaced.
uint64_t get_spec_version();

/// Returns what this compute presents to keepers and page servers.
rpc::Credential get_credential();

}  // namespace baton::compute
