#include "agent/health/kernel_counters.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <fstream>
#include <sstream>

namespace baton::agent {
namespace {

constexpr uint64_t kSectorBytes = 512;

template <size_t kCount>
std::array<uint64_t, kCount> read_fields(std::istream&& stream) {
  std::array<uint64_t, kCount> fields{};
  for (uint64_t& field : fields) stream >> field;
  return fields;
}

}  // namespace

SchedulerTimes read_scheduler_times(pid_t thread_id) {
  const auto [run_ns, wait_ns] = read_fields<2>(std::ifstream(fmt::format("/proc/{}/schedstat", thread_id)));
  return {std::chrono::nanoseconds(run_ns), std::chrono::nanoseconds(wait_ns)};
}

TransferCounters read_transfer_counters(const std::filesystem::path& path) {
  TransferCounters counters;
  std::ifstream interfaces("/proc/self/net/dev");
  for (std::string line; std::getline(interfaces, line);) {
    const size_t colon_offset = line.find(':');
    if (colon_offset == std::string::npos || line.substr(0, colon_offset).ends_with(" lo")) continue;
    const auto fields = read_fields<9>(std::istringstream(line.substr(colon_offset + 1)));
    counters.received_bytes += fields[0];
    counters.sent_bytes += fields[8];
  }
  if (struct stat attributes = {}; stat(path.c_str(), &attributes) == 0) {
    const auto fields = read_fields<7>(std::ifstream(
        fmt::format("/sys/dev/block/{}:{}/stat", major(attributes.st_dev), minor(attributes.st_dev))));
    counters.disk_bytes = (fields[2] + fields[6]) * kSectorBytes;
  }
  return counters;
}

}  // namespace baton::agent
