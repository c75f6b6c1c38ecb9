#include "proxy/session/session_testing.h"

namespace baton::proxy {
namespace {

using namespace std::string_literals;
using ClientSessionTest = SessionFixture;

TEST_F(ClientSessionTest, HoldsReplyUntilItsTicketIsConfirmed) {
  send_request("Q:read");
  send_reply("E:22012 Z:I");
  EXPECT_EQ(read_client(), "");
  confirm_tickets();
  EXPECT_EQ(read_client(), "E:22012 Z:I");
  EXPECT_TRUE(session_.is_idle());
}

TEST_F(ClientSessionTest, HoldsReplyAndItsSuccessorsUntilItsDependencyIsCommitted) {
  send_request("Q:write Q:read");
  send_reply("C Z:I", Lsn(50));
  EXPECT_EQ(deliver_reply("D Z:I"), "");
  term_check_.handle_commit_lsn(*primary_, Lsn(50));
  session_.release_replies();
  EXPECT_EQ(read_client(), "C Z:I D Z:I");
}

TEST_F(ClientSessionTest, CountsStateUntilItIsReplacedOrErased) {
  const size_t initial_bytes = session_.get_memory_bytes();
  const auto get_growth_mib = [&] { return (session_.get_memory_bytes() - initial_bytes + kKiB) / kMiB; };
  run_request("Q:begin", "C:BEGIN Z:T");
  for (int index = 0; index < 3; ++index) {
    send_request("Q:set");
    session_.handle_state_change({"key", std::string(kMiB, 'x')});
    send_reply("C:SET Z:T");
  }
  EXPECT_EQ(get_growth_mib(), 3);
  confirm_tickets();
  EXPECT_EQ(get_growth_mib(), 1);
  read_client();
  send_request("Q:commit");
  deliver_reply("C:COMMIT Z:I");
  EXPECT_EQ(get_growth_mib(), 1);
  send_request("Q:reset");
  session_.handle_state_change({"key", std::nullopt});
  deliver_reply("C:RESET Z:I");
  EXPECT_EQ(get_growth_mib(), 0);
}

TEST_F(ClientSessionTest, SendsNoMoreThanItsCreditAndThenStopsReading) {
  session_.handle_client_bytes(encode_message('Q', std::string(2 * kWindowBytes, 'x')));
  EXPECT_EQ(compute_input_.size(), kWindowBytes);
  EXPECT_FALSE(session_.can_accept_input());
  session_.handle_credit(kWindowBytes);
  EXPECT_EQ(compute_input_.size(), 2 * kWindowBytes);
  EXPECT_TRUE(session_.can_accept_input());
}

TEST_F(ClientSessionTest, ReturnsCreditOnlyForBytesThatTheClientHasAccepted) {
  send_request("Q:read");
  send_reply("D:" + std::string(kWindowBytes / 2, 'x'));
  confirm_tickets();
  EXPECT_EQ(returned_credit_bytes_, 0);
  const size_t reply_bytes = session_.get_client_output().size();
  session_.consume_client_output(reply_bytes);
  EXPECT_EQ(returned_credit_bytes_, encode_words("K Z:I").size() + reply_bytes);
}

TEST_F(ClientSessionTest, FindsRequestsInInputThatArrivesByteByByte) {
  for (const char byte : encode_words("P:name B E S Q:read")) session_.handle_client_bytes({&byte, 1});
  EXPECT_EQ(read_compute(), "P:name B E S Q:read");
  deliver_reply("1 2 C Z:I");
  EXPECT_FALSE(session_.is_idle());
  deliver_reply("C Z:I");
  EXPECT_TRUE(session_.is_idle());
}

TEST_F(ClientSessionTest, SyncInsideCopyExpectsNoReply) {
  run_request("P B E S", "1 2 G");
  send_request("d d c S");
  deliver_reply("C Z:I", /*terminator_count=*/2);
  EXPECT_TRUE(session_.is_idle());
}

TEST_F(ClientSessionTest, QuerySkippedAfterExtendedErrorExpectsNoReply) {
  send_request("P Q:write S");
  deliver_reply("E:42601 Z:I", /*terminator_count=*/2);
  EXPECT_TRUE(session_.is_idle());
}

TEST_F(ClientSessionTest, RequestBeforeTerminateMessageIsExecuted) {
  send_request("Q:write X");
  session_.handle_client_end();
  EXPECT_EQ(read_compute(), "Q:write");
  EXPECT_FALSE(has_close_message_);
  deliver_reply("C Z:I");
  EXPECT_TRUE(has_close_message_);
}

TEST_F(ClientSessionTest, TerminateMessageDuringCopyClosesSession) {
  run_request("Q:copy", "G");
  send_request("d X");
  EXPECT_TRUE(has_close_message_);
}

TEST_F(ClientSessionTest, InvalidMessageLengthIsNotForwarded) {
  session_.handle_client_bytes("Q\0\0\0\3"s);
  EXPECT_EQ(read_compute(), "");
  EXPECT_EQ(read_client(), "F:08P01");
}

TEST_F(ClientSessionTest, TerminatedRequestWithoutRecordHadNoEffectAndIsNotRepeated) {
  send_request("Q:write");
  EXPECT_EQ(deliver_reply("F:57P01"), "");
  ASSERT_TRUE(session_.is_interrupted());
  session_.confirm_interruption();
  session_.handle_outcome({});
  EXPECT_EQ(read_client(), "F:57P01");
}

TEST_F(ClientSessionTest, TerminatedRequestThatCommittedInPartHasUnknownOutcome) {
  send_request("Q:call");
  deliver_reply("F:57P01");
  session_.confirm_interruption();
  crash_compute({{0, {.has_commit = true}}});
  EXPECT_EQ(read_client(), "F:08007");
}

TEST_F(ClientSessionTest, RequestAfterTerminationOfIdleBackendIsNotSent) {
  deliver_reply("F:57P01");
  send_request("Q:write");
  session_.terminate("cause");
  EXPECT_EQ(read_compute(), "");
  EXPECT_EQ(read_client(), "F:57P01");
}

TEST_F(ClientSessionTest, OtherFatalErrorIsUnchangedIfTheRequestHasNoRecord) {
  send_request("Q:write");
  EXPECT_EQ(deliver_reply("F:25P04"), "");
  session_.confirm_interruption();
  session_.handle_outcome({});
  EXPECT_EQ(read_client(), "F:25P04");
  EXPECT_EQ(session_.get_phase(), Phase::kClosed);
}

TEST_F(ClientSessionTest, OtherFatalErrorAfterPartialCommitHasUnknownOutcome) {
  send_request("Q:call");
  deliver_reply("F:25P04");
  session_.confirm_interruption();
  crash_compute({{0, {.has_commit = true}}});
  EXPECT_EQ(read_client(), "F:08007");
}

TEST_F(ClientSessionTest, TerminateMessageAfterSkippedQueryClosesSession) {
  send_request("P Q:write X");
  deliver_reply("E:42601");
  EXPECT_TRUE(has_close_message_);
}

TEST_F(ClientSessionTest, CancellationOfIdlePipelineIsIgnored) {
  run_request("B E H", "2 C:INSERT");
  session_.handle_cancel_request();
  EXPECT_TRUE(cancelled_indexes_.empty());
}

TEST_F(ClientSessionTest, ErrorCanFollowIncompleteSmallMessage) {
  send_request("Q:read");
  session_.handle_reply({.bytes = encode_words("D:row").substr(0, 7)});
  confirm_tickets();
  session_.terminate("cause");
  EXPECT_EQ(read_client(), "F:08007");
}

TEST_F(ClientSessionTest, DrainEndsPipelineBetweenTransactions) {
  send_request("Q:begin");
  session_.set_draining(true);
  send_request("Q:write Q:commit Q:next");
  for (const auto& [request, reply] :
       {std::pair("Q:begin", "C:BEGIN Z:T"), std::pair("Q:write", "C:INSERT Z:T"),
        std::pair("Q:commit", "C:COMMIT Z:I")}) {
    EXPECT_FALSE(session_.is_drained());
    EXPECT_EQ(read_compute(), request);
    EXPECT_EQ(deliver_reply(reply), reply);
  }
  EXPECT_EQ(read_compute(), "");
  ASSERT_TRUE(session_.is_drained());
  session_.terminate("drain");
  EXPECT_EQ(read_client(), "F:57P01");
}

TEST_F(ClientSessionTest, CanceledDrainSendsHeldRequests) {
  session_.set_draining(true);
  send_request("Q:next");
  session_.set_draining(false);
  EXPECT_EQ(read_compute(), "Q:next");
}

TEST_F(ClientSessionTest, NoErrorIsInsertedIntoLargeMessage) {
  send_request("Q:read");
  const std::string piece =
      encode_message('D', std::string(ClientSession::kMaxHeldMessageBytes, 'x')).substr(0, 7);
  session_.handle_reply({.bytes = piece});
  confirm_tickets();
  crash_compute();
  EXPECT_EQ(session_.get_client_output(), piece);
  EXPECT_EQ(session_.get_phase(), Phase::kClosed);
}

TEST_F(ClientSessionTest, IncompleteRowBeyondTheWindowIsHeldAndCredited) {
  send_request("Q:read");
  deliver_reply("T D");
  const std::string piece = encode_message('D', std::string(2 * kWindowBytes, 'x')).substr(0, kWindowBytes);
  session_.handle_reply({.bytes = piece});
  confirm_tickets();
  EXPECT_GE(returned_credit_bytes_, kWindowBytes);
  crash_compute();
  EXPECT_EQ(read_client(), "E:40001 Z:I");
}

}  // namespace
}  // namespace baton::proxy
