#include "compute/session/backend_size.h"

#include "common/units.h"

#include "compute/postgres_api.h"

extern "C" {
#include "storage/procarray.h"
#include "utils/memutils.h"
}

namespace baton::compute::session {
namespace {

constexpr Duration kCheckInterval = 50ms;
/// A new backend would soon be as large.
constexpr uint64_t kMinOversizedBytes = 8 * kMiB;

int max_idle_memory_mb = 0;

}  // namespace

void init_backend_size() {
  DefineCustomIntVariable("baton.max_idle_memory",
                          "Memory that all pooled backends may keep between transactions.", "0 is no limit.",
                          &max_idle_memory_mb, 0, 0, INT_MAX, PGC_SIGHUP, GUC_UNIT_MB | GUC_NO_SHOW_ALL,
                          nullptr, nullptr, nullptr);
}

bool is_backend_oversized() {
  // The first call returns false, so every backend makes progress.
  static TimePoint next_check_time = Clock::now() + kCheckInterval;
  const TimePoint now = Clock::now();
  if (now < next_check_time || max_idle_memory_mb == 0) return false;
  next_check_time = now + kCheckInterval;
  const uint64_t size_bytes = MemoryContextMemAllocated(TopMemoryContext, /*recurse=*/true);
  return size_bytes > kMinOversizedBytes &&
         size_bytes * CountDBBackends(InvalidOid) > max_idle_memory_mb * kMiB;
}

}  // namespace baton::compute::session
