// Learners, joint configurations and tombstones.

#include "consensus/membership.h"

#include "keeper/testing/cluster_fixture.h"
#include "log_client/wal_archive.h"

namespace baton::keeper {
namespace {

class MembershipTest : public ClusterTest {
 protected:
  /// Replaces `members[position]` by `new_index`, with a commit after each step if `writer` is set.
  void replace_keeper(size_t position, size_t new_index, SimulatedWriter* writer) {
    std::vector<size_t> new_members = members_;
    new_members[position] = new_index;
    std::vector<size_t> recipients = new_members;
    if (hosts[members_[position]].is_reachable()) recipients.push_back(members_[position]);
    const auto apply_step = [&](const proto::Configuration& configuration) {
      set_configuration(configuration, recipients);
      if (writer != nullptr) ASSERT_TRUE(commit_frames(*writer, 20, 20000, 300ms));
    };
    apply_step(make_configuration(++generation_, members_, {}, {new_index}));
    ASSERT_TRUE(wait_until_active(new_index));
    apply_step(make_configuration(++generation_, members_, new_members));
    apply_step(make_configuration(++generation_, new_members));
    members_ = new_members;
  }

  proto::LogState send_configuration(size_t index, const proto::Configuration& configuration,
                                     uint64_t term = 0) {
    proto::SetConfigurationRequest request;
    request.set_timeline(kTimeline.value);
    request.set_minimum_term(term);
    *request.mutable_configuration() = configuration;
    return cluster.call(index, &Keeper::handle_set_configuration, request).value();
  }

  void delete_log(size_t index) {
    proto::DeleteLogRequest request;
    request.set_timeline(kTimeline.value);
    ASSERT_OK(cluster.call(index, &Keeper::handle_delete_log, request));
  }

  std::vector<size_t> members_ = {0, 1, 2};
  uint64_t generation_ = 1;
};

TEST_F(MembershipTest, ReplacesDeadKeeperWithoutOutage) {
  SimulatedWriter& writer = elect_writer();
  hosts[2].kill();
  ASSERT_TRUE(commit_frames(writer, 100, 20000));
  replace_keeper(2, 3, &writer);
  hosts[0].kill();
  EXPECT_TRUE(commit_frames(writer, 1));
  EXPECT_TRUE(has_committed_wal(3, writer));
  hosts[2].start();
  cluster.run_for(100ms);
  EXPECT_EQ(get_state(2).status(), proto::LogState::REMOVED);
}

TEST_F(MembershipTest, LearnerCopiesLogWithoutWriterOrObjectStorage) {
  cluster.object_store->has_outage = true;
  SimulatedWriter& writer = elect_writer();
  ASSERT_TRUE(commit_frames(writer, 100, 20000));
  cluster.run_for(100ms);
  writer.stop();
  replace_keeper(0, 3, nullptr);
  EXPECT_EQ(get_state(3).term(), 1);
  EXPECT_TRUE(has_committed_wal(3, writer));
}

TEST_F(MembershipTest, JointConfigurationWaitsUntilSkippedWalIsCopied) {
  change_options([](Options& options) {
    options.max_blocking_lag_bytes = kMiB;
    options.min_background_rate_bytes = options.max_background_rate_bytes = kMiB;
  });
  cluster.object_store->has_outage = true;
  SimulatedWriter& writer = elect_writer();
  hosts[2].kill();
  ASSERT_TRUE(commit_frames(writer, 300, 20000));
  // The new keeper 3 gets no message, so keepers 1 and 2 have to form the new majority.
  hosts[3].kill();
  const proto::Configuration joint = make_configuration(2, {0, 1, 2}, {1, 2, 3});
  set_configuration(joint, {0, 1});
  hosts[2].start();
  const Lsn commit_lsn = writer.get_proposer().get_commit_lsn();
  const auto has_gap = [&] {
    return hosts[2].get_keeper().find_log(kTimeline)->index.find_gap({kStartLsn, commit_lsn}).has_value();
  };
  ASSERT_TRUE(cluster.run_until([&] {
    const Log& log = *hosts[2].get_keeper().find_log(kTimeline);
    return log.is_active() && log.flush_lsn == commit_lsn;
  }));

  consensus::MembershipStep step(kTimeline, joint, joint.new_members());
  const auto poll_keepers = [&] {
    for (const size_t index : {2, 1, 0})
      step.handle_reply(cluster.call(index, &Keeper::handle_set_configuration, step.make_request()).value());
  };
  poll_keepers();
  ASSERT_TRUE(has_gap());
  EXPECT_FALSE(step.get_next_configuration());
  ASSERT_TRUE(cluster.run_until([&] { return !has_gap(); }, 30s));
  poll_keepers();
  EXPECT_TRUE(step.get_next_configuration());
}

TEST_F(MembershipTest, ArchiveHasNoGapAfterAllKeepersAreReplaced) {
  SimulatedWriter& writer = elect_writer();
  replace_keeper(0, 3, &writer);
  replace_keeper(1, 4, &writer);
  replace_keeper(2, 0, &writer);
  cluster.run_for(15s);
  EXPECT_EQ(log_client::WalArchive(cluster.object_store, kTimeline).find_contiguous_end(kStartLsn).value(),
            writer.get_proposer().get_commit_lsn());
  EXPECT_TRUE(has_committed_wal(0, writer));
}

TEST_F(MembershipTest, FormerMembersWithEmptyDisksDoNotReviveFirstConfiguration) {
  SimulatedWriter& writer = elect_writer();
  ASSERT_TRUE(commit_frames(writer, 10));
  const proto::Configuration first_configuration = make_configuration(1, {0, 1, 2});
  const proto::Configuration last_configuration = make_configuration(4, {3, 4});
  for (const size_t index : {0, 1}) hosts[index].kill();
  *cluster.catalog[kTimeline].mutable_keepers() = last_configuration;
  hosts[2].set_isolated(true);
  for (const size_t index : {0, 1}) {
    hosts[index].wipe();
    hosts[index].start();
  }
  cluster.run_for(5s);

  // A keeper that missed every later configuration sends this request.
  proto::PollPeerRequest request;
  request.set_keeper_id("keeper-2");
  proto::PollPeerRequest::Log& entry = *request.add_logs();
  entry.set_timeline(kTimeline.value);
  entry.set_start_lsn(kStartLsn.value);
  *entry.mutable_configuration() = first_configuration;
  for (const size_t index : {0, 1}) ASSERT_OK(cluster.call(index, &Keeper::handle_poll_peer, request));
  writer.stop();
  cluster.run_for(5s);

  proto::VoteRequest vote = make_vote(1, 11);
  for (const size_t index : {0, 1}) {
    EXPECT_NE(get_state(index).status(), proto::LogState::ACTIVE);
    EXPECT_FALSE(cluster.call(index, &Keeper::handle_vote, vote).value().is_granted());
  }
}

TEST_F(MembershipTest, IsolatedFoundingMemberJoinsOnceCatalogListsLog) {
  const TimelineId timeline(77);
  hosts[2].set_isolated(true);
  create_log(timeline);
  SimulatedWriter& writer = elect_writer(timeline);
  ASSERT_TRUE(commit_frames(writer, 10));
  hosts[1].kill();
  hosts[2].set_isolated(false);
  cluster.run_for(1s);
  hosts[2].get_keeper().handle_tenant(cluster.catalog[timeline]);
  EXPECT_TRUE(commit_frames(writer, 1));
  EXPECT_TRUE(has_committed_wal(2, writer));
}

TEST_F(MembershipTest, LearnerAndOlderGenerationGetNoVote) {
  const proto::Configuration configuration = make_configuration(2, {0, 1, 2}, {}, {3});
  set_configuration(configuration, {0, 1, 2, 3});
  ASSERT_TRUE(wait_until_active(3));
  proto::VoteRequest request = make_vote(1, 11);
  EXPECT_FALSE(cluster.call(0, &Keeper::handle_vote, request).value().is_granted());
  *request.mutable_configuration() = configuration;
  EXPECT_FALSE(cluster.call(3, &Keeper::handle_vote, request).value().is_granted());
  EXPECT_TRUE(cluster.call(0, &Keeper::handle_vote, request).value().is_granted());
}

TEST_F(MembershipTest, HigherGenerationPrevailsOverReorderedRequests) {
  EXPECT_EQ(send_configuration(3, make_configuration(3, {0, 1, 2})).status(), proto::LogState::REMOVED);
  hosts[3].start();
  EXPECT_EQ(send_configuration(3, make_configuration(2, {0, 1, 2}, {}, {3})).status(),
            proto::LogState::REMOVED);
  send_configuration(3, make_configuration(5, {0, 1, 2}, {}, {3}));
  EXPECT_TRUE(wait_until_active(3));
  EXPECT_EQ(send_configuration(3, make_configuration(4, {0, 1, 2})).status(), proto::LogState::ACTIVE);
}

TEST_F(MembershipTest, MinimumTermIsPromisedToNobody) {
  const proto::Configuration configuration = make_configuration(2, {0, 1, 2});
  EXPECT_EQ(send_configuration(0, configuration, 7).term(), 7);
  proto::VoteRequest request = make_vote(7, 11);
  *request.mutable_configuration() = configuration;
  EXPECT_FALSE(cluster.call(0, &Keeper::handle_vote, request).value().is_granted());
}

TEST_F(MembershipTest, DeletedLogUploadsNothingAndStaysDeleted) {
  SimulatedWriter& writer = elect_writer();
  hosts[2].kill();
  ASSERT_TRUE(commit_frames(writer, 100, 20000));
  delete_log(0);
  delete_log(1);
  const size_t object_count = cluster.object_store->list("").value().size();
  hosts[0].start();
  hosts[2].start();
  cluster.run_for(20s);
  EXPECT_EQ(cluster.object_store->list("").value().size(), object_count);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(read_wal(index, kStartLsn).status().code(), StatusCode::kNotFound);
    EXPECT_FALSE(hosts[index].get_keeper().is_recovering());
    EXPECT_LE(hosts[index].storage.segments.size(), 5);
  }
  EXPECT_TRUE(writer.get_proposer().is_fenced());
}

}  // namespace
}  // namespace baton::keeper
