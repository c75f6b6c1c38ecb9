#include "agent/process/memory_limit.h"

#include <csignal>
#include <fstream>
#include <map>

#include "agent/process/process_reaper.h"
#include "common/memory_limit_signal.h"
#include "common/units.h"

namespace baton::agent {

uint64_t read_proc_size_bytes(const std::string& path, const std::string& key, uint64_t default_bytes) {
  std::ifstream file(path);
  std::string word;
  while (file >> word && word != key) {
  }
  uint64_t size_kib = 0;
  return file >> size_kib ? size_kib * kKiB : default_bytes;
}

uint64_t read_total_private_memory_bytes() {
  return read_proc_size_bytes("/proc/meminfo", "AnonPages:", UINT64_MAX);
}

size_t enforce_memory_limit(pid_t postmaster_pid, std::span<const pid_t> system_pids, uint64_t limit_bytes) {
  std::map<pid_t, uint64_t> resident_bytes_by_pid;
  uint64_t total_resident_bytes = 0;
  for (const pid_t pid : list_child_processes(postmaster_pid)) {
    if (std::ranges::count(system_pids, pid) > 0) continue;
    resident_bytes_by_pid[pid] = read_proc_size_bytes(fmt::format("/proc/{}/status", pid), "RssAnon:", 0);
    total_resident_bytes += resident_bytes_by_pid[pid];
  }
  if (total_resident_bytes <= limit_bytes) return 0;
  // RssAnon counts the postmaster's copy-on-write pages in every child. Pss_Anon walks the page tables.
  std::multimap<uint64_t, pid_t> pids_by_size;
  for (const auto& [pid, resident_bytes] : resident_bytes_by_pid) {
    pids_by_size.emplace(
        read_proc_size_bytes(fmt::format("/proc/{}/smaps_rollup", pid), "Pss_Anon:", resident_bytes), pid);
  }
  uint64_t total_bytes = 0;
  size_t terminated_count = 0;
  for (const auto& [size_bytes, pid] : pids_by_size) {
    total_bytes += size_bytes;
    if (total_bytes > limit_bytes && kill(pid, get_memory_limit_signal()) == 0 && kill(pid, SIGTERM) == 0)
      ++terminated_count;
  }
  return terminated_count;
}

}  // namespace baton::agent
