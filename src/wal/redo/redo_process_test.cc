#include "wal/redo/redo_process.h"

#include <sys/prctl.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "common/system_call_filter.h"
#include "common/testing.h"
#include "wal/page_layout.h"
#include "wal/testing/test_records.h"
#include "wal/testing/test_timeline.h"

namespace baton::wal {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

constexpr PageKey kKey{KeyKind::kMainFork, 1663, 5, 20'000, 7};

/// Returns the running or unreaped children of the calling thread.
std::vector<pid_t> list_children() {
  std::ifstream file("/proc/thread-self/children");
  return {std::istream_iterator<pid_t>(file), std::istream_iterator<pid_t>()};
}

class RedoProcessTest : public testing::Test {
 protected:
  RedoProcessTest() { initialize_page(page_); }

  /// Applies `record_count` records that mark the page all-visible, at consecutive LSNs.
  Status mark_visible(RedoProcessPool& pool, TimelineId timeline = TimelineId(1), size_t record_count = 1) {
    PageKey map_page = kKey;
    map_page.kind = KeyKind::kVisibilityMapFork;
    const xl_heap_visible data{.flags = VISIBILITYMAP_ALL_VISIBLE};
    const std::string record = make_record(RM_HEAP2_ID, XLOG_HEAP2_VISIBLE,
                                           encode_block_references({map_page, kKey}, view_bytes(data)));
    std::vector<Version> versions;
    while (versions.size() < record_count)
      versions.push_back({Lsn(++last_lsn_), VersionKind::kRecord, record});
    RETURN_IF_ERROR(pool.apply_records(timeline, kKey, versions, page_));
    EXPECT_EQ(PageGetLSN(page_.data()), last_lsn_);
    return OkStatus();
  }

  RedoProcessPool pool_{get_test_runtime()};
  alignas(8) std::array<char, kPageSize> page_{};
  uint64_t last_lsn_ = 0;
};

TEST_F(RedoProcessTest, UsesOneProcessPerTimeline) {
  for (const uint64_t timeline : {1, 2, 1, 2}) ASSERT_OK(mark_visible(pool_, TimelineId(timeline)));

  EXPECT_THAT(list_children(), SizeIs(2));
}

TEST_F(RedoProcessTest, AppliesChainLongerThanOneRequest) {
  EXPECT_OK(mark_visible(pool_, TimelineId(1), 5000));
}

TEST_F(RedoProcessTest, AppliesNothingWithoutItsSystemCallFilter) {
  // A filter applies to one thread and the processes that it starts.
  std::jthread([this] {
    SystemCallFilter filter(SystemCallFilter::kAllow);
    filter.add_rules(SystemCallFilter::kRefuse, "seccomp");
    filter.add_rules(SystemCallFilter::kRefuse, "prctl",
                     {SystemCallFilter::match_argument(0, PR_SET_SECCOMP)});
    ASSERT_EQ(filter.install_rules(), 0);

    EXPECT_FALSE(mark_visible(pool_).ok());
  }).join();
}

TEST_F(RedoProcessTest, ReplacesKilledProcess) {
  ASSERT_OK(mark_visible(pool_));
  ASSERT_THAT(list_children(), SizeIs(1));
  ASSERT_EQ(kill(list_children().front(), SIGKILL), 0);

  EXPECT_OK(mark_visible(pool_));
  EXPECT_THAT(list_children(), SizeIs(1));
}

TEST_F(RedoProcessTest, ReportsPanicAndRecovers) {
  const std::string record = make_record(
      RM_HEAP_ID, XLOG_HEAP_DELETE, encode_block_references({kKey}, view_bytes(xl_heap_delete{.offnum = 3})));
  const Version version{Lsn(100), VersionKind::kRecord, record};

  const Status status = pool_.apply_records(TimelineId(1), kKey, {&version, 1}, page_);

  EXPECT_EQ(status.code(), StatusCode::kDataLoss);
  EXPECT_THAT(status.ToString(), HasSubstr("invalid lp"));
  EXPECT_OK(mark_visible(pool_));
}

TEST_F(RedoProcessTest, RejectsRecordOnUninitializedPage) {
  page_.fill(0);

  EXPECT_THAT(mark_visible(pool_).ToString(), HasSubstr("uninitialized page"));
}

TEST_F(RedoProcessTest, IdleProcessIsTerminated) {
  RedoProcessPool pool(get_test_runtime(), 20ms);
  ASSERT_OK(mark_visible(pool));

  for (const TimePoint deadline = Clock::now() + 30s; !list_children().empty();
       std::this_thread::sleep_for(5ms)) {
    ASSERT_LT(Clock::now(), deadline);
  }
}

TEST_F(RedoProcessTest, ProcessRunsUnderSystemCallFilter) {
  ASSERT_OK(mark_visible(pool_));
  const auto count_filters = [](const std::string& pid) {
    std::ifstream file("/proc/" + pid + "/status");
    std::string word;
    while (file >> word && word != "Seccomp_filters:") continue;
    return *std::istream_iterator<int>(file);
  };

  EXPECT_EQ(count_filters(std::to_string(list_children().at(0))), count_filters("self") + 1);
}

}  // namespace
}  // namespace baton::wal
