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

TEST_F(RecoveryTest, CopyFromEtcdOutageNeedsPeerThatStoredMarkers) {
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

TEST_F(RecoveryTest, ClusterRestartsWithOneKeeperGoneAfterPowerLossDuringEtcdOutage) {
  cluster.has_control_plane_outage = true;
  cluster.run_for(5s);
  ASSERT_TRUE(commit_frames(writer, 5));
  for (SimulatedHost& host : hosts) host.cut_power();
  cluster.has_control_plane_outage = false;
  hosts[0].start();
  hosts[1].start();
  expect_no_lost_commit_without(2);
}

TEST_F(RecoveryTest, ClusterRestartsWithOneKeeperGoneAfterZonesLosePowerInTurn) {
  for (const size_t index : {2, 1, 0}) {
    writer.write(1000);
    cluster.run_for(2s);
    hosts[index].cut_power();
    cluster.has_control_plane_outage = index == 1;
  }
  hosts[0].start();
  hosts[2].start();
  expect_no_lost_commit_without(1);
}

TEST_F(RecoveryTest, LocalWitnessReplacesPeerThatStoredMarkers) {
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

TEST(SharedMemoryWitnessTest, KeepsMarkerOfEachDirectoryUntilItIsRemoved) {
  const TemporaryDirectory directory;
  proto::DiskMarker marker;
  marker.set_incarnation(5);
  marker.set_sequence(9);
  SharedMemoryWitness(directory.get_path()).write_local_marker(marker);
  SharedMemoryWitness witness(directory.get_path() / ".");
  SharedMemoryWitness other_witness(directory.get_path() / "other");
  EXPECT_EQ(witness.read_local_marker().value_or(proto::DiskMarker()).sequence(), 9);
  EXPECT_FALSE(other_witness.read_local_marker());
  other_witness.remove_local_marker();
  witness.remove_local_marker();
  SharedMemoryWitness new_witness(directory.get_path());
  EXPECT_FALSE(new_witness.read_local_marker());
  new_witness.remove_local_marker();
}

}  // namespace
}  // namespace baton::keeper
