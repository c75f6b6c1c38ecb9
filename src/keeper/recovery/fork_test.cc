// Two committed histories, after an operator has wrongly confirmed an older copy.

#include "keeper/testing/recovery_fixture.h"

namespace baton::keeper {
namespace {

/// Keeper 1 is stopped with 5,000 bytes that term 1 committed after kForkLsn. Keepers 0 and 2 have elected
/// a writer without them.
class ForkTest : public RecoveryTest {
 protected:
  static constexpr Lsn kForkLsn{kStartLsn.value + 5000};

  void SetUp() override {
    ASSERT_TRUE(commit_frames(writer, 5));
    cluster.run_for(1s);
    hosts[2].kill();
    const MemoryStorage old_disk = hosts[0].storage;
    cluster.has_control_plane_outage = true;
    commit_and_cut_power(1s);
    cluster.has_control_plane_outage = false;
    hosts[0].storage = old_disk;
    hosts[0].start();
    hosts[2].start();
    cluster.run_for(100ms);
    ASSERT_OK(confirm_disk(0));
    successor_ = &elect_writer();
  }

  void expect_divergence(size_t index) {
    EXPECT_EQ(get_state(index).status(), proto::LogState::DIVERGED);
    EXPECT_EQ(Lsn(get_state(index).fork_lsn()), kForkLsn);
    EXPECT_EQ(read_wal(index, kStartLsn).value(), make_wal(Term(1), {kStartLsn, kForkLsn}));
    EXPECT_EQ(read_wal(index, kForkLsn).status().code(), StatusCode::kAborted);
  }

  SimulatedWriter* successor_ = nullptr;
};

TEST_F(ForkTest, ReturningKeeperStopsEveryKeeperAtForkAcrossRestarts) {
  ASSERT_TRUE(commit_frames(*successor_, 8));
  hosts[1].start();
  cluster.run_for(1s);
  EXPECT_FALSE(commit_frames(*successor_, 1, 1000, 1s));
  for (size_t index = 0; index < 3; ++index) hosts[index].kill();
  for (size_t index = 0; index < 3; ++index) {
    hosts[index].start();
    expect_divergence(index);
  }
}

TEST_F(ForkTest, ReaderOfOtherHistoryRevealsForkAtFirstCommit) {
  proto::ReadWalRequest request;
  request.set_timeline(kTimeline.value);
  request.set_start_lsn(kForkLsn.value + 5000);
  request.set_previous_term(1);
  request.set_wait_ms(60000);
  std::vector<StatusCode> codes;
  const auto record_reply = [&](const StatusOr<proto::ReadWalReply>& reply, std::string_view wal) {
    EXPECT_EQ(wal, "");
    codes.push_back(reply.status().code());
  };
  hosts[0].get_keeper().handle_read_wal(request, record_reply);
  ASSERT_TRUE(commit_frames(*successor_, 1));
  cluster.run_for(500ms);
  hosts[0].get_keeper().handle_read_wal(request, record_reply);
  cluster.run_for(500ms);
  EXPECT_THAT(codes, testing::ElementsAre(StatusCode::kOk, StatusCode::kAborted));
  expect_divergence(2);
}

}  // namespace
}  // namespace baton::keeper
