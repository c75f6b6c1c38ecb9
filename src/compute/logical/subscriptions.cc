#include "compute/logical/subscriptions.h"

#include <atomic>

#include "common/ids.h"
#include "common/units.h"
#include "compute/shared_memory.h"
#include "compute/spec.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_shdescription.h"
#include "catalog/pg_subscription_d.h"
#include "catalog/pg_tablespace_d.h"
#include "replication/logicalworker.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/rel.h"
}

namespace baton::compute {
namespace {

struct SubscriptionState {
  std::atomic<uint32_t> worker_count;
  /// When a worker last exited, or else when the term began.
  std::atomic<TimePoint> exit_time = Clock::now();
};

/// Null unless wal_level is logical.
SubscriptionState* state = nullptr;
object_access_hook_type previous_access_hook = nullptr;

/// Returns the comment of the tablespace pg_global, which is the agent's ProvisioningMarker.
const char* read_provisioning_marker() {
  ScanKeyData keys[2];
  ScanKeyInit(&keys[0], Anum_pg_shdescription_objoid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(GLOBALTABLESPACE_OID));
  ScanKeyInit(&keys[1], Anum_pg_shdescription_classoid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(TableSpaceRelationId));
  Relation comments = table_open(SharedDescriptionRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(comments, SharedDescriptionObjIndexId, true, nullptr, 2, keys);
  const char* marker = "";
  if (HeapTuple comment = systable_getnext(scan)) {
    bool is_null = false;
    const Datum value =
        heap_getattr(comment, Anum_pg_shdescription_description, RelationGetDescr(comments), &is_null);
    if (!is_null) marker = TextDatumGetCString(value);
  }
  systable_endscan(scan);
  table_close(comments, AccessShareLock);
  return marker;
}

bool is_own_marker(std::string_view marker) {
  return marker.starts_with(fmt::format("timeline {} ", TimelineId(get_spec().timeline())));
}

/// Runs at the end of a worker's initialization, before it reads its subscription.
void admit_worker(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_PRE_COMMIT || !IsInitProcessingMode() || !IsLogicalWorker()) return;
  if (!is_own_marker(read_provisioning_marker())) {
    ereport(FATAL, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
            errmsg("subscriptions do not run before the tenant is provisioned"));
  }
  ++state->worker_count;
  on_shmem_exit(
      [](int, Datum) {
        state->exit_time = Clock::now();
        --state->worker_count;
      },
      0);
}

void lock_subscription_catalog(ObjectAccessType access, Oid class_id, Oid object_id, int sub_id,
                               void* argument) {
  if (previous_access_hook != nullptr) previous_access_hook(access, class_id, object_id, sub_id, argument);
  if (access == OAT_POST_CREATE && class_id == SubscriptionRelationId)
    LockRelationOid(SubscriptionRelationId, RowExclusiveLock);
}

}  // namespace

void init_subscription_locks() {
  previous_access_hook = std::exchange(object_access_hook, lock_subscription_catalog);
}

void init_subscriptions() {
  register_shared_state("baton subscriptions", &state);
  RegisterXactCallback(admit_worker, nullptr);
}

bool has_active_subscription() {
  if (state == nullptr) return false;
  const Duration restart_timeout = std::chrono::milliseconds(wal_retrieve_retry_interval) + 2s;
  return state->worker_count > 0 || Clock::now() < state->exit_time.load() + restart_timeout;
}

}  // namespace baton::compute
