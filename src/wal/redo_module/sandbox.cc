#include "wal/redo_module/sandbox.h"

#include <err.h>
#include <sys/resource.h>

#include "common/system_call_filter.h"

namespace baton::wal {
namespace {

constexpr rlim_t kMaxAddressSpaceBytes = rlim_t{1} << 30;

}  // namespace

void enter_sandbox() {
  const rlimit no_core_dumps{0, 0};
  setrlimit(RLIMIT_CORE, &no_core_dumps);
  const rlimit address_space{kMaxAddressSpaceBytes, kMaxAddressSpaceBytes};
  setrlimit(RLIMIT_AS, &address_space);

  SystemCallFilter filter(SystemCallFilter::kRefuse);
  filter.add_rules(SystemCallFilter::kAllow, "read write brk mmap mremap munmap exit_group");
  errno = filter.install_rules();
  if (errno != 0) err(1, "the redo process cannot install its system call filter");
}

}  // namespace baton::wal
