#include "compute/storage/storage_quota.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <sstream>
#include <unordered_set>
#include <utility>

#include "common/file.h"
#include "common/units.h"
#include "compute/log/irreversible_changes.h"
#include "compute/logical/stored_state.h"
#include "compute/shared_memory.h"
#include "compute/spec.h"
#include "compute/storage/remote_calls.h"
#include "compute/storage/write_purpose.h"
#include "wal/replication_files.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "access/xact.h"
#include "catalog/storage.h"
#include "libpq/auth.h"
#include "storage/spin.h"
}

namespace baton::compute {
namespace {

constexpr auto kMaxMeasurementAge = std::chrono::seconds(1);
constexpr int64_t kBlocksPerMiB = kMiB / BLCKSZ;

/// The blocks that each WritePurpose has added beyond the quota.
using ExcessBlockCounts = std::array<int64_t, static_cast<size_t>(WritePurpose::kCount)>;

struct Measurement {
  int64_t block_count = 0;
  /// The shared counters before the request.
  int64_t added_block_count = 0;
  uint64_t reduction_count = 0;
  /// The time of the reply.
  TimePoint time;
};

struct QuotaState {
  /// Only the postmaster writes it: a backend reloads its configuration only between statements.
  std::atomic<int64_t> quota_block_count;
  std::atomic<int64_t> added_block_count;
  std::atomic<uint64_t> reduction_count;
  /// The sum of Rebuild::block_count over all processes.
  std::atomic<int64_t> rebuilt_block_count;
  /// Protects the following members.
  slock_t lock;
  /// Its block_count is 0 before the first one.
  Measurement measurement;
  /// The first measurement loads them.
  ExcessBlockCounts excess_block_counts;
};

/// The relations that this transaction's maintenance statements have created, to replace others at its
/// commit.
struct Rebuild {
  std::unordered_set<uint32_t> relations;
  int64_t block_count = 0;
  bool has_exceeded_quota = false;
};

QuotaState* state = nullptr;
/// Never destroyed, because exit callbacks abort the transaction.
Rebuild* rebuild = nullptr;
int configured_quota_mb = 0;

void publish_quota(int quota_mb, void* /*extra*/) {
  if (state != nullptr && !IsUnderPostmaster) state->quota_block_count = quota_mb * kBlocksPerMiB;
}

/// Returns 0 if this process has no limit.
int64_t get_quota_block_count() {
  const int64_t block_count = state->quota_block_count;
  const bool is_exempt =
      block_count == 0 || get_spec().is_replica() || IsPrivilegedSession || has_irreversible_change();
  return is_exempt ? 0 : block_count;
}

int64_t get_reserve_block_count(int64_t quota_block_count) { return quota_block_count / 4; }

Measurement get_measurement() {
  SpinLockAcquire(&state->lock);
  const Measurement measurement = state->measurement;
  SpinLockRelease(&state->lock);
  return measurement;
}

int64_t estimate_block_count(const Measurement& measurement) {
  return measurement.block_count + state->added_block_count - measurement.added_block_count;
}

ExcessBlockCounts read_inherited_excess() {
  std::istringstream content(read_file(wal::kQuotaReservesFile).value_or(""));
  ExcessBlockCounts block_counts = {};
  for (int64_t& block_count : block_counts) content >> block_count;
  return block_counts;
}

void save_excess(const ExcessBlockCounts& block_counts) {
  save_quota_reserves_file(absl::StrJoin(block_counts, " "));
}

Measurement measure_storage(int64_t quota_block_count) {
  Measurement result{.added_block_count = state->added_block_count,
                     .reduction_count = state->reduction_count};
  result.block_count = static_cast<int64_t>(fetch_storage_usage(InvalidOid, InvalidOid).block_count);
  result.time = Clock::now();
  const int64_t total_excess = std::max<int64_t>(estimate_block_count(result) - quota_block_count, 0);
  const ExcessBlockCounts inherited_counts =
      get_measurement().block_count == 0 ? read_inherited_excess() : ExcessBlockCounts();
  SpinLockAcquire(&state->lock);
  const ExcessBlockCounts old_counts =
      state->measurement.block_count == 0 ? inherited_counts : state->excess_block_counts;
  ExcessBlockCounts new_counts = old_counts;
  for (int64_t& excess : new_counts) excess = std::min(excess, total_excess);
  state->measurement = result;
  state->excess_block_counts = new_counts;
  SpinLockRelease(&state->lock);
  if (new_counts != old_counts) save_excess(new_counts);
  return result;
}

/// Returns whether `accepts` returns true for the estimated block count, or else for a current measurement.
template <class Predicate>
bool is_size_accepted(int64_t quota_block_count, Predicate accepts) {
  const Measurement measurement = get_measurement();
  if (measurement.block_count != 0) {
    if (accepts(estimate_block_count(measurement))) return true;
    if (measurement.reduction_count == state->reduction_count &&
        Clock::now() - measurement.time < kMaxMeasurementAge)
      return false;
  }
  return accepts(estimate_block_count(measure_storage(quota_block_count)));
}

/// Charges the part of `added_block_count` by which `new_block_count` exceeds the quota to the reserve of
/// `purpose`. Returns false, and charges nothing, if `is_limited` and that reserve does not suffice.
bool charge_reserve(WritePurpose purpose, int64_t quota_block_count, int64_t new_block_count,
                    int64_t added_block_count, bool is_limited = true) {
  const int64_t charge = std::min(added_block_count, new_block_count - quota_block_count);
  if (charge <= 0) return true;
  SpinLockAcquire(&state->lock);
  int64_t& excess = state->excess_block_counts[static_cast<size_t>(purpose)];
  const bool is_charged = !is_limited || excess + charge <= get_reserve_block_count(quota_block_count);
  if (is_charged) excess += charge;
  const ExcessBlockCounts new_counts = state->excess_block_counts;
  SpinLockRelease(&state->lock);
  if (is_charged) save_excess(new_counts);
  return is_charged;
}

[[noreturn]] void raise_quota_error(int64_t quota_block_count, WritePurpose purpose) {
  const bool has_reserve = purpose != WritePurpose::kRows && purpose != WritePurpose::kDefinition;
  ereport(ERROR, errcode(ERRCODE_DISK_FULL),
          errmsg("cannot extend a relation: the tenant's storage quota of " INT64_FORMAT " MB is exhausted",
                 quota_block_count / kBlocksPerMiB),
          errdetail("Its relations have " INT64_FORMAT " MB.",
                    estimate_block_count(get_measurement()) / kBlocksPerMiB),
          has_reserve ? errhint("This statement has also exceeded its reserve of " INT64_FORMAT
                                " MB. Free space first, or raise the quota.",
                                get_reserve_block_count(quota_block_count) / kBlocksPerMiB)
                      : errhint("Reads, DELETE, TRUNCATE, DROP and VACUUM still work."));
  pg_unreachable();
}

/// Only the pages of an index have a special space. The caller may hold this page's content lock, and the
/// field is constant, so it is read without that lock.
bool is_index(const ForkId& fork) {
  const Buffer buffer =
      ReadBufferWithoutRelcache(get_locator(fork), MAIN_FORKNUM, 0, RBM_NORMAL, nullptr, /*permanent=*/true);
  Page page = BufferGetPage(buffer);
  const bool has_special_space = !PageIsNew(page) && PageGetSpecialSize(page) > 0;
  ReleaseBuffer(buffer);
  return has_special_space;
}

/// A copy may be as large as all that it can replace, plus a reserve. Its commit is checked too.
void check_rebuild_extension(int64_t quota_block_count, int64_t added_block_count) {
  const bool is_accepted = is_size_accepted(quota_block_count, [&](int64_t block_count) {
    if (block_count + added_block_count <= quota_block_count) return true;
    rebuild->has_exceeded_quota = true;
    const int64_t rebuilt_block_count = state->rebuilt_block_count;
    return rebuilt_block_count + added_block_count <=
           block_count - rebuilt_block_count + get_reserve_block_count(quota_block_count);
  });
  if (!is_accepted) raise_quota_error(quota_block_count, WritePurpose::kMaintenance);
  rebuild->block_count += added_block_count;
  state->rebuilt_block_count += added_block_count;
}

/// Returns the size of the logged main forks that the commit of this transaction drops.
int64_t count_dropped_blocks() {
  RelFileLocator* locators = nullptr;
  const int relation_count = smgrGetPendingDeletes(/*forCommit=*/true, &locators);
  int64_t block_count = 0;
  for (int index = 0; index < relation_count; ++index) {
    SMgrRelation relation = smgropen(locators[index], INVALID_PROC_NUMBER);
    if (!smgrexists(relation, INIT_FORKNUM) && smgrexists(relation, MAIN_FORKNUM))
      block_count += smgrnblocks(relation, MAIN_FORKNUM);
  }
  return block_count;
}

/// Limits the growth that outlasts the transaction. A prepared one keeps the old relations too.
void check_rebuild_result(bool is_commit) {
  const int64_t quota_block_count = rebuild->has_exceeded_quota ? get_quota_block_count() : 0;
  if (quota_block_count == 0) return;
  const int64_t dropped_block_count = is_commit ? count_dropped_blocks() : 0;
  const bool is_accepted = is_size_accepted(quota_block_count, [&](int64_t block_count) {
    return charge_reserve(WritePurpose::kMaintenance, quota_block_count, block_count - dropped_block_count,
                          rebuild->block_count - dropped_block_count);
  });
  if (!is_accepted) raise_quota_error(quota_block_count, WritePurpose::kMaintenance);
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (rebuild->relations.empty()) return;
  if (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE)
    return check_rebuild_result(event == XACT_EVENT_PRE_COMMIT);
  state->rebuilt_block_count -= rebuild->block_count;
  *rebuild = Rebuild();
}

}  // namespace

void init_storage_quota() {
  DefineCustomIntVariable("baton.storage_quota", "Limit on the size of all logged relations.", "0 is none.",
                          &configured_quota_mb, 0, 0, INT_MAX, PGC_SIGHUP, GUC_UNIT_MB, nullptr,
                          publish_quota, nullptr);
  register_shared_memory(
      "baton storage quota", [] { return sizeof(QuotaState); },
      [](std::span<char> memory) {
        state = new (memory.data()) QuotaState();
        publish_quota(configured_quota_mb, nullptr);
      });
  rebuild = new Rebuild();
  RegisterXactCallback(handle_transaction_event, nullptr);
  init_write_purposes();
}

void check_storage_quota(const ForkId& fork, uint32_t first_block, uint32_t added_block_count) {
  const int64_t quota_block_count = get_quota_block_count();
  if (quota_block_count == 0) return;
  const WritePurpose purpose = get_write_purpose();
  if (purpose == WritePurpose::kMaintenance && rebuild->relations.contains(fork.relation))
    return check_rebuild_extension(quota_block_count, added_block_count);
  const bool is_accepted = is_size_accepted(quota_block_count, [&](int64_t block_count) {
    const int64_t new_block_count = block_count + added_block_count;
    if (new_block_count <= quota_block_count) return true;
    const auto extends_index = [&] { return first_block > 0 && is_index(fork); };
    // A concurrent build commits before it drops the old index, and VACUUM copies GIN's pending lists.
    const bool copies_index = purpose == WritePurpose::kConcurrentReindex ||
                              (purpose == WritePurpose::kMaintenance && extends_index());
    if (copies_index && new_block_count <= 2 * quota_block_count) return true;
    // Rows that fit into vacuumed pages can still need new index pages.
    if (purpose == WritePurpose::kRows && !extends_index()) return false;
    return purpose != WritePurpose::kDefinition &&
           charge_reserve(purpose, quota_block_count, new_block_count, added_block_count,
                          /*is_limited=*/purpose != WritePurpose::kJobHistory);
  });
  if (!is_accepted) raise_quota_error(quota_block_count, purpose);
}

bool has_job_history_reserve() {
  const int64_t quota_block_count = get_quota_block_count();
  return quota_block_count == 0 || is_size_accepted(quota_block_count, [&](int64_t block_count) {
           SpinLockAcquire(&state->lock);
           const int64_t excess = state->excess_block_counts[static_cast<size_t>(WritePurpose::kJobHistory)];
           SpinLockRelease(&state->lock);
           return block_count < quota_block_count || excess < get_reserve_block_count(quota_block_count);
         });
}

void record_storage_creation(const ForkId& fork) {
  if (get_write_purpose() == WritePurpose::kMaintenance && fork.fork == MAIN_FORKNUM)
    rebuild->relations.insert(fork.relation);
}

void record_storage_growth(uint32_t added_block_count) { state->added_block_count += added_block_count; }

void record_storage_reduction() { ++state->reduction_count; }

}  // namespace baton::compute
