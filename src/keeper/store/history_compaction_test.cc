// Term histories stay bounded, also for a keeper that misses the compacted terms.

#include "keeper/testing/cluster_fixture.h"

namespace baton::keeper {
namespace {

constexpr int kTermCount = 150;
constexpr int kMaxHistorySize = 64;

using HistoryCompactionTest = ClusterTest;

TEST_F(HistoryCompactionTest, TermsWithoutWalAreDropped) {
  for (int index = 0; index < kTermCount; ++index) elect_writer().stop();
  EXPECT_EQ(get_state(0).term(), kTermCount);
  EXPECT_LE(get_state(0).history_size(), kMaxHistorySize);
}

TEST_F(HistoryCompactionTest, KeeperFromForgottenTermKeepsCommittedWalAndDiscardsItsTail) {
  SimulatedWriter& first_writer = elect_writer();
  ASSERT_TRUE(commit_frames(first_writer, 3));
  cluster.run_for(1s);
  first_writer.unreachable_keeper_ids = {"keeper-0", "keeper-1"};
  first_writer.write(5000);
  cluster.run_for(100ms);
  first_writer.stop();
  hosts[2].kill();
  std::string expected_wal = make_wal(Term(1), {kStartLsn, kStartLsn + 3000});

  for (int index = 0; index < kTermCount; ++index) {
    SimulatedWriter& writer = elect_writer();
    ASSERT_TRUE(commit_frames(writer, 1, 100));
    const Lsn start_lsn = kStartLsn + expected_wal.size();
    expected_wal += make_wal(writer.get_proposer().get_term(), {start_lsn, start_lsn + 100});
    writer.stop();
    // Only terms with archived WAL are forgotten.
    if (index % 16 == 0) cluster.run_for(90s);
  }
  hosts[2].start();
  ASSERT_TRUE(wait_until_active(2));
  hosts[0].kill();
  elect_writer();
  cluster.run_for(1s);

  EXPECT_LE(get_state(2).history_size(), kMaxHistorySize);
  // A read ends with its archived object.
  std::string wal;
  for (int index = 0; index < kTermCount && wal.size() < expected_wal.size(); ++index)
    wal += read_wal(2, kStartLsn + wal.size()).value();
  EXPECT_EQ(wal, expected_wal);
}

}  // namespace
}  // namespace baton::keeper
