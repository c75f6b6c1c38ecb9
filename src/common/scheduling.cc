#include "common/scheduling.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace baton {
namespace {

/// Linux's sched_attr, whose header conflicts with <sched.h>.
struct SchedulingAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime_ns;
  uint64_t deadline_ns;
  uint64_t period_ns;
};

}  // namespace

void request_time_slice(Duration slice) {
  SchedulingAttributes attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.runtime_ns = slice / 1ns;
  // A failure leaves the default slice.
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace baton
