// Restarts with intact, empty, rolled-back and damaged disks.

#include "keeper/testing/cluster_fixture.h"

namespace baton::keeper {
namespace {

class RecoveryTest : public ClusterTest {
 protected:
  /// Leaves keeper 0 stopped with a disk from before a commit that only keepers 0 and 1 acknowledged, and
  /// keeper 1 stopped too. Keeper 0 had `publication_time` to publish a marker after that commit.
  void roll_back_keeper_behind_commit(Duration publication_time) {
    ASSERT_TRUE(commit_frames(writer_, 5));
    cluster.run_for(1s);
    const MemoryStorage old_disk = hosts[0].storage;
    writer_.unreachable_keeper_ids = {"keeper-2"};
    ASSERT_TRUE(commit_frames(writer_, 5));
    cluster.run_for(publication_time);
    writer_.stop();
    hosts[0].kill();
    hosts[1].kill();
    hosts[0].storage = old_disk;
  }

  /// Keeper 0 must not count without keeper 1, and must have every commit once that is back.
  void expect_recovery_only_with_both_peers() {
    hosts[0].start();
    EXPECT_FALSE(wait_until_active(0, 30s));
    EXPECT_TRUE(hosts[0].get_keeper().is_recovering());
    EXPECT_FALSE(cluster.call(0, &Keeper::handle_vote, make_vote(9, 9)).value().is_granted());
    hosts[1].start();
    ASSERT_TRUE(wait_until_active(0));
    expect_no_lost_commit_without(1);
  }

  void expect_no_lost_commit_without(size_t lost_index) {
    const Lsn commit_lsn = writer_.get_proposer().get_commit_lsn();
    writer_.stop();
    hosts[lost_index].kill();
    SimulatedWriter& writer = elect_writer();
    EXPECT_GE(writer.get_proposer().get_commit_lsn(), commit_lsn);
    EXPECT_TRUE(commit_frames(writer, 1));
    EXPECT_TRUE(has_committed_wal(lost_index == 0 ? 1 : 0, writer));
  }

  SimulatedWriter& writer_ = elect_writer();
};

TEST_F(RecoveryTest, CleanlyStoppedKeeperCountsWithoutPeers) {
  ASSERT_TRUE(commit_frames(writer_, 5));
  hosts[0].stop_cleanly();
  hosts[1].kill();
  hosts[2].kill();
  hosts[0].start();
  EXPECT_TRUE(wait_until_active(0, 100ms));
}

TEST_F(RecoveryTest, ReportsActiveOnlyOnceRecoveryIsDurable) {
  ASSERT_TRUE(commit_frames(writer_, 5));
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
  EXPECT_TRUE(wait_until_active(0));
}

TEST_F(RecoveryTest, KilledKeeperCountsAtOnceWithBothPeers) {
  cluster.has_control_plane_outage = true;
  ASSERT_TRUE(commit_frames(writer_, 5));
  hosts[0].start();
  EXPECT_TRUE(wait_until_active(0, 100ms));
}

TEST_F(RecoveryTest, WholeClusterRestartsAfterPowerLossWithOneKeeperGone) {
  ASSERT_TRUE(commit_frames(writer_, 50));
  writer_.write(20000);
  cluster.run_for(150us);
  writer_.stop();
  for (SimulatedHost& host : hosts) host.cut_power();
  hosts[0].start();
  hosts[1].start();
  EXPECT_FALSE(wait_until_active(0, 1900ms));
  EXPECT_TRUE(wait_until_active(0, 300ms));
  expect_no_lost_commit_without(2);
}

TEST_F(RecoveryTest, WholeClusterRestartsAfterPowerLossWithoutWitness) {
  ASSERT_TRUE(commit_frames(writer_, 50));
  writer_.stop();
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

TEST_F(RecoveryTest, StrictRecoveryDetectsRollbackThatWitnessMisses) {
  hosts[0].options.is_strict_recovery = true;
  roll_back_keeper_behind_commit({});
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, EmptyDiskCountsOnlyAfterRecovery) {
  roll_back_keeper_behind_commit({});
  hosts[0].wipe();
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, WitnessDetectsOlderCopy) {
  hosts[2].set_isolated(true);
  cluster.schedule(1s, [&] { hosts[2].set_isolated(false); });
  roll_back_keeper_behind_commit(200ms);
  hosts[2].start();
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, PeerDetectsOlderCopyThatWitnessMisses) {
  cluster.schedule(900ms, [&] { cluster.has_control_plane_outage = true; });
  roll_back_keeper_behind_commit(200ms);
  cluster.has_control_plane_outage = false;
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, FileLevelCopyIsDetectedWithoutMarker) {
  roll_back_keeper_behind_commit({});
  hosts[0].storage.identity = "copy";
  hosts[0].start();
  cluster.run_for(5s);
  hosts[0].stop_cleanly();
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, RestartsDoNotHideOlderCopy) {
  roll_back_keeper_behind_commit(200ms);
  hosts[0].set_isolated(true);
  hosts[0].start();
  cluster.run_for(1s);
  hosts[0].set_isolated(false);
  hosts[0].start();
  cluster.run_for(5s);
  hosts[0].stop_cleanly();
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, RepeatedRestartsWithoutWitnessMakeNoDiskStale) {
  cluster.has_control_plane_outage = true;
  for (int round = 0; round < 3; ++round) {
    hosts[0].start();
    hosts[1].start();
    ASSERT_TRUE(commit_frames(writer_, 5));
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

TEST_F(RecoveryTest, CorruptJournalIsRepairedFromPeers) {
  writer_.unreachable_keeper_ids = {"keeper-2"};
  ASSERT_TRUE(commit_frames(writer_, 10));
  writer_.stop();
  hosts[0].kill();
  hosts[1].kill();
  ASSERT_EQ(hosts[0].storage.corrupt(make_wal(Term(1), {kStartLsn + 3000, kStartLsn + 3032})), 1);
  expect_recovery_only_with_both_peers();
  cluster.run_for(2s);
  EXPECT_FALSE(hosts[0].storage.has_quarantine);
}

TEST_F(RecoveryTest, CorruptWalIsAnErrorForReadersAndIsCopiedAgain) {
  cluster.object_store->has_outage = true;
  ASSERT_TRUE(commit_frames(writer_, 100, 10000));
  ASSERT_EQ(hosts[0].storage.corrupt(make_wal(Term(1), {kStartLsn + 3000, kStartLsn + 3032})), 1);
  EXPECT_EQ(read_wal(0, kStartLsn, true).status().code(), StatusCode::kUnavailable);
  cluster.run_for(1s);
  EXPECT_TRUE(has_committed_wal(0, writer_));
}

TEST_F(RecoveryTest, RestartDoesNotReadLongBacklog) {
  cluster.object_store->has_outage = true;
  ASSERT_TRUE(commit_frames(writer_, 1000, 20000));
  cluster.run_for(1s);
  hosts[0].storage.summaries.begin()->second.resize(20);
  hosts[0].storage.read_bytes = 0;
  hosts[0].start();
  EXPECT_LE(hosts[0].storage.read_bytes, 2 * kMiB);
  EXPECT_TRUE(has_committed_wal(0, writer_));
  EXPECT_EQ(hosts[0].get_keeper().get_statistics().fetched_bytes, 0);
}

TEST_F(RecoveryTest, CorruptUncommittedWalBehindSummaryMakesDiskStale) {
  writer_.unreachable_keeper_ids = {"keeper-1", "keeper-2"};
  for (int index = 0; index < 100; ++index) {
    writer_.write(20000);
    cluster.run_for(1ms);
  }
  writer_.stop();
  cluster.run_for(100ms);
  ASSERT_EQ(hosts[0].storage.corrupt(make_wal(Term(1), {kStartLsn + 3000, kStartLsn + 3032})), 1);
  hosts[1].start();
  ASSERT_TRUE(cluster.run_until([&] { return !hosts[0].fatal_error.ok(); }));
  hosts[0].start();
  EXPECT_TRUE(hosts[0].storage.has_quarantine);
  expect_no_lost_commit_without(3);
}

TEST_F(RecoveryTest, WritesNoSubmittedBatchAfterFailedSync) {
  hosts[0].sync_latency = 20ms;
  hosts[0].storage.should_fail_next_sync = true;
  const uint64_t sync_count = hosts[0].storage.sync_count;
  for (int index = 0; index < 30; ++index) writer_.write(20000);
  cluster.run_for(200ms);
  EXPECT_FALSE(hosts[0].fatal_error.ok());
  EXPECT_EQ(hosts[0].storage.sync_count, sync_count);
}

TEST_F(RecoveryTest, AcknowledgesNothingAfterFailedSync) {
  hosts[2].kill();
  hosts[0].storage.should_fail_next_sync = true;
  EXPECT_FALSE(commit_frames(writer_, 1));
  EXPECT_FALSE(hosts[0].fatal_error.ok());
  hosts[0].cut_power();
  hosts[0].start();
  EXPECT_TRUE(commit_frames(writer_, 1));
  EXPECT_TRUE(has_committed_wal(0, writer_));
}

TEST_F(RecoveryTest, EmptyDiskRecoversUnderLoadWithoutControlPlane) {
  cluster.has_control_plane_outage = true;
  ASSERT_TRUE(commit_frames(writer_, 200, 10000));
  hosts[0].wipe();
  hosts[0].start();
  ASSERT_TRUE(commit_frames(writer_, 1000, 10000));
  EXPECT_EQ(get_state(0).status(), proto::LogState::ACTIVE);
  hosts[1].kill();
  EXPECT_TRUE(commit_frames(writer_, 1, 1000, 200ms));
  EXPECT_TRUE(has_committed_wal(0, writer_));
}

TEST_F(RecoveryTest, EmptyDiskAdoptsPromiseOfPeer) {
  writer_.stop();
  ASSERT_OK(cluster.call(0, &Keeper::handle_vote, make_vote(5, 11)));
  ASSERT_OK(cluster.call(1, &Keeper::handle_vote, make_vote(5, 11)));
  hosts[0].wipe();
  hosts[0].start();
  ASSERT_TRUE(wait_until_active(0));
  EXPECT_FALSE(cluster.call(0, &Keeper::handle_vote, make_vote(5, 22)).value().is_granted());
}

TEST_F(RecoveryTest, ForgottenVoteCompletesNoQuorum) {
  writer_.stop();
  consensus::QuorumView view(make_configuration(1, {0, 1, 2}));
  view.update_state(cluster.call(0, &Keeper::handle_vote, make_vote(5, 11)).value().state());
  hosts[0].wipe();
  hosts[0].start();
  ASSERT_TRUE(wait_until_active(0));
  view.update_state(cluster.call(1, &Keeper::handle_vote, make_vote(5, 11)).value().state());
  EXPECT_FALSE(view.has_quorum([](const proto::LogState& state) { return state.term() == 5; }));
}

TEST_F(RecoveryTest, TwoEmptyDisksRefuseToCount) {
  ASSERT_TRUE(commit_frames(writer_, 5));
  for (const size_t index : {0, 1}) hosts[index].wipe();
  for (const size_t index : {0, 1}) hosts[index].start();
  EXPECT_FALSE(commit_frames(writer_, 1, 1000, 30s));
}

TEST_F(RecoveryTest, OlderCopyAndEmptyDiskRefuseToCountWhileWitnessIsSlow) {
  ASSERT_TRUE(commit_frames(writer_, 5));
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

TEST_F(RecoveryTest, KeeperThatMissedCreationCountsWithoutThirdKeeper) {
  hosts[2].kill();
  create_log(TimelineId(77));
  SimulatedWriter& writer = elect_writer(TimelineId(77));
  ASSERT_TRUE(commit_frames(writer, 200));
  hosts[1].kill();
  hosts[2].start();
  EXPECT_TRUE(commit_frames(writer, 1));
  EXPECT_TRUE(has_committed_wal(2, writer));
}

TEST_F(RecoveryTest, FarBehindKeeperRejoinsQuorumBeforeItHasCopiedEverything) {
  cluster.object_store->has_outage = true;
  hosts[2].options.catch_up_rate_bytes = kMiB;
  hosts[2].kill();
  ASSERT_TRUE(commit_frames(writer_, 600, 50000));
  hosts[2].start();
  ASSERT_TRUE(commit_frames(writer_, 10));
  hosts[1].set_isolated(true);
  hosts[2].sync_latency = 100ms;
  ASSERT_TRUE(commit_frames(writer_, 1, 1000, 5s));
  EXPECT_TRUE(hosts[2].get_keeper().is_recovering());
  EXPECT_LT(hosts[2].get_keeper().get_statistics().fetched_bytes, 15 * kMiB);

  hosts[2].sync_latency = 200us;
  hosts[2].start();
  ASSERT_TRUE(cluster.run_until([&] { return !hosts[2].get_keeper().is_recovering(); }, 60s));
  EXPECT_TRUE(has_committed_wal(2, writer_));
}

TEST_F(RecoveryTest, LaggingKeeperSkipsUploadedWal) {
  hosts[2].kill();
  ASSERT_TRUE(commit_frames(writer_, 200, 50000));
  cluster.run_for(1s);
  hosts[2].start();
  ASSERT_TRUE(wait_until_active(2));
  EXPECT_LT(hosts[2].get_keeper().get_statistics().fetched_bytes, 512 * kKiB);
  EXPECT_TRUE(has_committed_wal(2, writer_));
}

TEST_F(RecoveryTest, CatchUpIsRateLimitedWhileQuorumDoesNotWait) {
  cluster.object_store->has_outage = true;
  hosts[2].options.catch_up_rate_bytes = 2 * kMiB;
  hosts[2].wipe();
  ASSERT_TRUE(commit_frames(writer_, 200, 50000));
  hosts[2].start();
  EXPECT_FALSE(wait_until_active(2, 3s));
  EXPECT_TRUE(wait_until_active(2, 3s));
}

TEST_F(RecoveryTest, CatchUpOutpacesFastWriterDespiteLongFetchCycle) {
  cluster.object_store->has_outage = true;
  hosts[2].wipe();
  ASSERT_TRUE(commit_frames(writer_, 200, 50000));
  hosts[2].options.segment_bytes = 16 * kMiB;
  hosts[2].sync_latency = 20ms;
  hosts[2].start();
  // At 40 MB/s, the log grows by 800 kB during one fetch and its sync.
  for (int index = 0; index < 2000; ++index) {
    writer_.write(40000);
    cluster.run_for(1ms);
  }
  EXPECT_LT(writer_.get_proposer().get_commit_lsn() - Lsn(get_state(2).flush_lsn()), 5 * kMiB);
}

TEST_F(RecoveryTest, RefusesJournalOfAnotherKeeper) {
  hosts[0].kill();
  Keeper keeper({.keeper_id = "other"}, hosts[0]);
  EXPECT_EQ(keeper.start().code(), StatusCode::kFailedPrecondition);
}

}  // namespace
}  // namespace baton::keeper
