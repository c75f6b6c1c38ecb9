#include "compute/storage/storage_quota.h"

#include <atomic>
#include <utility>

#include "common/units.h"
#include "compute/log/irreversible_changes.h"
#include "compute/shared_memory.h"
#include "compute/spec.h"
#include "compute/storage/remote_calls.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "libpq/auth.h"
#include "storage/spin.h"
#include "tcop/utility.h"
#include "utils/fmgrprotos.h"
}

namespace baton::compute {
namespace {

struct Measurement {
  uint64_t block_count = 0;
  /// The shared counters before the request.
  uint64_t added_block_count = 0;
  uint64_t reduction_count = 0;
};

struct QuotaState {
  std::atomic<uint64_t> added_block_count;
  std::atomic<uint64_t> reduction_count;
  slock_t lock;
  /// Its block_count is 0 before the first one.
  Measurement measurement;
};

QuotaState* state = nullptr;
int quota_mb = 0;
bool has_exemption = false;
ProcessUtility_hook_type previous_utility_hook = nullptr;
/// The trigger depth of the innermost utility statement, or -1 unless that frees space.
int freeing_trigger_depth = -1;

int get_trigger_depth() { return DatumGetInt32(DirectFunctionCall1(pg_trigger_depth, 0)); }

/// These statements write new relations or catalog rows in order to free space.
bool can_free_space(CommandTag tag) {
  return tag == CMDTAG_VACUUM || tag == CMDTAG_TRUNCATE_TABLE || tag == CMDTAG_REINDEX ||
         tag == CMDTAG_CLUSTER || std::string_view(GetCommandTagName(tag)).starts_with("DROP ");
}

void track_utility_statement(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                             ProcessUtilityContext context, ParamListInfo parameters,
                             QueryEnvironment* environment, DestReceiver* destination,
                             QueryCompletion* completion) {
  const int outer_depth = freeing_trigger_depth;
  freeing_trigger_depth = can_free_space(CreateCommandTag(statement->utilityStmt)) ? get_trigger_depth() : -1;
  PG_TRY();
  {
    (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
        statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
  }
  PG_FINALLY();
  {
    freeing_trigger_depth = outer_depth;
  }
  PG_END_TRY();
}

bool is_freeing_space() {
  return AmAutoVacuumWorkerProcess() || freeing_trigger_depth == get_trigger_depth();
}

Measurement measure_storage() {
  Measurement result{.added_block_count = state->added_block_count,
                     .reduction_count = state->reduction_count};
  result.block_count = fetch_storage_usage(InvalidOid, InvalidOid).block_count;
  SpinLockAcquire(&state->lock);
  state->measurement = result;
  SpinLockRelease(&state->lock);
  return result;
}

}  // namespace

void init_storage_quota() {
  DefineCustomIntVariable("baton.storage_quota", "Limit on the size of all logged relations.", "0 is none.",
                          &quota_mb, 0, 0, INT_MAX, PGC_SIGHUP, GUC_UNIT_MB, nullptr, nullptr, nullptr);
  register_shared_state("baton storage quota", &state);
  previous_utility_hook = std::exchange(ProcessUtility_hook, track_utility_statement);
  RegisterXactCallback([](XactEvent, void*) { has_exemption = false; }, nullptr);
  RegisterSubXactCallback(
      [](SubXactEvent, SubTransactionId, SubTransactionId, void*) { has_exemption = false; }, nullptr);
}

void check_storage_quota(uint32_t added_block_count) {
  if (quota_mb == 0 || has_exemption || get_spec().is_replica() || IsPrivilegedSession ||
      is_freeing_space() || has_irreversible_change())
    return;
  SpinLockAcquire(&state->lock);
  Measurement measurement = state->measurement;
  SpinLockRelease(&state->lock);
  const auto estimate_size_bytes = [&] {
    return (measurement.block_count + state->added_block_count - measurement.added_block_count) * BLCKSZ;
  };
  const auto is_within_quota = [&] {
    return estimate_size_bytes() + uint64_t{BLCKSZ} * added_block_count <= quota_mb * kMiB;
  };
  if (measurement.block_count == 0 ||
      (!is_within_quota() && measurement.reduction_count != state->reduction_count))
    measurement = measure_storage();
  if (is_within_quota()) return;
  ereport(ERROR, errcode(ERRCODE_DISK_FULL),
          errmsg("cannot extend a relation: the tenant's storage quota of %d MB is exhausted", quota_mb),
          errdetail("Its relations have " UINT64_FORMAT " MB.", estimate_size_bytes() / kMiB),
          errhint("Reads, DELETE, TRUNCATE, DROP and VACUUM still work."));
}

void record_storage_growth(uint32_t added_block_count) { state->added_block_count += added_block_count; }

void record_storage_reduction() { ++state->reduction_count; }

void set_storage_quota_exemption(bool is_exempt) { has_exemption = is_exempt; }

}  // namespace baton::compute
