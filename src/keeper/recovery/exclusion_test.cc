// A keeper that reboots or loses its disk beside a dead one.

#include "keeper/testing/recovery_fixture.h"

namespace baton::keeper {
namespace {

using testing::ElementsAre;

/// Keeper 2 has been dead for 2 s, so the other two have excluded it.
class ExclusionTest : public RecoveryTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(commit_frames(writer, 5));
    hosts[2].cut_power();
    cluster.run_for(2s);
  }
};

TEST_F(ExclusionTest, RebootedKeeperIsActiveAtOnce) {
  for (const size_t index : {0, 1, 0, 1}) {
    hosts[index].cut_power();
    hosts[index].start();
    ASSERT_TRUE(wait_until_active(index, 100ms));
  }
  expect_no_lost_commit_without(2);
}

TEST_F(ExclusionTest, UndetectedOlderCopyRecoversAfterBothKeepersLosePower) {
  roll_back_keeper_behind_commit({});
  hosts[0].start();
  hosts[1].start();
  expect_no_lost_commit_without(2);
}

TEST_F(ExclusionTest, EmptyDiskRecoversFromOnePeerAndRestoresItsExclusion) {
  ASSERT_TRUE(commit_frames(writer, 5));
  hosts[0].wipe();
  hosts[0].start();
  ASSERT_TRUE(wait_until_active(0, 500ms));
  EXPECT_THAT(get_state(0).excluded_keeper_ids(), ElementsAre("keeper-2"));
  expect_no_lost_commit_without(2);
}

TEST_F(ExclusionTest, ExcludedKeeperRecoversWithoutTheKeeperThatExcludedIt) {
  ASSERT_TRUE(commit_frames(writer, 5));
  hosts[1].cut_power();
  hosts[2].start();
  EXPECT_TRUE(commit_frames(writer, 1, 1000, 1s));
  expect_no_lost_commit_without(1);
}

TEST_F(ExclusionTest, PeersReleaseExclusionWithoutEtcd) {
  cluster.has_control_plane_outage = true;
  hosts[2].start();
  ASSERT_TRUE(cluster.run_until([&] { return !hosts[2].get_keeper().is_recovering(); }));
  expect_no_lost_commit_without(1);
}

TEST_F(ExclusionTest, ExcludedKeeperFormsNoQuorumUntilTheReleaseIsRecorded) {
  hosts[0].has_witness_outage = true;
  hosts[1].kill();
  hosts[2].start();
  ASSERT_TRUE(wait_until_active(2));
  EXPECT_FALSE(commit_frames(writer, 1, 1000, 3s));
  writer.stop();
  const SimulatedWriter& successor = start_election();
  EXPECT_FALSE(cluster.run_until([&] { return successor.is_elected(); }, 5s));
  hosts[0].has_witness_outage = false;
  EXPECT_TRUE(cluster.run_until([&] { return successor.is_elected(); }, 1s));
}

TEST_F(ExclusionTest, CertificateOfReleasedExclusionProvesNothing) {
  hosts[1].kill();
  hosts[2].start();
  ASSERT_TRUE(commit_frames(writer, 5));
  writer.stop();
  hosts[2].kill();
  hosts[1].start();
  ASSERT_TRUE(wait_until_active(1));
  hosts[0].wipe();
  hosts[0].start();
  EXPECT_FALSE(wait_until_active(0, 30s));
  EXPECT_THAT(list_awaited_nodes(0), ElementsAre("keeper-2"));
}

TEST_F(ExclusionTest, RevokedCertificateProvesNothingAlthoughBothWitnessesListItsExclusion) {
  hosts[0].has_witness_outage = true;
  cluster.object_store->has_outage = true;
  hosts[2].start();
  ASSERT_TRUE(wait_until_active(2));
  cluster.run_for(2s);
  hosts[1].set_isolated(true);
  ASSERT_TRUE(commit_frames(writer, 5));
  writer.stop();
  hosts[2].kill();
  hosts[0].wipe();
  hosts[0].has_witness_outage = false;
  cluster.object_store->has_outage = false;
  hosts[1].set_isolated(false);
  hosts[0].start();
  EXPECT_FALSE(wait_until_active(0, 30s));
  EXPECT_THAT(list_awaited_nodes(0), ElementsAre("keeper-2"));
}

/// Keeper 0 has released its exclusion and committed with keeper 2, but keeper 1 still has the certificate.
/// Keepers 0 and 2 are down, and etcd is restored to before the release.
class RestoredEtcdTest : public ExclusionTest {
 protected:
  void SetUp() override {
    ExclusionTest::SetUp();
    const proto::WitnessRecord old_record = hosts[0].witness_record;
    old_disk = hosts[0].storage;
    hosts[1].set_isolated(true);
    hosts[2].start();
    ASSERT_TRUE(wait_until_active(2));
    ASSERT_TRUE(commit_frames(writer, 5));
    writer.stop();
    hosts[0].cut_power();
    hosts[2].kill();
    hosts[0].witness_record = old_record;
    hosts[1].set_isolated(false);
  }

  MemoryStorage old_disk;
};

TEST_F(RestoredEtcdTest, EmptyDiskAwaitsTheExcludedKeeper) {
  hosts[0].wipe();
  // The first process must not copy the exclusion from etcd to the bucket.
  for (int start_count = 0; start_count < 2; ++start_count) {
    hosts[0].start();
    EXPECT_FALSE(wait_until_active(0, 10s));
    EXPECT_THAT(list_awaited_nodes(0), ElementsAre("keeper-2"));
  }
}

TEST_F(RestoredEtcdTest, DiskFromTheSameBackupAwaitsTheExcludedKeeper) {
  hosts[0].storage = old_disk;
  hosts[0].start();
  EXPECT_FALSE(wait_until_active(0, 10s));
  hosts[2].start();
  ASSERT_TRUE(wait_until_active(0));
  expect_no_lost_commit_without(2);
}

TEST_F(ExclusionTest, RecoveryWithCertificateAwaitsObjectStorage) {
  cluster.object_store->has_outage = true;
  hosts[0].cut_power();
  hosts[0].start();
  EXPECT_FALSE(wait_until_active(0, 10s));
  EXPECT_THAT(list_awaited_nodes(0), ElementsAre("keeper-2", kAwaitedObjectStorage));
  cluster.object_store->has_outage = false;
  EXPECT_TRUE(wait_until_active(0, 1s));
}

TEST_F(ExclusionTest, PeersReleaseExclusionWithoutObjectStorage) {
  cluster.object_store->has_outage = true;
  hosts[2].start();
  ASSERT_TRUE(cluster.run_until([&] { return !hosts[2].get_keeper().is_recovering(); }));
  expect_no_lost_commit_without(1);
}

TEST_F(RecoveryTest, KeeperThatDiesDuringAnObjectStorageOutageReplacesTheNextDeadOne) {
  cluster.object_store->has_outage = true;
  hosts[2].kill();
  cluster.run_for(3s);
  hosts[0].start();
  ASSERT_TRUE(wait_until_active(0));
  hosts[1].kill();
  hosts[2].start();
  EXPECT_TRUE(commit_frames(writer, 1, 1000, 3s));
}

TEST_F(RecoveryTest, DeadKeeperIsExcludedOnceObjectStorageReturns) {
  cluster.object_store->has_outage = true;
  hosts[2].cut_power();
  cluster.run_for(2s);
  hosts[0].start();
  cluster.object_store->has_outage = false;
  cluster.run_for(3s);
  hosts[0].wipe();
  hosts[0].start();
  EXPECT_TRUE(wait_until_active(0, 500ms));
}

TEST_F(ExclusionTest, CertificateSurvivesTheAdditionOfALearner) {
  hosts[0].cut_power();
  set_configuration(make_configuration(2, {0, 1, 2}, {}, {3}), {1, 3});
  hosts[0].start();
  EXPECT_TRUE(wait_until_active(0, 500ms));
}

TEST_F(ExclusionTest, ExclusionOfReplacedKeeperEnds) {
  set_configuration(make_configuration(4, {0, 1, 3}), {0, 1, 3});
  ASSERT_EQ(hosts[0].witness_record.exclusions_size(), 1);
  EXPECT_TRUE(cluster.run_until([&] { return hosts[0].witness_record.exclusions().empty(); }));
}

TEST_F(RecoveryTest, BrokenLinkBetweenTwoKeepersExcludesNeither) {
  cluster.network.block_link(0, 1, cluster.get_time() + 1min);
  cluster.run_for(10s);
  hosts[2].kill();
  cluster.run_for(10s);
  EXPECT_TRUE(commit_frames(writer, 1, 1000, 100ms));
}

/// Keeper 2 reaches the writer and the witnesses, but neither peer, and both have excluded it.
class PartitionedKeeperTest : public RecoveryTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(commit_frames(writer, 5));
    for (const size_t index : {0, 1}) {
      cluster.network.block_link(index, 2, cluster.get_time() + 1h);
      cluster.network.block_link(2, index, cluster.get_time() + 1h);
    }
    cluster.run_for(3s);
    ASSERT_THAT(get_state(0).excluded_keeper_ids(), ElementsAre("keeper-2"));
  }
};

TEST_F(PartitionedKeeperTest, ExclusionEndsOnlyAfterTheThirdKeeperHasDied) {
  cluster.run_for(10s);
  EXPECT_THAT(get_state(0).excluded_keeper_ids(), ElementsAre("keeper-2"));
  hosts[1].kill();
  EXPECT_TRUE(commit_frames(writer, 1, 1000, 6s));
  EXPECT_TRUE(hosts[0].witness_record.exclusions().empty());
}

TEST_F(PartitionedKeeperTest, ReleaseTakesTheIncarnationFromTheMarker) {
  hosts[2].start();
  hosts[1].kill();
  ASSERT_TRUE(cluster.run_until([&] { return get_state(0).excluded_keeper_ids().empty(); }));
  EXPECT_EQ(get_state(0).incarnations().at("keeper-2"), hosts[2].witness_record.markers(0).incarnation());
}

TEST_F(PartitionedKeeperTest, ExclusionOfDeadKeeperOutlastsTheThirdKeeper) {
  hosts[2].kill();
  hosts[1].kill();
  cluster.run_for(10s);
  EXPECT_EQ(hosts[0].witness_record.exclusions_size(), 1);
}

TEST_F(PartitionedKeeperTest, OneNewMarkerEndsNoExclusion) {
  hosts[1].kill();
  ASSERT_TRUE(cluster.run_until([&] { return hosts[0].witness_record.exclusions().empty(); }));
  hosts[2].kill();
  cluster.run_for(1s);
  proto::DiskMarker& marker = *hosts[2].witness_record.mutable_markers(0);
  marker.set_sequence(marker.sequence() + 1);
  cluster.run_for(10s);
  EXPECT_THAT(get_state(0).excluded_keeper_ids(), ElementsAre("keeper-2"));
}

TEST_F(RecoveryTest, RestartedKeeperIsNotExcludedForPollsThatItsPredecessorLost) {
  cluster.run_for(1s);
  hosts[2].set_isolated(true);
  cluster.run_for(900ms);
  hosts[2].cut_power();
  hosts[2].set_isolated(false);
  hosts[2].start();
  EXPECT_FALSE(cluster.run_until([&] { return !get_state(0).excluded_keeper_ids().empty(); }, 3s));
}

TEST_F(RecoveryTest, IdleKeeperWritesToEtcdOneSecondBeforeItExcludesAPeer) {
  writer.stop();
  for (Duration phase{}; phase < 1s; phase += 100ms) {
    cluster.run_for(5s + phase);
    hosts[2].set_isolated(true);
    const uint64_t sequence = hosts[0].witness_record.markers(0).sequence();
    ASSERT_TRUE(cluster.run_until([&] { return hosts[0].witness_record.markers(0).sequence() > sequence; }));
    EXPECT_FALSE(cluster.run_until([&] { return !hosts[0].witness_record.exclusions().empty(); }, 1s));
    hosts[2].set_isolated(false);
  }
}

TEST_F(RecoveryTest, KeeperThatSendsPollsButCannotSyncIsExcluded) {
  cluster.run_for(1s);
  hosts[2].sync_latency = 1min;
  ASSERT_TRUE(commit_frames(writer, 1, 1000, 100ms));
  EXPECT_TRUE(cluster.run_until([&] { return !get_state(0).excluded_keeper_ids().empty(); }, 3s));
}

TEST_F(RecoveryTest, ExclusionOfThousandsOfIdleLogsTakesFewSyncsAndRequests) {
  constexpr uint64_t kLogCount = 3000;
  for (uint64_t index = 0; index < kLogCount; ++index) create_log(TimelineId(100 + index));
  cluster.run_for(1s);
  const uint64_t batch_count = hosts[0].get_keeper().get_statistics().journal.batch_count;
  hosts[0].sent_message_count = 0;
  hosts[2].cut_power();
  cluster.run_for(2s);
  EXPECT_LT(hosts[0].get_keeper().get_statistics().journal.batch_count - batch_count, kLogCount / 50);
  EXPECT_LT(hosts[0].sent_message_count, kLogCount / 25);
  hosts[0].cut_power();
  hosts[0].start();
  EXPECT_TRUE(cluster.run_until([&] { return !hosts[0].get_keeper().is_recovering(); }, 1s));
}

}  // namespace
}  // namespace baton::keeper
