#include "proxy/outcome/outcome_scanner.h"

#include <gmock/gmock.h>

#include "common/testing.h"
#include "wal/record/encoder.h"

namespace baton::proxy {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::Key;

// Resource managers and record types of PostgreSQL.
constexpr uint8_t kXlogManager = 0;
constexpr uint8_t kTransactionManager = 1;
constexpr uint8_t kNoOperation = 0x20;
constexpr uint8_t kSwitch = 0x40;
constexpr uint64_t kSessionKey = 0x1122334455667788;
constexpr Lsn kLogStartLsn(wal::kWalSegmentSize - 2 * wal::kWalPageSize);

class OutcomeScannerTest : public testing::Test {
 protected:
  void add_commit(const wal::RequestRecord& record) {
    std::string main_data = "12345678";
    wal::append_request_record(record, main_data);
    encoder_.add_record(kTransactionManager, 0, 700, wal::encode_main_data(main_data));
  }

  void add_no_operation(std::string_view main_data) {
    encoder_.add_record(kXlogManager, kNoOperation, 0, wal::encode_main_data(main_data));
  }

  StatusOr<TermOutcome> scan(Lsn start_lsn = kLogStartLsn, std::optional<Lsn> end_lsn = std::nullopt) {
    OutcomeScanner scanner(start_lsn, end_lsn.value_or(encoder_.get_end_lsn()), {kSessionKey});
    while (!scanner.is_finished()) {
      RETURN_IF_ERROR(scanner.scan_wal(
          std::string_view(encoder_.get_wal()).substr(scanner.get_next_lsn() - kLogStartLsn, 13)));
    }
    return scanner.get_outcome();
  }

  wal::Encoder encoder_{{.system_identifier = 5, .record_start_lsn = Lsn(4000)}, kLogStartLsn};
};

TEST_F(OutcomeScannerTest, ReturnsTheReplyAndStateChangesOfAQueriedSession) {
  std::string changes;
  ASSERT_TRUE(wal::append_state_change("set", "1", changes) &&
              wal::append_state_change("erased", std::nullopt, changes));
  add_commit({.session_key = 9, .request_number = 4, .reply = "other"});
  add_commit({.session_key = kSessionKey, .request_number = 4, .reply = "reply", .state_changes = changes});
  const RequestOutcome expected{.has_commit = true,
                                .state_changes = {{"set", "1"}, {"erased", std::nullopt}},
                                .reply = "replyZ\0\0\0\5I"s};
  EXPECT_THAT(scan().value().requests, ElementsAre(testing::Pair(RequestId{kSessionKey, 4}, expected)));
}

TEST_F(OutcomeScannerTest, ReturnsStateChangesOfEverySize) {
  for (const uint64_t size_bytes : {4089, 4090, 4096, 4097, 65'534, 65'535, 70'000}) {
    const std::string value(size_bytes, 'x');
    std::string changes;
    ASSERT_TRUE(wal::append_state_change("set", value, changes));
    add_commit(
        {.session_key = kSessionKey, .request_number = size_bytes, .reply = "", .state_changes = changes});
    EXPECT_EQ(scan().value().requests.at({kSessionKey, size_bytes}).state_changes,
              (wal::StateChanges{{"set", value}}));
  }
}

TEST_F(OutcomeScannerTest, ReportsAnOutsideEffectWithoutACommit) {
  std::string main_data;
  wal::append_request_record({.session_key = kSessionKey, .request_number = 4}, main_data);
  add_no_operation(main_data);
  EXPECT_EQ(scan().value().requests.at({kSessionKey, 4}), RequestOutcome{.has_lost_state = true});
}

TEST_F(OutcomeScannerTest, StartsAtEveryPageBoundaryInsideARecordAndAtItsEnd) {
  add_no_operation(std::string(3 * wal::kWalPageSize + 3, 'x'));
  const Lsn record_end_lsn = encoder_.get_end_lsn();
  add_commit({.session_key = kSessionKey, .request_number = 1});
  for (uint64_t page_count = 0; page_count <= 4; ++page_count) {
    const Lsn start_lsn = std::min(kLogStartLsn + page_count * wal::kWalPageSize, record_end_lsn);
    EXPECT_THAT(scan(start_lsn).value().requests, ElementsAre(Key(RequestId{kSessionKey, 1})));
  }
}

TEST_F(OutcomeScannerTest, StartsInThePaddingOfASegmentSwitch) {
  const Lsn switch_lsn = encoder_.get_next_record_lsn();
  encoder_.add_record(kXlogManager, kSwitch, 0, "");
  encoder_.pad_switch_record(switch_lsn);
  add_commit({.session_key = kSessionKey, .request_number = 1});
  EXPECT_EQ(scan(kLogStartLsn + wal::kWalPageSize).value().requests.size(), 1);
}

TEST_F(OutcomeScannerTest, IgnoresACommitThatTheEndOfTheTermCuts) {
  add_no_operation(std::string(wal::kWalPageSize - 100, 'x'));
  add_commit({.session_key = kSessionKey, .request_number = 1, .reply = std::string(200, 'r')});
  EXPECT_TRUE(scan(kLogStartLsn, kLogStartLsn + wal::kWalPageSize).value().requests.empty());
}

TEST_F(OutcomeScannerTest, FailsOnAnUnknownVersionInsteadOfReportingNoCommit) {
  std::string main_data;
  wal::append_request_record({.session_key = kSessionKey}, main_data);
  ++main_data[main_data.size() - 4];
  add_no_operation(main_data);
  EXPECT_EQ(scan().status().code(), StatusCode::kDataLoss);
}

}  // namespace
}  // namespace baton::proxy
