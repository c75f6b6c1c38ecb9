// Damaged journals: what a keeper keeps, what it repairs, and when it waits.

#include "common/bytes.h"
#include "keeper/testing/recovery_fixture.h"

namespace baton::keeper {
namespace {

/// Damages the segment, given the offset of a batch with a WAL record of 1,000 bytes.
using DamageFunction = std::function<void(std::string& segment, size_t batch_offset)>;

const std::map<std::string, DamageFunction>& get_damage_kinds() {
  const auto flip_bit = [](size_t offset) {
    return [=](std::string& bytes, size_t start) { bytes[start + offset] ^= 1; };
  };
  const auto fill_range = [](size_t offset, size_t size, char value) {
    return [=](std::string& bytes, size_t start) { bytes.replace(start + offset, size, size, value); };
  };
  static const std::map<std::string, DamageFunction> kKinds{
      {"BatchHeader", flip_bit(40)},
      {"RecordType", flip_bit(kBatchHeaderBytes)},
      {"RecordSize", flip_bit(kBatchHeaderBytes + 4)},
      {"RecordTimeline", flip_bit(kBatchHeaderBytes + 8)},
      {"RecordLsn", flip_bit(kBatchHeaderBytes + 17)},
      {"Payload", flip_bit(600)},
      {"ZeroedFirstSector", fill_range(0, kSectorBytes, '\0')},
      {"ZeroedSecondSector", fill_range(kSectorBytes, kSectorBytes, '\0')},
      {"OverwrittenBlock", fill_range(0, kBlockBytes, 'x')}};
  return kKinds;
}

std::vector<std::string> list_damage_names() {
  std::vector<std::string> names;
  for (const auto& [name, function] : get_damage_kinds()) names.push_back(name);
  return names;
}

class DamageTest : public RecoveryTest, public testing::WithParamInterface<std::string> {
 protected:
  /// Damages the batch with the frame that commit_frames wrote at `frame_index`.
  void damage_frame(size_t host_index, uint64_t frame_index) {
    const Lsn lsn = kStartLsn + 1000 * frame_index;
    std::string& segment = hosts[host_index].storage.segments.at(1);
    const size_t offset = segment.find(make_wal(Term(1), {lsn, lsn + 32}));
    ASSERT_NE(offset, std::string::npos);
    get_damage_kinds().at(GetParam())(segment, offset / kBlockBytes * kBlockBytes);
  }
};

INSTANTIATE_TEST_SUITE_P(AllKinds, DamageTest, testing::ValuesIn(list_damage_names()),
                         [](const auto& info) { return info.param; });

TEST_P(DamageTest, AcknowledgedLastBatchWaitsForPeerThatHasIt) {
  writer.unreachable_keeper_ids = {"keeper-2"};
  ASSERT_TRUE(commit_frames(writer, 5));
  writer.stop();
  hosts[1].kill();
  // Zeros are the old content of a new segment, so after a reboot they are a write that the disk has lost.
  GetParam().starts_with("Zeroed") ? hosts[0].kill() : hosts[0].cut_power();
  damage_frame(0, 4);
  hosts[0].start();
  cluster.run_for(5s);
  hosts[0].cut_power();
  expect_recovery_only_with_both_peers();
}

TEST_P(DamageTest, TwoKeepersRepairEachOtherWithoutThirdKeeper) {
  cluster.object_store->has_outage = true;
  hosts[2].kill();
  ASSERT_TRUE(commit_frames(writer, 5));
  cluster.run_for(1s);
  writer.stop();
  for (const size_t index : {0, 1}) hosts[index].kill();
  damage_frame(0, 1);
  damage_frame(1, 4);
  hosts[0].start();
  hosts[1].start();
  expect_no_lost_commit_without(2);
  EXPECT_EQ(hosts[0].get_keeper().get_statistics().fetched_bytes, 1000);

  hosts[0].kill();
  hosts[1].start();
  EXPECT_TRUE(has_committed_wal(1, writer));
}

TEST_P(DamageTest, UnreplicatedWalIsDiscardedOnceBothPeersHaveAnswered) {
  ASSERT_TRUE(commit_frames(writer, 2));
  writer.unreachable_keeper_ids = {"keeper-1", "keeper-2"};
  for (int index = 0; index < 3; ++index) ASSERT_FALSE(commit_frames(writer, 1, 1000, 10ms));
  writer.stop();
  hosts[0].kill();
  damage_frame(0, 3);
  hosts[0].start();
  ASSERT_TRUE(wait_until_active(0));
  EXPECT_LE(Lsn(get_state(0).flush_lsn()), kStartLsn + 3000);
  expect_no_lost_commit_without(1);
}

TEST_P(DamageTest, CommitThatIsDamagedOnBothKeepersIsNotForgotten) {
  writer.unreachable_keeper_ids = {"keeper-2"};
  ASSERT_TRUE(commit_frames(writer, 5));
  writer.stop();
  for (const size_t index : {0, 1}) hosts[index].kill();
  for (const size_t index : {0, 1}) damage_frame(index, 4);
  for (const size_t index : {0, 1}) hosts[index].start();
  EXPECT_FALSE(wait_until_active(0));
  EXPECT_FALSE(wait_until_active(1, 1s));
}

TEST(DamageSweepTest, LossOfAnyBlocksAroundTruncationServesNoDivergentWal) {
  for (uint64_t block_count = 1; block_count <= 4; ++block_count) {
    for (uint64_t offset = 0; offset < 40 * kBlockBytes; offset += kBlockBytes) {
      SCOPED_TRACE(fmt::format("offset={} block_count={}", offset, block_count));
      RecoveryFixture fixture;
      fixture.cluster.object_store->has_outage = true;
      ASSERT_TRUE(fixture.commit_frames(fixture.writer, 2));
      fixture.writer.unreachable_keeper_ids = {"keeper-1", "keeper-2"};
      ASSERT_FALSE(fixture.commit_frames(fixture.writer, 1, 3000, 10ms));
      fixture.writer.stop();
      fixture.hosts[0].set_isolated(true);
      SimulatedWriter& successor = fixture.elect_writer();
      fixture.hosts[0].set_isolated(false);
      fixture.cluster.run_for(500ms);
      ASSERT_TRUE(fixture.commit_frames(successor, 5));
      fixture.hosts[0].stop_cleanly();
      const uint64_t size_bytes = block_count * kBlockBytes;
      fixture.hosts[0].storage.segments.at(1).replace(offset, size_bytes, size_bytes, '\0');
      fixture.hosts[0].start();
      fixture.cluster.run_for(1s);
      ASSERT_TRUE(fixture.has_committed_wal(0, successor));
    }
  }
}

TEST_F(RecoveryTest, DamagedWalAfterRelocationMakesNoLogStale) {
  constexpr TimelineId kIdleTimeline{77};
  cluster.object_store->has_outage = true;
  create_log(kIdleTimeline);
  SimulatedWriter& idle_writer = elect_writer(kIdleTimeline);
  ASSERT_TRUE(commit_frames(idle_writer, 4, 20000));
  // Small frames leave most of each block empty, so the first segment is compacted once it is 10 s old.
  ASSERT_TRUE(commit_frames(writer, 600, 100));
  cluster.run_for(8s);
  // The idle log's checkpoint and its end are then in a later segment, which stays.
  idle_writer.stop();
  ASSERT_TRUE(commit_frames(elect_writer(kIdleTimeline), 8, 20000));
  ASSERT_EQ(hosts[0].storage.segments.begin()->first, 1);
  ASSERT_TRUE(cluster.run_until([&] { return hosts[0].storage.segments.begin()->first > 1; }));

  ASSERT_TRUE(commit_frames(writer, 1, 30000));
  const Lsn lsn = writer.get_proposer().get_commit_lsn();
  ASSERT_TRUE(commit_frames(writer, 3));
  cluster.run_for(5ms);
  hosts[0].cut_power();
  ASSERT_EQ(hosts[0].storage.corrupt(make_wal(Term(1), {lsn + 500, lsn + 532})), 1);
  hosts[0].start();
  for (const TimelineId timeline : {kTimeline, kIdleTimeline})
    EXPECT_FALSE(hosts[0].get_keeper().find_log(timeline)->acceptor.get_metadata().is_stale());
  EXPECT_TRUE(cluster.run_until([&] { return !hosts[0].get_keeper().is_recovering(); }));
  EXPECT_TRUE(has_committed_wal(0, writer));
}

TEST_F(RecoveryTest, DamagedVoteIsNotGrantedAgain) {
  writer.stop();
  constexpr uint64_t kNonce = 0x1122334455667788;
  for (const size_t index : {0, 1})
    ASSERT_OK(cluster.call(index, &Keeper::handle_vote, make_vote(5, kNonce)));
  cluster.run_for(3s);
  hosts[0].cut_power();
  hosts[1].cut_power();
  ASSERT_GT(hosts[0].storage.corrupt(view_bytes(kNonce)), 0);
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, MissingSegmentIsCopiedAgainAndReleased) {
  cluster.object_store->has_outage = true;
  ASSERT_TRUE(commit_frames(writer, 100, 20000));
  for (const size_t index : {0, 1}) {
    hosts[index].stop_cleanly();
    ASSERT_OK(hosts[index].storage.remove_segment(2 + 3 * index));
  }
  hosts[0].start();
  hosts[1].start();
  cluster.run_for(1s);
  expect_no_lost_commit_without(2);
  cluster.object_store->has_outage = false;
  EXPECT_TRUE(cluster.run_until([&] { return hosts[1].storage.segments.begin()->first > 6; }, 60s));
  EXPECT_OK(hosts[1].fatal_error);
}

TEST_F(RecoveryTest, CorruptJournalIsRepairedFromPeers) {
  writer.unreachable_keeper_ids = {"keeper-2"};
  ASSERT_TRUE(commit_frames(writer, 10));
  writer.stop();
  hosts[0].kill();
  hosts[1].kill();
  ASSERT_EQ(hosts[0].storage.corrupt(make_wal(Term(1), {kStartLsn + 3000, kStartLsn + 3032})), 1);
  expect_recovery_only_with_both_peers();
}

TEST_F(RecoveryTest, CorruptWalIsAnErrorForReadersAndIsCopiedAgain) {
  cluster.object_store->has_outage = true;
  ASSERT_TRUE(commit_frames(writer, 100, 10000));
  ASSERT_EQ(hosts[0].storage.corrupt(make_wal(Term(1), {kStartLsn + 3000, kStartLsn + 3032})), 1);
  EXPECT_EQ(read_wal(0, kStartLsn, true).status().code(), StatusCode::kUnavailable);
  cluster.run_for(1s);
  EXPECT_TRUE(has_committed_wal(0, writer));
}

TEST_F(RecoveryTest, CorruptUncommittedWalBehindSummaryIsFoundByNextStart) {
  writer.unreachable_keeper_ids = {"keeper-1", "keeper-2"};
  for (int index = 0; index < 100; ++index) {
    writer.write(20000);
    cluster.run_for(1ms);
  }
  writer.stop();
  cluster.run_for(100ms);
  ASSERT_EQ(hosts[0].storage.corrupt(make_wal(Term(1), {kStartLsn + 3000, kStartLsn + 3032})), 1);
  hosts[1].start();
  ASSERT_TRUE(cluster.run_until([&] { return !hosts[0].fatal_error.ok(); }));
  hosts[0].start();
  EXPECT_TRUE(hosts[0].get_keeper().find_log(kTimeline)->uncommitted_gap);
  ASSERT_TRUE(wait_until_active(0, 100ms));
  expect_no_lost_commit_without(3);
}

}  // namespace
}  // namespace baton::keeper
