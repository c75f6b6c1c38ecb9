#include "common/scheduling.h"

#include <linux/sched/types.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace baton {

void request_short_time_slice() {
  constexpr int kShortestSliceNs = 100'000;
  sched_attr attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.sched_runtime = kShortestSliceNs;
  // A failure leaves the default slice.
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace baton
