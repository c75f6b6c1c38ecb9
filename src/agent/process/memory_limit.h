#pragma once

#include <sys/types.h>

#include <cstdint>
#include <span>
#include <string>

namespace baton::agent {

/// Returns the value of `key`, such as "MemAvailable:", in a /proc file that lists sizes in kB.
uint64_t read_proc_size_bytes(const std::string& path, const std::string& key, uint64_t default_bytes);

/// Returns the private memory of all processes. A compute with a higher limit need not be examined.
uint64_t read_total_private_memory_bytes();

/// Sends SIGTERM to the largest children of a postmaster until the private memory of the others fits
/// `limit_bytes`. Each such backend rolls back and reports 57P01. Returns how many were signalled.
/// `system_pids` are neither counted nor signalled, because the exit of one would end the compute.
size_t enforce_memory_limit(pid_t postmaster_pid, std::span<const pid_t> system_pids, uint64_t limit_bytes);

}  // namespace baton::agent
