#include "keeper/testing/recovery_fixture.h"

namespace baton::keeper {

void RecoveryFixture::commit_and_cut_power(Duration publication_time) {
  writer.unreachable_keeper_ids = {"keeper-2"};
  ASSERT_TRUE(commit_frames(writer, 5));
  cluster.run_for(publication_time);
  writer.stop();
  hosts[0].cut_power();
  hosts[1].cut_power();
}

void RecoveryFixture::roll_back_keeper_behind_commit(Duration publication_time) {
  ASSERT_TRUE(commit_frames(writer, 5));
  cluster.run_for(1s);
  const MemoryStorage old_disk = hosts[0].storage;
  commit_and_cut_power(publication_time);
  hosts[0].storage = old_disk;
}

void RecoveryFixture::expect_recovery_only_with_both_peers() {
  hosts[0].start();
  EXPECT_FALSE(wait_until_active(0, 30s));
  EXPECT_TRUE(hosts[0].get_keeper().is_recovering());
  EXPECT_FALSE(cluster.call(0, &Keeper::handle_vote, make_vote(9, 9)).value().is_granted());
  const bool has_peer_rebooted = hosts[1].local_markers.empty();
  hosts[1].start();
  cluster.run_for(1s);
  if (has_peer_rebooted && hosts[0].get_keeper().find_log(kTimeline)->acceptor.get_metadata().is_stale()) {
    // Nobody knows any longer what a rebooted keeper has acknowledged together with the stale one.
    EXPECT_FALSE(wait_until_active(1));
    for (const size_t index : {1, 2}) {
      if (list_awaited_nodes(index).contains("keeper-0")) ASSERT_OK(confirm_disk(index));
    }
  }
  ASSERT_TRUE(wait_until_active(0));
  ASSERT_TRUE(cluster.run_until([this] { return !hosts[0].get_keeper().is_recovering(); }));
  expect_no_lost_commit_without(1);
}

void RecoveryFixture::expect_wait_until_disks_are_confirmed(size_t lost_index) {
  cluster.run_for(30s);
  for (const size_t index : {(lost_index + 1) % 3, (lost_index + 2) % 3}) {
    EXPECT_FALSE(wait_until_active(index, 2s));
    EXPECT_EQ(list_awaited_nodes(index), AwaitedNodes{hosts[lost_index].get_id()});
    EXPECT_EQ(confirm_disk(index).value().confirmed_log_count(), 1);
    EXPECT_TRUE(wait_until_active(index, 100ms));
  }
  expect_no_lost_commit_without(lost_index);
}

void RecoveryFixture::expect_no_lost_commit_without(size_t lost_index) {
  const Lsn commit_lsn = writer.get_proposer().get_commit_lsn();
  writer.stop();
  hosts[lost_index].kill();
  SimulatedWriter& successor = elect_writer();
  EXPECT_GE(successor.get_proposer().get_commit_lsn(), commit_lsn);
  EXPECT_TRUE(commit_frames(successor, 1));
  EXPECT_TRUE(has_committed_wal(lost_index == 0 ? 1 : 0, successor));
}

}  // namespace baton::keeper
