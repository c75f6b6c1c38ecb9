#include "proxy/protocol_tracker.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace baton::proxy {
namespace {

using namespace std::string_literals;

const std::string kReady = encode_message('Z', "I");

/// Returns one empty message for each character of `types`.
std::string encode_messages(std::string_view types) {
  std::string bytes;
  for (const char type : types) bytes += encode_message(type, "");
  return bytes;
}

std::string encode_error(const std::string& severity, const std::string& code) {
  return encode_message('E', "V" + severity + "\0C"s + code + "\0Mtext\0\0"s);
}

class ProtocolTrackerTest : public testing::Test {
 protected:
  ProtocolTrackerTest() { forward_replies(kReady); }

  /// Returns what the client receives.
  std::string forward_replies(std::string bytes) {
    const auto result = tracker_.scan_replies(bytes);
    is_final_ = result.is_final;
    return bytes.substr(0, result.forwarded_bytes);
  }

  ProtocolTracker tracker_{/*can_write=*/true};
  bool is_final_ = false;
};

TEST_F(ProtocolTrackerTest, OutcomeIsUnknownUntilLastReadyForQueryOfPipeline) {
  EXPECT_EQ(tracker_.get_closing_sqlstate(), "57P01");
  tracker_.scan_requests(encode_messages("PBESBES"));
  forward_replies(encode_messages("12C") + kReady + encode_messages("2C"));
  EXPECT_EQ(tracker_.get_closing_sqlstate(), "08007");
  forward_replies(kReady);
  EXPECT_EQ(tracker_.get_closing_sqlstate(), "57P01");
}

TEST_F(ProtocolTrackerTest, RequestWithoutSyncIsOutstanding) {
  tracker_.scan_requests(encode_messages("QBEH"));
  forward_replies(kReady + encode_messages("2C"));
  EXPECT_EQ(tracker_.get_closing_sqlstate(), "08007");
}

TEST_F(ProtocolTrackerTest, SyncInsideSuccessfulCopyExpectsNoReply) {
  tracker_.scan_requests(encode_messages("PBES"));
  forward_replies(encode_messages("12G"));
  tracker_.scan_requests(encode_messages("ddcS"));
  forward_replies(encode_messages("C"));
  EXPECT_TRUE(tracker_.has_outstanding_request());
  forward_replies(kReady);
  EXPECT_FALSE(tracker_.has_outstanding_request());
}

TEST_F(ProtocolTrackerTest, CopyWithoutFinalSyncIsOutstanding) {
  tracker_.scan_requests(encode_messages("PBESdcH"));
  forward_replies(encode_messages("12GC"));
  EXPECT_TRUE(tracker_.has_outstanding_request());
}

TEST_F(ProtocolTrackerTest, SyncInsideFailedCopyStaysCounted) {
  tracker_.scan_requests(encode_messages("PBESdcSQ"));
  forward_replies(encode_messages("12G") + encode_error("ERROR", "22000") + kReady + kReady +
                  encode_messages("C"));
  EXPECT_TRUE(tracker_.has_outstanding_request());
  forward_replies(kReady);
  EXPECT_FALSE(tracker_.has_outstanding_request());
}

TEST_F(ProtocolTrackerTest, TerminationDuringRequestBecomesUnknownOutcome) {
  tracker_.scan_requests(encode_messages("Q"));
  EXPECT_EQ(forward_replies(encode_error("FATAL", "57P01")), encode_error("FATAL", "08007"));
  EXPECT_TRUE(is_final_);
  EXPECT_FALSE(tracker_.can_append_error());
}

TEST_F(ProtocolTrackerTest, PanicDuringRequestBecomesUnknownOutcome) {
  tracker_.scan_requests(encode_messages("Q"));
  EXPECT_EQ(forward_replies(encode_error("PANIC", "53100")), encode_error("PANIC", "08007"));
}

TEST_F(ProtocolTrackerTest, OtherErrorsAreUnchanged) {
  tracker_.scan_requests(encode_messages("Q"));
  const std::string errors = encode_error("ERROR", "57P01") + encode_error("FATAL", "25P04");
  EXPECT_EQ(forward_replies(errors), errors);
}

TEST_F(ProtocolTrackerTest, WithholdsCrashWarning) {
  EXPECT_EQ(forward_replies(encode_message('N', "VWARNING\0C57P02\0Rquickdie\0\0"s)), "");
  EXPECT_TRUE(is_final_);
  EXPECT_TRUE(tracker_.can_append_error());
}

TEST_F(ProtocolTrackerTest, ForwardsOnlyLargeMessagesInPieces) {
  EXPECT_EQ(forward_replies(encode_message('D', "row").substr(0, 7)), "");
  EXPECT_TRUE(tracker_.can_append_error());

  const std::string row = encode_message('D', std::string(ProtocolTracker::kMaxWholeMessageBytes, 'x'));
  EXPECT_EQ(forward_replies(row.substr(0, 7)).size(), 7);
  EXPECT_FALSE(tracker_.can_append_error());
  EXPECT_EQ(forward_replies(row.substr(7)).size(), row.size() - 7);
  EXPECT_TRUE(tracker_.can_append_error());
}

TEST(ReplicaProtocolTrackerTest, OutcomeIsNeverUnknown) {
  ProtocolTracker tracker(/*can_write=*/false);
  EXPECT_EQ(tracker.get_closing_sqlstate(), "57P03");
  std::string ready = kReady;
  tracker.scan_replies(ready);
  tracker.scan_requests(encode_messages("Q"));
  EXPECT_EQ(tracker.get_closing_sqlstate(), "57P01");
}

RC_GTEST_FIXTURE_PROP(ProtocolTrackerTest, CountsQueriesAtAnyFragmentation,
                      (const std::vector<std::string>& queries)) {
  std::string requests;
  for (const std::string& query : queries) requests += encode_message('Q', query);
  for (size_t offset = 0; offset < requests.size();) {
    const size_t size_bytes = *rc::gen::inRange<size_t>(1, 20);
    tracker_.scan_requests(std::string_view(requests).substr(offset, size_bytes));
    offset += size_bytes;
  }
  for (size_t index = 0; index < queries.size(); ++index) {
    RC_ASSERT(tracker_.has_outstanding_request());
    forward_replies(kReady);
  }
  RC_ASSERT(!tracker_.has_outstanding_request());
}

}  // namespace
}  // namespace baton::proxy
