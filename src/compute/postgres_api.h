#pragma once

// Include this file after every C++ and Baton header: PostgreSQL defines macros with common names.
// Further PostgreSQL headers follow it, inside `extern "C" {}`.
//
// ereport(ERROR) unwinds with longjmp. No frame that it can unwind may own an object with a destructor.

extern "C" {
// clang-format off
#include "postgres.h"
// clang-format on
#include "access/xlog.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "storage/ipc.h"
#include "storage/latch.h"
#include "storage/lwlock.h"
#include "storage/shmem.h"
#include "utils/guc.h"
#include "utils/wait_event.h"
}

#include <new>

namespace baton::compute {

/// Returns the shared memory object `name`, value-initialized on first use. Call it from a
/// shmem_startup_hook, after RequestAddinShmemSpace(sizeof(State)) in a shmem_request_hook.
template <class State>
State* attach_shared_state(const char* name) {
  static_assert(alignof(State) <= PG_CACHE_LINE_SIZE);
  bool is_found = false;
  void* memory = ShmemInitStruct(name, sizeof(State), &is_found);
  return is_found ? static_cast<State*>(memory) : new (memory) State();
}

}  // namespace baton::compute
