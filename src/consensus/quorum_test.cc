#include "consensus/quorum.h"

#include <gtest/gtest.h>

#include "consensus/writer_testing.h"

namespace baton::consensus {
namespace {

/// Returns whether keeper a, in incarnation 50, is eligible beside a keeper b that knows it as
/// `reported_incarnation`.
bool is_eligible_beside_peer(const std::vector<uint64_t>& lineage, uint64_t reported_incarnation) {
  proto::LogState state = writer_testing::make_state("a", 1);
  (*state.mutable_incarnations())["a"] = 50;
  state.mutable_lineage()->Add(lineage.begin(), lineage.end());
  proto::LogState peer_state = writer_testing::make_state("b", 1);
  (*peer_state.mutable_incarnations())["a"] = reported_incarnation;
  QuorumView view(state.configuration());
  view.update_state(state);
  view.update_state(peer_state);
  return view.find_eligible_state("a") != nullptr;
}

TEST(QuorumViewTest, OnlyAGreaterIncarnationSupersedesOneThatPeersStored) {
  EXPECT_TRUE(is_eligible_beside_peer({}, 30));
  EXPECT_TRUE(is_eligible_beside_peer({}, 50));
  EXPECT_FALSE(is_eligible_beside_peer({}, 51));
}

TEST(QuorumViewTest, LowerIncarnationOfAnotherDiskSupersedesOneThatNoPeerStored) {
  EXPECT_TRUE(is_eligible_beside_peer({20, 50}, 0));
  EXPECT_TRUE(is_eligible_beside_peer({20, 50}, 20));
  EXPECT_FALSE(is_eligible_beside_peer({20, 50}, 30));
}

TEST(QuorumViewTest, ExclusionForbidsOnlyQuorumsWithBothKeepers) {
  proto::LogState state = writer_testing::make_state("a", 1);
  state.add_excluded_keeper_ids("b");
  QuorumView view(state.configuration());
  view.update_state(state);
  for (const char* keeper_id : {"b", "c"}) view.update_state(writer_testing::make_state(keeper_id, 1));
  const auto has_quorum_without = [&](const std::string& omitted_id) {
    return view.has_quorum([&](const proto::LogState& member) { return member.keeper_id() != omitted_id; });
  };
  EXPECT_TRUE(has_quorum_without("a"));
  EXPECT_TRUE(has_quorum_without("b"));
  EXPECT_FALSE(has_quorum_without("c"));
}

TEST(QuorumViewTest, LastStateOfARemovedKeeperSupersedesNoLaterDisk) {
  const proto::Configuration configuration = writer_testing::make_configuration(2, {"a", "c", "d"});
  proto::LogState removed_state = writer_testing::make_state("b", 1);
  removed_state.set_status(proto::LogState::REMOVED);
  *removed_state.mutable_configuration() = configuration;
  (*removed_state.mutable_incarnations())["a"] = 30;
  proto::LogState state = writer_testing::make_state("a", 1);
  *state.mutable_configuration() = configuration;
  (*state.mutable_incarnations())["a"] = 50;
  state.add_lineage(40);
  state.add_lineage(50);
  QuorumView view(configuration);
  view.update_state(removed_state);
  view.update_state(state);
  EXPECT_NE(view.find_eligible_state("a"), nullptr);
}

}  // namespace
}  // namespace baton::consensus
