#include "pageserver/timeline/read_gate.h"

#include "common/testing.h"

namespace baton::pageserver {
namespace {

using testing::ElementsAre;

class ReadGateTest : public testing::Test {
 protected:
  ReadGateTest() { gate_.publish_view(std::make_shared<View>(), Lsn(100)); }

  void start_read(uint64_t lsn, Duration timeout = 60s) {
    spawn(loop_.get_executor(), read(Lsn(lsn), timeout));
    run_ready_handlers();
  }
  void run_ready_handlers() {
    loop_.restart();
    loop_.poll();
  }

  asio::io_context loop_;
  int first_waiter_count_ = 0;
  ReadGate gate_{[this] { ++first_waiter_count_; }};
  std::vector<std::pair<uint64_t, StatusCode>> results_;

 private:
  Task<> read(Lsn lsn, Duration timeout) {
    const auto snapshot = co_await gate_.wait_for_snapshot(lsn, Clock::now() + timeout);
    results_.emplace_back(lsn.value, snapshot.status().code());
  }
};

TEST_F(ReadGateTest, WaitingReadDoesNotDelayOthers) {
  for (const uint64_t lsn : {300, 200, 100}) start_read(lsn);
  gate_.publish_lsn(Lsn(250));
  run_ready_handlers();

  EXPECT_THAT(results_, ElementsAre(std::pair(100, StatusCode::kOk), std::pair(200, StatusCode::kOk)));
  EXPECT_EQ(first_waiter_count_, 1);
  gate_.publish_lsn(Lsn(300));
  run_ready_handlers();
  EXPECT_FALSE(gate_.has_waiters());
}

TEST_F(ReadGateTest, ErrorReleasesEveryWaiterAndSparesIngestedPositions) {
  for (const uint64_t lsn : {200, 300}) start_read(lsn);
  gate_.set_error(absl::UnavailableError("the shard was split"));
  run_ready_handlers();
  start_read(100);

  EXPECT_THAT(results_,
              ElementsAre(std::pair(200, StatusCode::kUnavailable), std::pair(300, StatusCode::kUnavailable),
                          std::pair(100, StatusCode::kOk)));
}

TEST_F(ReadGateTest, TimeoutRemovesTheWaiter) {
  start_read(200, 1ms);
  loop_.run();

  EXPECT_THAT(results_, ElementsAre(std::pair(200, StatusCode::kDeadlineExceeded)));
  EXPECT_FALSE(gate_.has_waiters());
}

TEST_F(ReadGateTest, RefusesWaitersBeyondTheLimit) {
  for (size_t count = 0; count <= ReadGate::kMaxWaiterCount; ++count) start_read(200);

  EXPECT_THAT(results_, ElementsAre(std::pair(200, StatusCode::kResourceExhausted)));
  gate_.publish_lsn(Lsn(200));
  run_ready_handlers();
  EXPECT_EQ(results_.size(), ReadGate::kMaxWaiterCount + 1);
}

}  // namespace
}  // namespace baton::pageserver
