// Restarts with intact and empty disks, and catch-up.

#include "keeper/testing/recovery_fixture.h"

namespace baton::keeper {
namespace {

TEST_F(RecoveryTest, CleanlyStoppedKeeperIsActiveAtOnceWithOnePeer) {
  ASSERT_TRUE(commit_frames(writer, 5));
  hosts[0].stop_cleanly();
  hosts[1].kill();
  hosts[0].start();
  EXPECT_TRUE(wait_until_active(0, 100ms));
}

TEST_F(RecoveryTest, ReportsActiveOnlyOnceRecoveryIsDurable) {
  ASSERT_TRUE(commit_frames(writer, 5));
  hosts[0].wipe();
  hosts[0].sync_latency = 20ms;
  hosts[0].start();
  bool is_reported_active = false;
  const ConnectionId connection = hosts[0].connect([&](const auto& message) {
    is_reported_active |= dynamic_cast<const proto::LogState&>(message).status() == proto::LogState::ACTIVE;
  });
  proto::WatchLogsRequest request;
  request.add_add(kTimeline.value);
  hosts[0].get_keeper().handle_watch_logs(connection, request);
  ASSERT_TRUE(cluster.run_until([&] { return is_reported_active; }));
  for (size_t index = 0; index < 3; ++index) hosts[index].kill();
  hosts[0].start();
  hosts[1].start();
  EXPECT_TRUE(wait_until_active(0));
}

TEST_F(RecoveryTest, KilledKeeperIsActiveAtOnceWithBothPeers) {
  cluster.has_control_plane_outage = true;
  ASSERT_TRUE(commit_frames(writer, 5));
  hosts[0].start();
  EXPECT_TRUE(wait_until_active(0, 100ms));
}

TEST_F(RecoveryTest, PowerLossWithOneKeeperGoneNeedsConfirmedDisks) {
  ASSERT_TRUE(commit_frames(writer, 50));
  writer.write(20000);
  cluster.run_for(150us);
  writer.stop();
  for (SimulatedHost& host : hosts) host.cut_power();
  hosts[0].start();
  hosts[1].start();
  expect_wait_until_disks_are_confirmed(2);
}

TEST_F(RecoveryTest, WholeClusterRestartsAfterPowerLossWithoutWitness) {
  ASSERT_TRUE(commit_frames(writer, 50));
  writer.stop();
  cluster.has_control_plane_outage = true;
  for (SimulatedHost& host : hosts) host.cut_power();
  for (SimulatedHost& host : hosts) host.start();
  for (size_t index = 0; index < 3; ++index) EXPECT_TRUE(wait_until_active(index, 1s));
  expect_no_lost_commit_without(2);
}

TEST_F(RecoveryTest, KilledKeeperNeedsWitnessOrBothPeers) {
  cluster.has_control_plane_outage = true;
  hosts[1].kill();
  hosts[0].start();
  EXPECT_FALSE(wait_until_active(0, 30s));
  cluster.has_control_plane_outage = false;
  EXPECT_TRUE(wait_until_active(0, 1s));
}

TEST_F(RecoveryTest, EmptyDiskIsActiveOnlyAfterRecovery) {
  roll_back_keeper_behind_commit({});
  hosts[0].wipe();
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, RepeatedRestartsWithoutWitnessMakeNoDiskStale) {
  cluster.has_control_plane_outage = true;
  for (int round = 0; round < 3; ++round) {
    hosts[0].start();
    hosts[1].start();
    ASSERT_TRUE(commit_frames(writer, 5));
    cluster.run_for(1s);
  }
}

TEST_F(RecoveryTest, OldWitnessMarkerDoesNotRevokeRecovery) {
  cluster.run_for(1s);
  cluster.has_control_plane_outage = true;
  hosts[0].wipe();
  hosts[0].start();
  cluster.run_for(1s);
  hosts[0].kill();
  hosts[1].wipe();
  cluster.has_control_plane_outage = false;
  hosts[0].start();
  cluster.run_for(1s);
  hosts[1].start();
  EXPECT_TRUE(wait_until_active(1));
}

TEST_F(RecoveryTest, RestartDoesNotReadLongBacklog) {
  cluster.object_store->has_outage = true;
  ASSERT_TRUE(commit_frames(writer, 1000, 20000));
  cluster.run_for(1s);
  hosts[0].storage.summaries.begin()->second.resize(20);
  hosts[0].storage.read_bytes = 0;
  hosts[0].start();
  EXPECT_LE(hosts[0].storage.read_bytes, 2 * kMiB);
  EXPECT_TRUE(has_committed_wal(0, writer));
  EXPECT_EQ(hosts[0].get_keeper().get_statistics().fetched_bytes, 0);
}

TEST_F(RecoveryTest, WritesNoSubmittedBatchAfterFailedSync) {
  hosts[0].sync_latency = 20ms;
  hosts[0].storage.should_fail_next_sync = true;
  const uint64_t sync_count = hosts[0].storage.sync_count;
  for (int index = 0; index < 30; ++index) writer.write(20000);
  cluster.run_for(200ms);
  EXPECT_FALSE(hosts[0].fatal_error.ok());
  EXPECT_EQ(hosts[0].storage.sync_count, sync_count);
}

TEST_F(RecoveryTest, AcknowledgesNothingAfterFailedSync) {
  hosts[2].kill();
  hosts[0].storage.should_fail_next_sync = true;
  EXPECT_FALSE(commit_frames(writer, 1));
  EXPECT_FALSE(hosts[0].fatal_error.ok());
  hosts[0].kill();
  hosts[0].storage.lose_power(cluster.random);
  hosts[0].start();
  EXPECT_TRUE(commit_frames(writer, 1));
  EXPECT_TRUE(has_committed_wal(0, writer));
}

TEST_F(RecoveryTest, EmptyDiskRecoversUnderLoadWithoutControlPlane) {
  cluster.has_control_plane_outage = true;
  ASSERT_TRUE(commit_frames(writer, 200, 10000));
  hosts[0].wipe();
  hosts[0].start();
  ASSERT_TRUE(commit_frames(writer, 1000, 10000));
  EXPECT_EQ(get_state(0).status(), proto::LogState::ACTIVE);
  hosts[1].kill();
  EXPECT_TRUE(commit_frames(writer, 1, 1000, 200ms));
  EXPECT_TRUE(has_committed_wal(0, writer));
}

TEST_F(RecoveryTest, EmptyDiskAdoptsPromiseOfPeer) {
  writer.stop();
  ASSERT_OK(cluster.call(0, &Keeper::handle_vote, make_vote(5, 11)));
  ASSERT_OK(cluster.call(1, &Keeper::handle_vote, make_vote(5, 11)));
  hosts[0].wipe();
  hosts[0].start();
  ASSERT_TRUE(wait_until_active(0));
  EXPECT_FALSE(cluster.call(0, &Keeper::handle_vote, make_vote(5, 22)).value().is_granted());
}

TEST_F(RecoveryTest, ForgottenVoteCompletesNoQuorum) {
  writer.stop();
  consensus::QuorumView view(make_configuration(1, {0, 1, 2}));
  view.update_state(cluster.call(0, &Keeper::handle_vote, make_vote(5, 11)).value().state());
  hosts[0].wipe();
  hosts[0].start();
  ASSERT_TRUE(wait_until_active(0));
  view.update_state(cluster.call(1, &Keeper::handle_vote, make_vote(5, 11)).value().state());
  EXPECT_FALSE(view.has_quorum([](const proto::LogState& state) { return state.term() == 5; }));
}

TEST_F(RecoveryTest, TwoEmptyDisksStayInactive) {
  ASSERT_TRUE(commit_frames(writer, 5));
  for (const size_t index : {0, 1}) hosts[index].wipe();
  for (const size_t index : {0, 1}) hosts[index].start();
  EXPECT_FALSE(commit_frames(writer, 1, 1000, 30s));
}

TEST_F(RecoveryTest, OlderCopyAndEmptyDiskStayInactiveWhileWitnessIsSlow) {
  ASSERT_TRUE(commit_frames(writer, 5));
  hosts[2].kill();
  roll_back_keeper_behind_commit(1s);
  hosts[0].storage.identity = "copy";
  hosts[1].wipe();
  hosts[0].has_witness_outage = true;
  for (const size_t index : {2, 1, 0}) hosts[index].start();
  cluster.run_for(1s);
  hosts[0].has_witness_outage = false;
  EXPECT_FALSE(wait_until_active(0, 30s));
  EXPECT_FALSE(wait_until_active(1, 1s));
}

TEST_F(RecoveryTest, KeeperThatMissedCreationIsActiveWithoutThirdKeeper) {
  hosts[2].kill();
  create_log(TimelineId(77));
  SimulatedWriter& new_writer = elect_writer(TimelineId(77));
  ASSERT_TRUE(commit_frames(new_writer, 200));
  hosts[1].kill();
  hosts[2].start();
  EXPECT_TRUE(commit_frames(new_writer, 1));
  EXPECT_TRUE(has_committed_wal(2, new_writer));
}

TEST_F(RecoveryTest, FarBehindKeeperRejoinsQuorumBeforeItHasCopiedEverything) {
  cluster.object_store->has_outage = true;
  hosts[2].options.min_background_rate_bytes = hosts[2].options.max_background_rate_bytes = kMiB;
  hosts[2].kill();
  ASSERT_TRUE(commit_frames(writer, 600, 50000));
  hosts[2].start();
  ASSERT_TRUE(commit_frames(writer, 10));
  hosts[1].set_isolated(true);
  hosts[2].sync_latency = 100ms;
  ASSERT_TRUE(commit_frames(writer, 1, 1000, 5s));
  EXPECT_TRUE(hosts[2].get_keeper().is_recovering());
  EXPECT_LT(hosts[2].get_keeper().get_statistics().fetched_bytes, 15 * kMiB);

  hosts[2].sync_latency = 200us;
  hosts[2].start();
  ASSERT_TRUE(cluster.run_until([&] { return !hosts[2].get_keeper().is_recovering(); }, 60s));
  EXPECT_TRUE(has_committed_wal(2, writer));
}

TEST_F(RecoveryTest, LaggingKeeperSkipsUploadedWal) {
  hosts[2].kill();
  ASSERT_TRUE(commit_frames(writer, 200, 50000));
  cluster.run_for(1s);
  hosts[2].start();
  ASSERT_TRUE(wait_until_active(2));
  EXPECT_LT(hosts[2].get_keeper().get_statistics().fetched_bytes, 512 * kKiB);
  EXPECT_TRUE(has_committed_wal(2, writer));
}

TEST_F(RecoveryTest, RebuiltKeeperRejoinsAtOnceAndItsCatchUpYieldsToSlowCommits) {
  cluster.object_store->has_outage = true;
  hosts[2].options.min_background_rate_bytes = kMiB;
  hosts[2].wipe();
  const auto measure_fetched_bytes = [&](Duration duration) {
    const auto get_fetched_bytes = [&] {
      return hosts[2].is_running() ? hosts[2].get_keeper().get_statistics().fetched_bytes : 0;
    };
    const uint64_t start_bytes = get_fetched_bytes();
    for (const TimePoint end_time = cluster.get_time() + duration; cluster.get_time() < end_time;) {
      writer.write(100);
      cluster.run_for(5ms);
    }
    return get_fetched_bytes() - start_bytes;
  };
  ASSERT_TRUE(commit_frames(writer, 600, 50000));
  measure_fetched_bytes(2s);
  hosts[2].start();
  hosts[0].sync_latency = hosts[1].sync_latency = 3ms;
  measure_fetched_bytes(1s);
  EXPECT_EQ(get_state(2).status(), proto::LogState::ACTIVE);
  EXPECT_NEAR(measure_fetched_bytes(4s), 4 * kMiB, kMiB);
  hosts[0].sync_latency = hosts[1].sync_latency = 200us;
  measure_fetched_bytes(4s);
  EXPECT_FALSE(hosts[2].get_keeper().is_recovering());
}

TEST_F(RecoveryTest, LearnerAtMinimumRateOutpacesFasterWriter) {
  cluster.object_store->has_outage = true;
  hosts[3].options.min_background_rate_bytes = hosts[3].options.max_background_rate_bytes = 2 * kMiB;
  hosts[3].start();
  ASSERT_TRUE(commit_frames(writer, 100, 50000));
  set_configuration(make_configuration(2, {0, 1, 2}, {}, {3}), {0, 1, 2, 3});
  for (int index = 0; index < 4000; ++index) {
    writer.write(10000);
    cluster.run_for(1ms);
  }
  EXPECT_LT(writer.get_proposer().get_end_lsn() - Lsn(get_state(3).flush_lsn()), 2 * kMiB);
}

TEST_F(RecoveryTest, CatchUpOutpacesFastWriterDespiteLongFetchCycle) {
  cluster.object_store->has_outage = true;
  hosts[2].wipe();
  ASSERT_TRUE(commit_frames(writer, 200, 50000));
  hosts[2].options.segment_bytes = 16 * kMiB;
  hosts[2].sync_latency = 20ms;
  hosts[2].start();
  // At 40 MB/s, the log grows by 800 kB during one fetch and its sync.
  for (int index = 0; index < 2000; ++index) {
    writer.write(40000);
    cluster.run_for(1ms);
  }
  EXPECT_LT(writer.get_proposer().get_commit_lsn() - Lsn(get_state(2).flush_lsn()), 5 * kMiB);
}

TEST_F(RecoveryTest, RefusesJournalOfAnotherKeeper) {
  hosts[0].kill();
  Keeper keeper({.keeper_id = "other"}, hosts[0]);
  EXPECT_EQ(keeper.start().code(), StatusCode::kFailedPrecondition);
}

}  // namespace
}  // namespace baton::keeper
