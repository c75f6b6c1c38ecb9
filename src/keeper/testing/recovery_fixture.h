#pragma once

#include "keeper/testing/cluster_fixture.h"

namespace baton::keeper {

/// A cluster with a writer, for tests in which keeper 0 loses data that only keeper 1 has too.
class RecoveryFixture : public ClusterFixture {
 public:
  /// Commits WAL that keeper 2 does not get, waits for `publication_time`, and cuts the power of keepers 0
  /// and 1.
  void commit_and_cut_power(Duration publication_time);
  /// As commit_and_cut_power, and then restores a block-level copy from before that commit on keeper 0.
  void roll_back_keeper_behind_commit(Duration publication_time);
  /// Keeper 0 must not become active without keeper 1, and must have every commit once that is back.
  void expect_recovery_only_with_both_peers();
  /// The two running keepers must await the lost one until an operator has confirmed both disks.
  void expect_wait_until_disks_are_confirmed(size_t lost_index);
  void expect_no_lost_commit_without(size_t lost_index);

  SimulatedWriter& writer = elect_writer();
};

class RecoveryTest : public testing::Test, public RecoveryFixture {};

}  // namespace baton::keeper
