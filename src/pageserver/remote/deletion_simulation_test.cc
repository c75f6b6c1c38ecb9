#include <gtest/gtest.h>

#include "pageserver/remote/branch.h"
#include "pageserver/testing/simulated_owner.h"

namespace baton::pageserver {
namespace {

constexpr int64_t kFaultEndTimeUs = 20'000;
constexpr size_t kMaxTenantCount = 8;
constexpr uint32_t kMaxShardCount = 4;
constexpr uint64_t kSeedCount = 150;

/// Acts as the controller of one family: it moves, branches, splits and deletes tenants concurrently.
class DeletionSimulation {
 public:
  /// Without `repeats_sweeps`, a tenant's first sweep must remove all of its garbage except late uploads.
  DeletionSimulation(uint64_t seed, PlantedBug bug, bool repeats_sweeps = false)
      : family_(seed, bug), repeats_sweeps_(repeats_sweeps) {}

  /// Returns DataLoss if needed data was deleted, and ResourceExhausted if garbage remains.
  Status run_phases() {
    RETURN_IF_ERROR(run_phase([this] {
      SimulatedTenant& tenant = add_tenant();
      retry_operation([&] { return create_root_shard({tenant.timeline, {}}); });
      run_tenant(tenant, 1, 0);
    }));
    store_.failure_percent = 0;
    RETURN_IF_ERROR(run_phase([this] { collect_garbage(); }));
    RETURN_IF_ERROR(family_.check_no_garbage());
    RETURN_IF_ERROR(run_phase([this] {
      for (SimulatedTenant& tenant : family_.tenants) {
        if (tenant.shard_count != 0) scheduler_.spawn_fiber([this, &tenant] { delete_tenant(tenant); });
      }
    }));
    RETURN_IF_ERROR(family_.check_no_garbage());
    // A late manifest of one timeline can hold back the late layers of another until the next sweep.
    for (int round = 0; round < 2; ++round) {
      RETURN_IF_ERROR(run_phase([this] {
        for (const SimulatedTenant& tenant : family_.tenants)
          scheduler_.spawn_fiber([this, &tenant] { sweep_tombstone(tenant.timeline); });
      }));
    }
    family_.late_keys.clear();
    return family_.check_no_garbage();
  }

 private:
  Status run_phase(std::function<void()> function) {
    scheduler_.spawn_fiber(std::move(function));
    scheduler_.run_fibers();
    return family_.violation;
  }

  void retry_operation(const std::function<Status()>& operation) {
    for (int attempt = 0; family_.violation.ok(); ++attempt) {
      const Status status = operation();
      if (status.ok()) return;
      if (attempt == 1000) family_.violation.Update(add_context(status, "an operation makes no progress"));
      if (scheduler_.get_time_us() > kFaultEndTimeUs) store_.failure_percent = 0;
      scheduler_.suspend_fiber(200);
    }
  }

  SimulatedTenant& add_tenant() {
    const TimelineId timeline(SimulatedFamily::kFamily.value + family_.tenants.size());
    return family_.tenants.emplace_back(SimulatedTenant{.timeline = timeline});
  }

  Status create_root_shard(const ShardKey& key) {
    proto::Manifest manifest;
    manifest.set_state(proto::Manifest::ACTIVE);
    manifest.set_family(key.timeline.value);
    manifest.add_runs()->set_is_base(true);
    RETURN_IF_ERROR(register_family_member(store_.bucket, key.timeline, key));
    return write_manifest(store_.bucket, to_string(key), manifest, std::nullopt).status();
  }

  void run_tenant(SimulatedTenant& tenant, uint32_t shard_count, uint64_t start_lsn) {
    tenant.shard_count = shard_count;
    tenant.wal_end_lsn = tenant.replica_lsn = start_lsn;
    replace_owners(tenant);
    while (scheduler_.get_time_us() < kFaultEndTimeUs && family_.violation.ok()) {
      scheduler_.suspend_fiber(3000);
      if (scheduler_.draw_boolean(35)) {
        replace_owners(tenant);
      } else if (scheduler_.draw_boolean(65)) {
        const uint64_t lsn =
            tenant.wal_end_lsn - scheduler_.draw_integer(std::min<uint64_t>(tenant.wal_end_lsn + 1, 20));
        scheduler_.spawn_fiber([this, &tenant, lsn] { run_branch(tenant, Lsn(lsn)); });
      } else if (scheduler_.draw_boolean(50) && tenant.shard_count < kMaxShardCount) {
        split_tenant(tenant);
      } else if (family_.tenants.size() > 1) {
        return delete_tenant(tenant);
      }
    }
  }

  /// The previous owners keep running until they learn of the new epoch.
  void replace_owners(SimulatedTenant& tenant) {
    ++tenant.owner_epoch;
    for (ShardId shard{0, tenant.shard_count}; shard.index < shard.count; ++shard.index) {
      scheduler_.spawn_fiber(
          [owner = SimulatedOwner(family_, tenant, shard)]() mutable { owner.run_steps(kFaultEndTimeUs); });
    }
  }

  /// A creation that fails is retried or abandoned.
  void run_branch(const SimulatedTenant& source, Lsn lsn) {
    const uint32_t shard_count = source.shard_count;
    if (shard_count == 0 || family_.tenants.size() == kMaxTenantCount) return;
    SimulatedTenant& tenant = add_tenant();
    for (ShardId shard{0, shard_count}; shard.index < shard_count; ++shard.index) {
      while (!create_branch({tenant.timeline, shard}, {source.timeline, shard}, lsn).ok()) {
        if (scheduler_.draw_boolean(25)) return delete_tenant(tenant);
      }
    }
    run_tenant(tenant, shard_count, lsn.value);
  }

  /// Sends the requests of create_branch_shards, without replaying WAL.
  Status create_branch(const ShardKey& key, const ShardKey& source, Lsn lsn) {
    const auto earlier_parent = read_active_manifest(store_.bucket, source);
    // With this bug, the replay of WAL also precedes the join.
    if (family_.bug == PlantedBug::kCopyBeforeJoin) scheduler_.suspend_fiber(1000);
    ASSIGN_OR_RETURN(Inheritance inheritance, start_inheritance(store_, key, source));
    if (family_.bug == PlantedBug::kCopyBeforeJoin) inheritance.parent = earlier_parent->manifest;
    proto::Manifest& manifest = inheritance.child.manifest;
    if (manifest.state() == proto::Manifest::ACTIVE) return OkStatus();
    if (lsn.value < inheritance.parent.cutoff_lsn()) return absl::OutOfRangeError("lsn is below cutoff_lsn");
    ASSIGN_OR_RETURN(*manifest.mutable_runs(), HistoryReader(store_, inheritance.parent).read_runs(lsn));
    if (const Lsn uploaded_lsn = get_uploaded_lsn(manifest); uploaded_lsn < lsn) {
      proto::RunInfo& run = *manifest.add_runs();
      run.set_start_lsn(uploaded_lsn.value);
      run.set_end_lsn(lsn.value);
      RETURN_IF_ERROR(family_.upload_layer(key, 0, run));
    }
    manifest.set_cutoff_lsn(lsn.value);
    manifest.set_reclaimed_lsn(lsn.value);
    return activate_manifest(store_, key, inheritance.child).status();
  }

  void split_tenant(SimulatedTenant& tenant) {
    const uint32_t parent_count = tenant.shard_count;
    for (ShardId shard{0, 2 * parent_count}; shard.index < shard.count; ++shard.index)
      retry_operation([&] { return create_split_shard(store_, {tenant.timeline, shard}); });
    tenant.shard_count *= 2;
    replace_owners(tenant);
    retry_operation([&] {
      return delete_shards(store_, accept_members, tenant.timeline, parent_count,
                           family_.draw_creation_cutoff_time_us());
    });
  }

  void delete_tenant(SimulatedTenant& tenant) {
    tenant.is_deleted = true;
    tenant.shard_count = 0;
    ++tenant.owner_epoch;
    // Later sweeps run beside the branches that have inherited the tenant's layers.
    do {
      sweep_tombstone(tenant.timeline);
      scheduler_.suspend_fiber(3000);
    } while (repeats_sweeps_ && scheduler_.draw_boolean(50));
  }

  void sweep_tombstone(TimelineId timeline) {
    TimelineId& recorded_family = tombstone_families_[timeline];
    retry_operation([&]() -> Status {
      ASSIGN_OR_RETURN(const TimelineId unrecorded_family,
                       sweep_timeline(store_, accept_members, timeline, recorded_family,
                                      family_.draw_creation_cutoff_time_us()));
      if (unrecorded_family == TimelineId()) return OkStatus();
      // Otherwise the controller fails before it stores the family.
      if (scheduler_.draw_boolean(80)) recorded_family = unrecorded_family;
      return absl::UnavailableError("the tombstone had no family");
    });
  }

  /// Lets all history expire. The second generation finds the orphans at the positions of expired history.
  void collect_garbage() {
    const int64_t expiry_time_us = scheduler_.get_time_us() + family_.retention_us;
    while (scheduler_.get_time_us() < expiry_time_us) scheduler_.suspend_fiber(1000);
    for (int generation_count = 0; generation_count < 2; ++generation_count) {
      for (SimulatedTenant& tenant : family_.tenants) {
        tenant.replica_lsn = UINT64_MAX;
        for (ShardId shard{0, tenant.shard_count}; shard.index < shard.count; ++shard.index)
          retry_operation([&] { return SimulatedOwner(family_, tenant, shard).collect_garbage(); });
      }
    }
  }

  SimulatedFamily family_;
  const bool repeats_sweeps_;
  std::map<TimelineId, TimelineId> tombstone_families_;
  Scheduler& scheduler_ = family_.scheduler;
  SimulatedStore& store_ = family_.store;
};

/// --gtest_random_seed=N selects the Nth range of kSeedCount seeds.
TEST(DeletionSimulationTest, KeepsNeededObjectsAndRemovesGarbage) {
  const uint64_t first_seed = GTEST_FLAG_GET(random_seed) * kSeedCount;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    for (const bool repeats_sweeps : {false, true}) {
      EXPECT_EQ(DeletionSimulation(seed, PlantedBug::kNone, repeats_sweeps).run_phases(), OkStatus())
          << "seed=" << seed << " repeats_sweeps=" << repeats_sweeps;
    }
  }
}

void expect_detection(PlantedBug bug, StatusCode expected_code) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    if (DeletionSimulation(seed, bug).run_phases().code() == expected_code) return;
  }
  ADD_FAILURE() << "no seed detects bug=" << static_cast<int>(bug);
}

TEST(DeletionSimulationTest, DetectsPlantedDataLoss) {
  for (const PlantedBug bug :
       {PlantedBug::kUnconditionalManifestWrite, PlantedBug::kCompactionOfEndedGeneration,
        PlantedBug::kCopyBeforeJoin, PlantedBug::kDeletionWithoutReferenceCheck,
        PlantedBug::kExpiryIgnoresReplica, PlantedBug::kKeptLayerOfExpiredHistoryDeleted}) {
    expect_detection(bug, StatusCode::kDataLoss);
  }
}

TEST(DeletionSimulationTest, DetectsPlantedLeaks) {
  for (const PlantedBug bug : {PlantedBug::kFailedDeletionRecorded, PlantedBug::kOrphansIgnored,
                               PlantedBug::kOmittedBaseNotUnlinked})
    expect_detection(bug, StatusCode::kResourceExhausted);
}

}  // namespace
}  // namespace baton::pageserver
