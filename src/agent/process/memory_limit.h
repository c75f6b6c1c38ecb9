#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

namespace baton::agent {

/// Returns the value of `key`, such as "MemAvailable:", in a /proc file that lists sizes in kB.
uint64_t read_proc_size_bytes(const std::string& path, const std::string& key, uint64_t default_bytes);

/// Returns whether the machine's processes together have more private memory than `limit_bytes`.
/// Otherwise no compute has, and none needs to be examined.
bool is_memory_limit_reachable(uint64_t limit_bytes);

/// Sends SIGTERM to the largest children of a postmaster until the private memory of the others fits
/// `limit_bytes`. Each such backend rolls back and reports 57P01. Returns how many were signalled.
size_t enforce_memory_limit(pid_t postmaster_pid, uint64_t limit_bytes);

}  // namespace baton::agent
