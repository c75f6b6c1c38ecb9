#include "compute/memory_limit_error.h"

#include <utility>

#include "common/memory_limit_signal.h"

#include "compute/postgres_api.h"

namespace baton::compute {
namespace {

volatile sig_atomic_t has_exceeded_limit = false;
emit_log_hook_type next_emit_log_hook = nullptr;

void record_exceeded_limit(int /*signal_number*/) { has_exceeded_limit = true; }

void add_termination_cause(ErrorData* error) {
  if (has_exceeded_limit && error->elevel == FATAL && error->sqlerrcode == ERRCODE_ADMIN_SHUTDOWN) {
    error->message = pstrdup("terminating connection because the tenant exceeds its memory limit");
    error->hint =
        pstrdup("Reduce work_mem or the number of concurrent queries, or raise the tenant's memory.");
  }
  if (next_emit_log_hook != nullptr) next_emit_log_hook(error);
}

}  // namespace

void init_memory_limit_error() {
  // The postmaster's children inherit the handler.
  pqsignal(get_memory_limit_signal(), record_exceeded_limit);
  next_emit_log_hook = std::exchange(emit_log_hook, add_termination_cause);
}

}  // namespace baton::compute
