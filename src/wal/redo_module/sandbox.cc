#include "wal/redo_module/sandbox.h"

#include <sys/resource.h>

#include <cstdio>

#include "common/confinement.h"

namespace baton::wal {
namespace {

constexpr rlim_t kMaxAddressSpaceBytes = rlim_t{1} << 30;

}  // namespace

void enter_sandbox() {
  const rlimit no_core_dumps{0, 0};
  setrlimit(RLIMIT_CORE, &no_core_dumps);
  const rlimit address_space{kMaxAddressSpaceBytes, kMaxAddressSpaceBytes};
  setrlimit(RLIMIT_AS, &address_space);

  std::vector<sock_filter> program;
  for (const uint32_t number :
       {SYS_read, SYS_write, SYS_brk, SYS_mmap, SYS_mremap, SYS_munmap, SYS_exit_group}) {
    program.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1));
    program.push_back(kAllowCall);
  }
  program.push_back(kRefuseCall);
  if (!install_system_call_filter(program)) {
    std::perror("the redo process runs without a system call filter: prctl");
  }
}

}  // namespace baton::wal
