// The commit position that a keeper knows after a crash.

#include "keeper/testing/cluster_fixture.h"

namespace baton::keeper {
namespace {

class ProgressTest : public ClusterTest {};

/// A recovery or a retained history keeps only 24 MiB beyond it, of which a writer leaves 16 MiB uncommitted.
TEST_F(ProgressTest, StoredCommitPositionFollowsFastWriter) {
  constexpr uint64_t kFrameBytes = 256 * kKiB;
  constexpr size_t kFrameCount = 64;
  change_options([](Options& options) {
    options.segment_bytes = 8 * kMiB;
    options.default_log_quota_bytes = kGiB;
  });
  SimulatedWriter& writer = elect_writer();
  ASSERT_TRUE(commit_frames(writer, kFrameCount, kFrameBytes));

  for (SimulatedHost& host : hosts) host.kill();
  hosts[0].start();

  const proto::LogState state = get_state(0);
  EXPECT_GT(Lsn(state.flush_lsn()), kStartLsn + kFrameCount * kFrameBytes / 2);
  EXPECT_LT(state.flush_lsn() - state.commit_lsn(), 8 * kMiB);
}

}  // namespace
}  // namespace baton::keeper
