#include "node/event_log.h"

#include <gtest/gtest.h>

#include "common/file.h"
#include "common/testing.h"

namespace baton::node {
namespace {

class EventLogTest : public testing::Test {
 protected:
  void save_events(EventLog& log) {
    ASSERT_EQ(run_until_complete(context_, log.save_events(context_.get_executor())), OkStatus());
  }
  static proto::EventList list_events(const EventLog& log, uint64_t timeline) {
    proto::ListEventsRequest request;
    request.add_timelines(timeline);
    return log.list_events(request);
  }

  asio::io_context context_;
  TemporaryDirectory directory_;
};

TEST_F(EventLogTest, DropsTheOldestEventsAndTheirFiles) {
  EventLog log("agent-1", directory_.get_path());
  log.record_event(TimelineId(1), "swap", "oldest");
  save_events(log);
  for (size_t index = 0; index < EventLog::kEventsPerFile * EventLog::kMaxFileCount; ++index)
    log.record_event(TimelineId(2), "swap", "filler");
  log.record_event(TimelineId(2), "swap", "newest");
  save_events(log);

  const EventLog reopened_log("agent-1", directory_.get_path());
  EXPECT_EQ(list_events(reopened_log, 1).events_size(), 0);
  EXPECT_EQ(list_events(reopened_log, 2).events_size(), EventLog::kMaxReplyEventCount);
  EXPECT_EQ(list_events(reopened_log, 2).events().rbegin()->description(), "newest");
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(directory_.get_path())),
            EventLog::kMaxFileCount);
}

TEST_F(EventLogTest, CopiesAnEventOnceAcrossRestarts) {
  const proto::Event event = EventLog("agent-1", directory_.get_path() / "other")
                                 .record_event(TimelineId(1), "swap", "not UTF-8: \xff");
  for (int start_count = 0; start_count < 2; ++start_count) {
    EventLog log("controller-1", directory_.get_path());
    EXPECT_EQ(list_events(log, 1).events_size(), start_count);
    log.copy_event(event);
    EXPECT_EQ(list_events(log, 1).events_size(), 1);
    save_events(log);
  }
}

TEST_F(EventLogTest, SkipsADamagedFile) {
  ASSERT_EQ(write_file_atomically(directory_.get_path() / "1", "damaged"), OkStatus());
  EventLog log("agent-1", directory_.get_path());
  log.record_event(TimelineId(1), "swap", "after the damage");
  save_events(log);
  EXPECT_EQ(list_events(EventLog("agent-1", directory_.get_path()), 1).events_size(), 1);
}

}  // namespace
}  // namespace baton::node
