// Restarts from an older copy of the disk, and intact disks that must not be taken for one.

#include "keeper/recovery/shared_memory_witness.h"
#include "keeper/testing/recovery_fixture.h"

namespace baton::keeper {
namespace {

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

/// Recovery by pairs tolerates one undetected older copy, so only a second one shows whether markers work.
class TwoOlderCopiesTest : public RecoveryTest {
 protected:
  /// Rolls keepers 0 and 1 back behind a commit that keeper 2 lacks.
  void roll_back_majority(const std::function<void()>& interrupt_other_witness) {
    ASSERT_TRUE(commit_frames(writer, 5));
    cluster.run_for(1s);
    interrupt_other_witness();
    const std::array old_disks{hosts[0].storage, hosts[1].storage};
    cluster.run_for(2s);
    commit_and_cut_power({});
    for (const size_t index : {0, 1}) hosts[index].storage = old_disks[index];
  }

  void expect_no_active_majority() {
    for (const size_t index : {0, 1}) hosts[index].start();
    for (const size_t index : {0, 1}) EXPECT_FALSE(wait_until_active(index, 30s));
  }
};

TEST_F(TwoOlderCopiesTest, EtcdAloneDetectsThem) {
  roll_back_majority([&] { hosts[2].set_isolated(true); });
  hosts[2].set_isolated(false);
  expect_no_active_majority();
}

TEST_F(TwoOlderCopiesTest, PeerAloneDetectsThem) {
  roll_back_majority([&] { cluster.has_control_plane_outage = true; });
  cluster.has_control_plane_outage = false;
  expect_no_active_majority();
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

TEST_F(RecoveryTest, LocalWitnessDetectsCopyWithLatestMarker) {
  cluster.run_for(1s);
  const MemoryStorage old_disk = hosts[0].storage;
  writer.unreachable_keeper_ids = {"keeper-2"};
  ASSERT_TRUE(commit_frames(writer, 1));
  writer.stop();
  hosts[0].kill();
  hosts[1].kill();
  hosts[0].storage = old_disk;
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, RestartedPeerDetectsCopyOfCleanShutdown) {
  hosts[0].stop_cleanly();
  const MemoryStorage old_disk = hosts[0].storage;
  hosts[0].has_witness_outage = true;
  hosts[0].start();
  ASSERT_TRUE(wait_until_active(0));
  hosts[2].cut_power();
  commit_and_cut_power({});
  hosts[0].storage = old_disk;
  hosts[0].has_witness_outage = false;
  hosts[2].start();
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, CleanShutdownReplacesSecondPeerIfFirstHasFollowedEtcd) {
  ASSERT_TRUE(commit_frames(writer, 5));
  cluster.run_for(2s);
  hosts[0].stop_cleanly();
  hosts[1].kill();
  hosts[0].start();
  ASSERT_TRUE(wait_until_active(0, 1s));
  expect_no_lost_commit_without(1);
}

TEST_F(RecoveryTest, ShutdownDuringBucketOutageDelaysNoStart) {
  ASSERT_TRUE(commit_frames(writer, 5));
  cluster.object_store->has_outage = true;
  hosts[2].kill();
  hosts[0].stop_cleanly();
  hosts[0].start();
  expect_no_lost_commit_without(2);
}

class RestoredMachineTest : public RecoveryTest {
 protected:
  /// Copies the stopped keeper 0 and its record in etcd, and restores both behind a commit that keeper 2
  /// lacks.
  void restore_keeper_and_etcd(const std::function<void()>& interrupt_keeper_2) {
    cluster.run_for(2s);
    hosts[0].stop_cleanly();
    const MemoryStorage old_disk = hosts[0].storage;
    const proto::WitnessRecord old_record = hosts[0].witness_record;
    interrupt_keeper_2();
    hosts[0].start();
    ASSERT_TRUE(wait_until_active(0));
    commit_and_cut_power({});
    hosts[0].storage = old_disk;
    hosts[0].witness_record = old_record;
    ++cluster.etcd_start_count;
  }
};

TEST_F(RestoredMachineTest, RestartedPeerDoesNotConfirmCleanShutdown) {
  restore_keeper_and_etcd([&] { hosts[2].kill(); });
  hosts[2].start();
  cluster.run_for(2s);
  hosts[0].start();
  cluster.run_for(5s);
  // Keeper 2 has followed etcd through this second shutdown.
  hosts[0].stop_cleanly();
  expect_recovery_only_with_both_peers();
}

TEST_F(RestoredMachineTest, PeerThatHasNotNoticedEndOfItsSessionDoesNotConfirmCleanShutdown) {
  restore_keeper_and_etcd([&] {
    hosts[2].set_isolated(true);
    hosts[2].pause(3s);
  });
  hosts[2].set_isolated(false);
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, KeeperThatHearsOfItsLaterIncarnationRecoversAgain) {
  ASSERT_TRUE(commit_frames(writer, 5));
  const uint64_t process_number = hosts[0].get_process_number();
  const uint64_t later_incarnation = uint64_t{1} << 40;
  proto::PollPeerRequest request;
  request.set_keeper_id("keeper-1");
  (*request.mutable_incarnations())["keeper-0"] = later_incarnation;
  hosts[0].get_keeper().handle_poll_peer(request, [](const auto&) {});
  EXPECT_FALSE(hosts[0].get_keeper().find_log(kTimeline)->is_active());

  ASSERT_TRUE(cluster.run_until([&] { return hosts[0].get_process_number() != process_number; }));
  ASSERT_TRUE(wait_until_active(0));
  EXPECT_GT(hosts[0].witness_record.markers().rbegin()->incarnation(), later_incarnation);
  expect_no_lost_commit_without(1);
}

TEST_F(RecoveryTest, CopyFromEtcdOutageNeedsBothPeers) {
  hosts[2].cut_power();
  cluster.has_control_plane_outage = true;
  cluster.run_for(2s);
  roll_back_keeper_behind_commit(200ms);
  cluster.has_control_plane_outage = false;
  hosts[2].start();
  hosts[0].start();
  cluster.run_for(5s);
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, EtcdDetectsCopyOfIdleKeeperFromBeforeItsOutage) {
  hosts[2].cut_power();
  cluster.run_for(5s);
  const MemoryStorage old_disk = hosts[0].storage;
  cluster.run_for(1200ms);
  cluster.has_control_plane_outage = true;
  commit_and_cut_power({});
  hosts[0].storage = old_disk;
  cluster.has_control_plane_outage = false;
  hosts[2].start();
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, PowerLossDuringEtcdOutageWithOneKeeperGoneNeedsConfirmedDisks) {
  cluster.has_control_plane_outage = true;
  cluster.run_for(5s);
  ASSERT_TRUE(commit_frames(writer, 5));
  for (SimulatedHost& host : hosts) host.cut_power();
  cluster.has_control_plane_outage = false;
  hosts[0].start();
  hosts[1].start();
  expect_wait_until_disks_are_confirmed(2);
}

TEST_F(RecoveryTest, OnlyKeeperOfLastQuorumNeedsConfirmationAfterZonesLosePowerInTurn) {
  for (const size_t index : {2, 1, 0}) {
    writer.write(1000);
    cluster.run_for(2s);
    hosts[index].cut_power();
    cluster.has_control_plane_outage = index == 1;
  }
  hosts[0].start();
  hosts[2].start();
  // Keepers 0 and 1 formed the last quorum.
  EXPECT_FALSE(wait_until_active(0, 30s));
  EXPECT_EQ(list_awaited_nodes(0), AwaitedNodes{"keeper-1"});
  ASSERT_OK(confirm_disk(0));
  expect_no_lost_commit_without(1);
}

TEST_F(RecoveryTest, LocalWitnessReplacesSecondPeer) {
  hosts[2].kill();
  cluster.has_control_plane_outage = true;
  cluster.run_for(3s);
  ASSERT_TRUE(commit_frames(writer, 5));
  hosts[1].kill();
  hosts[0].start();
  hosts[2].start();
  cluster.has_control_plane_outage = false;
  expect_no_lost_commit_without(1);
}

TEST_F(RecoveryTest, CopyFromLastMarkerIntervalNeedsBothPeers) {
  roll_back_keeper_behind_commit({});
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, NoNumberOfRestartsHidesOlderCopy) {
  hosts[2].kill();
  cluster.has_control_plane_outage = true;
  roll_back_keeper_behind_commit(200ms);
  for (int index = 0; index < 100; ++index) {
    hosts[0].start();
    cluster.run_for(10ms);
  }
  cluster.has_control_plane_outage = false;
  hosts[2].start();
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, UndetectedOlderCopyAndEmptyDiskStayInactive) {
  roll_back_keeper_behind_commit({});
  hosts[1].wipe();
  hosts[0].start();
  hosts[1].start();
  EXPECT_FALSE(wait_until_active(0, 30s));
  EXPECT_FALSE(wait_until_active(1, 1s));
}

TEST_F(RecoveryTest, CrashedKeepersRebuildEmptyDiskWithoutEtcd) {
  ASSERT_TRUE(commit_frames(writer, 5));
  cluster.has_control_plane_outage = true;
  hosts[0].wipe();
  for (const size_t index : {0, 1, 2}) hosts[index].start();
  ASSERT_TRUE(wait_until_active(0));
  expect_no_lost_commit_without(2);
}

TEST_F(RecoveryTest, CrashedKeeperNeedsAllVotersOnceAfterEtcdHasLostItsRecord) {
  ASSERT_TRUE(commit_frames(writer, 5));
  hosts[1].wipe();
  hosts[0].witness_record.Clear();
  for (int index = 0; index < 2; ++index) {
    hosts[0].start();
    EXPECT_FALSE(wait_until_active(0));
  }
  hosts[1].start();
  ASSERT_TRUE(wait_until_active(1));
  hosts[0].start();
  expect_no_lost_commit_without(2);
}

TEST_F(RecoveryTest, ConfirmationEndsWaitOfRestartedKeeperBesideEmptyAndDeadOnes) {
  hosts[1].kill();
  cluster.run_for(5s);
  ASSERT_TRUE(commit_frames(writer, 5));
  hosts[2].wipe();
  for (const size_t index : {0, 2}) hosts[index].start();
  EXPECT_FALSE(wait_until_active(0));
  EXPECT_EQ(confirm_disk(0).value().confirmed_log_count(), 1);
  ASSERT_TRUE(wait_until_active(2));
  expect_no_lost_commit_without(1);
}

TEST_F(RecoveryTest, ConfirmationOverridesNoMarker) {
  roll_back_keeper_behind_commit(200ms);
  hosts[0].has_witness_outage = true;
  hosts[0].start();
  EXPECT_EQ(confirm_disk(0).status().code(), StatusCode::kUnavailable);
  hosts[0].has_witness_outage = false;
  cluster.run_for(1s);
  EXPECT_EQ(confirm_disk(0).value().stale_log_count(), 1);
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, ConfirmationDoesNotOutlastNextReboot) {
  ASSERT_OK(confirm_disk(0));
  roll_back_keeper_behind_commit({});
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, ReturnedDiskIsStaleOnlyForLogsThatItsReplacementRecovered) {
  constexpr TimelineId kOtherTimeline{77};
  create_log(kOtherTimeline);
  set_configuration(make_configuration(4, {0, 1, 3}), {0, 1, 2, 3});
  ASSERT_TRUE(wait_until_active(3));
  ASSERT_TRUE(commit_frames(writer, 5));
  hosts[0].kill();
  const MemoryStorage first_disk = hosts[0].storage;
  for (const size_t index : {0, 3}) hosts[index].wipe();
  for (const size_t index : {0, 3}) hosts[index].start();
  cluster.run_for(3s);
  ASSERT_EQ(get_state(0, kOtherTimeline).status(), proto::LogState::ACTIVE);
  hosts[2].kill();
  hosts[0].kill();
  hosts[0].storage = first_disk;
  hosts[0].start();
  EXPECT_TRUE(commit_frames(writer, 1));
  cluster.run_for(1s);
  EXPECT_EQ(get_state(0, kOtherTimeline).status(), proto::LogState::RECOVERING);
}

TEST(SharedMemoryWitnessTest, KeepsMarkerOfEachDirectoryAndDiskUntilItIsRemoved) {
  const TemporaryDirectory directory;
  proto::DiskMarker marker;
  marker.set_incarnation(5);
  marker.set_sequence(9);
  for (uint64_t disk_id = 1; disk_id < 40; ++disk_id) {
    marker.set_disk_id(disk_id);
    SharedMemoryWitness(directory.get_path()).write_local_marker(marker);
    marker.set_sequence(2);
  }
  SharedMemoryWitness witness(directory.get_path() / ".");
  EXPECT_EQ(witness.read_local_marker(1).value_or(proto::DiskMarker()).sequence(), 9);
  EXPECT_EQ(witness.read_local_marker(39).value_or(proto::DiskMarker()).sequence(), 2);
  EXPECT_FALSE(witness.read_local_marker(40));
  EXPECT_FALSE(SharedMemoryWitness(directory.get_path() / "other").read_local_marker(1));
  witness.remove_local_marker(1);
  EXPECT_FALSE(SharedMemoryWitness(directory.get_path()).read_local_marker(1));
}

}  // namespace
}  // namespace baton::keeper
