#include "compute/log/unlogged_creations.h"

#include <utility>

// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "access/xact.h"
}

namespace baton::compute {
namespace {

pg_atomic_uint64* creation_lsn = nullptr;
bool has_created_relation = false;

void handle_transaction_event(XactEvent event, void*) {
  if (std::exchange(has_created_relation, false) && event != XACT_EVENT_ABORT)
    pg_atomic_monotonic_advance_u64(creation_lsn, GetXLogInsertEndRecPtr());
}

}  // namespace

void init_unlogged_creations() {
  register_zeroed_memory("baton unlogged creations", &creation_lsn);
  RegisterXactCallback(handle_transaction_event, nullptr);
}

void record_unlogged_creation() { has_created_relation = true; }

Lsn get_unlogged_creation_lsn() {
  pg_read_barrier();
  return Lsn(pg_atomic_read_u64(creation_lsn));
}

}  // namespace baton::compute
