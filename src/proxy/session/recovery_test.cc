#include <gmock/gmock.h>

#include "common/lost_transaction.h"
#include "proxy/session/session_testing.h"

namespace baton::proxy {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::Pair;

const std::string kFailTransaction = "Q:" + std::string(kLostTransactionQuery);

RequestOutcome make_commit(const std::string& reply) {
  return {.has_commit = true, .reply = encode_words(reply)};
}

RequestOutcome make_unfinished_commit(const std::string& reply) {
  return {.has_commit = true, .reply = encode_words(reply), .is_unfinished = true};
}

class RecoveryTest : public SessionFixture {
 protected:
  void show_result_in_transaction() {
    run_request("Q:begin", "C:BEGIN Z:T");
    run_request("Q:update", "C:UPDATE Z:T");
  }
  void answer_fail_transaction_query() { EXPECT_EQ(deliver_reply("C:BEGIN E:40001 Z:E"), ""); }
};

TEST_F(RecoveryTest, IdleSessionMovesWithItsStateAtItsNextRequest) {
  session_.handle_state_change({"work_mem", "7MB"});
  run_request("Q:set", "C:SET Z:I");
  crash_compute();
  EXPECT_FALSE(session_.needs_compute());
  send_request("Q:read");
  EXPECT_EQ(move_session(), "Q:read");
  EXPECT_THAT(opened_state_, ElementsAre(Pair("role", "app"), Pair("work_mem", "7MB")));
  EXPECT_EQ(deliver_reply("D Z:I"), "D Z:I");
}

TEST_F(RecoveryTest, ReplyWhoseCommitDidNotSurviveIsDiscardedWithItsState) {
  send_request("Q:write");
  session_.handle_state_change({"currval", "5"});
  send_reply("C:first Z:I", kEndLsn + 1);
  confirm_tickets();
  crash_compute();
  EXPECT_EQ(move_session(), "Q:write");
  EXPECT_FALSE(opened_state_.contains("currval"));
  EXPECT_EQ(deliver_reply("C:second Z:I"), "C:second Z:I");
}

TEST_F(RecoveryTest, HeldReplyWhoseOwnCommitSurvivedNeedsNoTicket) {
  send_request("Q:write");
  send_reply("D C Z:I", kEndLsn);
  crash_compute({{0, {.has_commit = true}}});
  EXPECT_EQ(read_client(), "D C Z:I");
  EXPECT_TRUE(session_.is_idle());
}

TEST_F(RecoveryTest, StaleReadIsRepeatedAlthoughItsDependencySurvived) {
  send_request("Q:read");
  send_reply("D:stale Z:I", Lsn(1));
  crash_compute();
  EXPECT_EQ(read_client(), "");
  EXPECT_EQ(move_session(), "Q:read");
}

TEST_F(RecoveryTest, CommitDoesNotConfirmStatementThatArrivedAfterIt) {
  send_request("B:commit E");
  send_request("B:read E S");
  send_reply("2 C:COMMIT 2 D:stale C Z:I", kEndLsn);
  crash_compute({{0, {.has_commit = true}}});
  EXPECT_EQ(read_client(), "F:08007");
}

TEST_F(RecoveryTest, LostReplyOfSurvivingCommitComesFromTheLog) {
  send_request("B E S Q:read");
  RequestOutcome record = make_commit("2 C:INSERT Z:I");
  record.state_changes = {{"currval", "5"}};
  crash_compute({{0, record}});
  EXPECT_EQ(move_session(), "Q:read");
  EXPECT_EQ(read_client(), "2 C:INSERT Z:I");
  EXPECT_EQ(opened_state_["currval"], "5");
}

TEST_F(RecoveryTest, LoggedReplyNeedsNoSuccessor) {
  send_request("Q:write");
  const std::string report = encode_message('S', "client_encoding\0LATIN1\0"s);
  crash_compute({{0, {.has_commit = true, .reply = encode_words("C") + report + encode_words("Z:I")}}});
  EXPECT_EQ(read_client(), "C S:client_encoding Z:I");
  EXPECT_FALSE(session_.needs_compute());
}

TEST_F(RecoveryTest, RepetitionReportsOnlyParametersThatDifferAtItsEnd) {
  const std::string local_encoding = "S:client_encoding\0LATIN1"s;
  send_request("Q:begin");
  EXPECT_EQ(deliver_reply("C:BEGIN C:SET " + local_encoding + " Z:T"), "C:BEGIN C:SET S:client_encoding Z:T");
  crash_compute();
  attach();
  session_.handle_reply(
      {.bytes = encode_words("S:client_encoding\0UTF8 S:TimeZone\0CET K Z:I"s), .consumed_input_bytes = 0});
  confirm_tickets();
  EXPECT_EQ(read_client(), "");
  EXPECT_EQ(deliver_reply("C:BEGIN C:SET " + local_encoding + " Z:T"), "S:TimeZone");
}

TEST_F(RecoveryTest, TransactionThatALoggedCommitChainedIsLost) {
  show_result_in_transaction();
  send_request("Q:chain Q:update");
  crash_compute({{2, make_commit("C:COMMIT Z:T")}});
  EXPECT_EQ(read_client(), "C:COMMIT Z:T");
  EXPECT_EQ(move_session(), kFailTransaction);
  answer_fail_transaction_query();
  EXPECT_EQ(deliver_reply("E:25P02 Z:E"), "E:40001 Z:E");
}

TEST_F(RecoveryTest, OnlyTheMessagesBehindALoggedCommitAreRepeated) {
  show_result_in_transaction();
  send_request("P B E C B E S Q:read");
  RequestOutcome record = make_unfinished_commit("1 2 C:COMMIT");
  record.state_changes = {{"currval", "5"}};
  crash_compute({{2, record}});
  EXPECT_EQ(read_client(), "1 2 C:COMMIT");
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (attempt > 0) crash_compute();
    EXPECT_EQ(move_session(), "C B E S Q:read");
    EXPECT_EQ(opened_state_["currval"], "5");
  }
  EXPECT_EQ(deliver_reply("3 2 C:INSERT Z:I"), "3 2 C:INSERT Z:I");
}

TEST_F(RecoveryTest, PipelineThatIsIdleAfterItsCommitContinues) {
  show_result_in_transaction();
  run_request("B E H", "2 C:COMMIT");
  crash_compute({{2, make_unfinished_commit("2 C:COMMIT")}});
  EXPECT_EQ(read_client(), "");
  send_request("S");
  EXPECT_EQ(move_session(), "S");
  EXPECT_EQ(deliver_reply("Z:I"), "Z:I");
}

TEST_F(RecoveryTest, MessagesBehindALoggedCommitAreNotRepeatedAfterALaterCommit) {
  send_request("B E B E S Q:write");
  crash_compute({{0, make_unfinished_commit("2 C:COMMIT")}, {1, make_commit("C Z:I")}});
  EXPECT_EQ(read_client(), "2 C:COMMIT F:08007");
}

TEST_F(RecoveryTest, MessagesBehindALoggedCommitAreNotRepeatedAfterTheirResults) {
  run_request("B E B E H", "2 C:COMMIT 2 D");
  crash_compute({{0, make_unfinished_commit("2 C:COMMIT")}});
  EXPECT_EQ(read_client(), "F:08007");
}

TEST_F(RecoveryTest, LoggedReplyOmitsWhatTheClientHas) {
  run_request("P H", "1");
  send_request("B E S");
  crash_compute({{0, make_commit("1 2 C Z:I")}});
  EXPECT_EQ(read_client(), "2 C Z:I");
}

TEST_F(RecoveryTest, FlushBeforeSyncDoesNotPreventRepetition) {
  send_request("P B E H S");
  EXPECT_EQ(deliver_reply("1 2 D C:INSERT"), "");
  send_reply("Z:I", kEndLsn + 1);
  crash_compute();
  EXPECT_EQ(move_session(), "P B E H S");
  send_reply("1 2 D C:INSERT");
  EXPECT_EQ(deliver_reply("Z:I"), "1 2 D C:INSERT Z:I");
}

TEST_F(RecoveryTest, RowsThatAnExitingBackendFlushesDoNotPreventRepetition) {
  send_request("Q:read");
  EXPECT_EQ(deliver_reply("T D F:57P01"), "");
  crash_compute();
  EXPECT_EQ(move_session(), "Q:read");
}

TEST_F(RecoveryTest, RequestThatAFullDiskEndedIsRepeatedAfterTheHandover) {
  send_request("Q:write");
  session_.handle_reply({.bytes = encode_error("FATAL", "57P01", kFullDiskMessage)});
  session_.handle_session_closed();
  confirm_tickets();
  session_.handle_handover();
  crash_compute();
  EXPECT_EQ(move_session(), "Q:write");
}

TEST_F(RecoveryTest, HandoverDoesNotReviveTerminatedSession) {
  deliver_reply("F:57P01");
  session_.handle_handover();
  crash_compute();
  EXPECT_EQ(read_client(), "F:57P01");
}

TEST_F(RecoveryTest, CrashWarningIsWithheldAndTheLogDecides) {
  send_request("B E S");
  session_.handle_reply({.bytes = encode_words("2") + encode_message('N', "VWARNING\0Rquickdie\0\0"s)});
  confirm_tickets();
  EXPECT_TRUE(session_.expects_swap());
  crash_compute({{0, make_commit("2 C Z:I")}});
  EXPECT_EQ(read_client(), "2 C Z:I");
}

TEST_F(RecoveryTest, PartlyCommittedRequestHasUnknownOutcome) {
  send_request("Q:call");
  crash_compute({{0, {.has_commit = true}}});
  EXPECT_EQ(read_client(), "F:08007");
}

TEST_F(RecoveryTest, RequestWithOutsideEffectIsNotRepeated) {
  send_request("Q:dblink");
  crash_compute({{0, {}}});
  EXPECT_EQ(read_client(), "F:08007");
}

TEST_F(RecoveryTest, ReadIsNotRepeatedAfterLaterRequestOfPipelineCommitted) {
  send_request("Q:read Q:write");
  crash_compute({{1, make_commit("C Z:I")}});
  EXPECT_EQ(read_client(), "F:08007");
}

TEST_F(RecoveryTest, CommitWithUndescribedStateIsAcknowledgedBeforeDisconnect) {
  send_request("Q:create");
  RequestOutcome record = make_commit("C Z:I");
  record.has_lost_state = true;
  crash_compute({{0, record}});
  EXPECT_EQ(read_client(), "C Z:I F:57P01");
}

TEST_F(RecoveryTest, SecondCrashFindsCommitOfTheRepetition) {
  send_request("Q:write");
  crash_compute();
  attach();
  crash_compute({{0, make_commit("C Z:I")}});
  EXPECT_EQ(read_client(), "C Z:I");
  EXPECT_TRUE(session_.is_idle());
}

TEST_F(RecoveryTest, RequestThatCrashesEveryComputeFails) {
  send_request("Q:crash");
  for (int count = 0; count < ClientSession::kMaxRepetitionCount; ++count) {
    crash_compute();
    EXPECT_EQ(move_session(), "Q:crash");
  }
  crash_compute();
  EXPECT_EQ(read_client(), "E:40001 Z:I");
  EXPECT_TRUE(session_.is_idle());
}

TEST_F(RecoveryTest, FencedTermsHaveSeparateLimitOfRepetitions) {
  const auto fence_compute = [&] {
    start_next_term();
    session_.handle_compute_loss();
    session_.handle_outcome({.end_lsn = kEndLsn});
  };
  send_request("Q:write");
  for (int count = 0; count < ClientSession::kMaxInterruptionCount; ++count) {
    fence_compute();
    ASSERT_EQ(move_session(), "Q:write");
  }
  fence_compute();
  EXPECT_EQ(read_client(), "E:40001 Z:I");
}

TEST_F(RecoveryTest, UnresolvedRequestHasUnknownOutcome) {
  send_request("Q:write");
  session_.handle_compute_loss();
  session_.terminate("timeout");
  EXPECT_EQ(read_client(), "F:08007");
}

TEST_F(RecoveryTest, FirstStatementIsRepeatedWithStartOfItsTransactionThroughTwoCrashes) {
  session_.handle_state_change({"statement", "begin"});
  run_request("P:begin B E S", "1 2 C:BEGIN Z:T");
  run_request("Q:set", "C:SET Z:T");
  send_request("Q:update");
  for (int crash_count = 0; crash_count < 2; ++crash_count) {
    crash_compute();
    EXPECT_EQ(move_session(), "P:begin B E S Q:set");
    EXPECT_FALSE(opened_state_.contains("statement"));
    session_.handle_state_change({"statement", "begin"});
    EXPECT_EQ(deliver_reply("1 2 C:BEGIN Z:T"), "");
  }
  EXPECT_EQ(deliver_reply("C:SET Z:T"), "");
  EXPECT_EQ(read_compute(), "Q:update");
  EXPECT_EQ(deliver_reply("C:UPDATE Z:T"), "C:UPDATE Z:T");
}

TEST_F(RecoveryTest, FailedRepetitionLosesOnlyTheTransaction) {
  session_.handle_state_change({"statement", "begin"});
  run_request("P:begin B E S", "1 2 C:BEGIN Z:T");
  run_request("Q:snapshot", "C:SET Z:T");
  send_request("Q:read");
  crash_compute();
  move_session();
  EXPECT_EQ(deliver_reply("1 2 C:BEGIN Z:T"), "");
  EXPECT_EQ(deliver_reply("E:22023 Z:E"), "");
  EXPECT_TRUE(has_close_message_);
  EXPECT_EQ(move_session(), kFailTransaction);
  EXPECT_TRUE(opened_state_.contains("statement"));
  answer_fail_transaction_query();
  EXPECT_EQ(read_compute(), "Q:read");
  EXPECT_EQ(deliver_reply("E:25P02 Z:E"), "E:40001 Z:E");
}

TEST_F(RecoveryTest, BoundPortalIsNotRepeatedWithAnotherSnapshot) {
  run_request("Q:begin", "C:BEGIN Z:T");
  run_request("P B S", "1 2 Z:T");
  crash_compute();
  send_request("E S");
  EXPECT_EQ(move_session(), kFailTransaction);
}

TEST_F(RecoveryTest, QueryDoesNotCloseABoundPortal) {
  run_request("Q:begin", "C:BEGIN Z:T");
  run_request("B Q:set", "2 C:SET Z:T");
  crash_compute();
  send_request("E S");
  EXPECT_EQ(move_session(), kFailTransaction);
}

TEST_F(RecoveryTest, EmptyQueryDoesNotCloseABoundPortal) {
  run_request("Q:begin", "C:BEGIN Z:T");
  run_request("B Q:;", "2 I Z:T");
  crash_compute();
  send_request("E S");
  EXPECT_EQ(move_session(), kFailTransaction);
}

TEST_F(RecoveryTest, FlushedBindOfRunningStatementIsRepeated) {
  run_request("Q:begin", "C:BEGIN Z:T");
  run_request("B H E H S", "2");
  crash_compute();
  EXPECT_EQ(move_session(), "Q:begin");
  EXPECT_EQ(deliver_reply("C:BEGIN Z:T"), "");
  EXPECT_EQ(read_compute(), "B H E H S");
  EXPECT_EQ(deliver_reply("2 D C:SELECT Z:T"), "D C:SELECT Z:T");
}

TEST_F(RecoveryTest, FlushedBindIsNotRepeatedWithAnotherSnapshot) {
  run_request("Q:begin", "C:BEGIN Z:T");
  run_request("P B H", "1 2");
  crash_compute();
  send_request("E S");
  EXPECT_EQ(move_session(), kFailTransaction);
}

TEST_F(RecoveryTest, DifferentDescriptionFromSuccessorEndsSession) {
  run_request("P D H", "1 T:integer");
  crash_compute();
  move_session();
  EXPECT_EQ(deliver_reply("1 T:text"), "F:08007");
}

TEST_F(RecoveryTest, TransactionWithResultsFailsOnceAndStaysFailed) {
  show_result_in_transaction();
  send_request("Q:second Q:third");
  crash_compute();
  EXPECT_EQ(move_session(), kFailTransaction);
  answer_fail_transaction_query();
  EXPECT_EQ(read_compute(), "Q:second Q:third");
  EXPECT_EQ(deliver_reply("E:25P02 Z:E"), "E:40001 Z:E");
  EXPECT_EQ(deliver_reply("E:25P02 Z:E"), "E:25P02 Z:E");
  run_request("Q:rollback", "C:ROLLBACK Z:I");
  EXPECT_TRUE(session_.is_idle());
}

TEST_F(RecoveryTest, RollbackOfLostTransactionReportsNoError) {
  show_result_in_transaction();
  crash_compute();
  send_request("Q:rollback");
  move_session();
  answer_fail_transaction_query();
  EXPECT_EQ(read_compute(), "Q:rollback");
  EXPECT_EQ(deliver_reply("C:ROLLBACK Z:I"), "C:ROLLBACK Z:I");
  run_request("Q:invalid", "E:42601 Z:I");
}

TEST_F(RecoveryTest, SurvivingCommitOfTransactionSucceeds) {
  show_result_in_transaction();
  send_request("Q:commit");
  crash_compute({{2, make_commit("C:COMMIT Z:I")}});
  EXPECT_EQ(read_client(), "C:COMMIT Z:I");
  EXPECT_TRUE(session_.is_idle());
}

TEST_F(RecoveryTest, WriteAfterRollbackOfLostTransactionIsResolvedAfterSecondCrash) {
  show_result_in_transaction();
  crash_compute();
  send_request("Q:rollback;write");
  move_session();
  answer_fail_transaction_query();
  crash_compute({{1, make_commit("C:ROLLBACK C:INSERT Z:I")}});
  EXPECT_EQ(read_client(), "C:ROLLBACK C:INSERT Z:I");
}

TEST_F(RecoveryTest, PartlyAnsweredRequestIsDiscardedUntilItsSync) {
  run_request("B:begin E B:read E H", "2 C:BEGIN 2 D");
  crash_compute();
  EXPECT_EQ(read_client(), "E:40001");
  send_request("B:insert E");
  EXPECT_FALSE(session_.needs_compute());
  send_request("S Q:commit");
  EXPECT_EQ(read_client(), "Z:E");
  EXPECT_EQ(move_session(), "Q:" + std::string(kReportedLossQuery));
  answer_fail_transaction_query();
  EXPECT_EQ(read_compute(), "Q:commit");
}

TEST_F(RecoveryTest, IdlePipelineGetsItsErrorWithItsSync) {
  run_request("B E H", "2 C:INSERT");
  crash_compute();
  send_request("H");
  EXPECT_EQ(read_client(), "");
  send_request("S");
  EXPECT_EQ(read_client(), "E:40001 Z:I");
}

TEST_F(RecoveryTest, LossOfTransactionThatFollowsAFailedOneIsRemembered) {
  run_request("Q:begin", "C:BEGIN E:22012 Z:E");
  run_request("Q:rollback", "C:ROLLBACK C:BEGIN T D");
  crash_compute();
  EXPECT_EQ(read_client(), "E:40001 Z:E");
  send_request("Q:commit");
  EXPECT_EQ(move_session(), "Q:" + std::string(kReportedLossQuery));
}

TEST_F(RecoveryTest, CloseOfLostPortalGetsNoOrdinaryError) {
  run_request("B E H", "2 D s");
  crash_compute();
  send_request("C");
  EXPECT_EQ(read_client(), "F:57P01");
}

TEST_F(RecoveryTest, IdlePipelineInTransactionContinuesOnTheSuccessor) {
  run_request("B:begin E B:update E H", "2 C:BEGIN 2 C:UPDATE");
  session_.handle_compute_loss();
  send_request("S B:commit E S");
  session_.handle_outcome({});
  EXPECT_EQ(read_client(), "");
  EXPECT_EQ(move_session(), kFailTransaction);
  answer_fail_transaction_query();
  EXPECT_EQ(read_compute(), "H S B:commit E S");
  EXPECT_EQ(deliver_reply("Z:E"), "Z:T");
  EXPECT_EQ(deliver_reply("2 E:40001 Z:I"), "2 E:40001 Z:I");
  EXPECT_TRUE(session_.is_idle());
}

TEST_F(RecoveryTest, DescribedStatementOutlastsAnyNumberOfCrashes) {
  run_request("P D H", "1 t T");
  for (int count = 0; count <= ClientSession::kMaxRepetitionCount; ++count) {
    crash_compute();
    EXPECT_EQ(move_session(), "P D H");
    EXPECT_EQ(deliver_reply("1 t T"), "");
  }
}

TEST_F(RecoveryTest, RequestIsRepeatedAfterANotice) {
  run_request("Q:begin", "C:BEGIN Z:T");
  run_request("B D E S", "2 T N:a");
  crash_compute();
  EXPECT_EQ(move_session(), "Q:begin");
  EXPECT_EQ(decode_words(session_.get_shown_reply()), "2 T N:a");
  EXPECT_EQ(deliver_reply("C:BEGIN Z:T"), "");
  EXPECT_EQ(read_compute(), "B D E S");
  EXPECT_EQ(deliver_reply("2 T N:a N:b D C Z:T"), "N:b D C Z:T");
}

TEST_F(RecoveryTest, RepetitionWithAnotherNoticeFails) {
  for (const std::string reply : {"T N:b", "N:a", "T C Z:I", "T E:57014 Z:I"}) {
    run_request("Q:write", "T N:a");
    crash_compute();
    EXPECT_EQ(move_session(), "Q:write");
    EXPECT_EQ(deliver_reply(reply), "E:40001 Z:I");
    attach();
    send_open_reply();
    EXPECT_EQ(session_.get_shown_reply(), "");
  }
}

TEST_F(RecoveryTest, RepetitionOfANoticeCanBeCanceled) {
  run_request("Q:write", "N:a");
  crash_compute();
  move_session();
  session_.handle_cancel_request();
  EXPECT_THAT(cancelled_indexes_, ElementsAre(0));
}

TEST_F(RecoveryTest, NoticeOfAnAnsweredRequestPreventsRepetition) {
  run_request("Q:begin", "N:a C:BEGIN Z:T");
  send_request("Q:update");
  crash_compute();
  EXPECT_EQ(move_session(), kFailTransaction);
}

TEST_F(RecoveryTest, CommitThatHasShownANoticeEndsItsTransaction) {
  show_result_in_transaction();
  run_request("Q:commit", "N");
  crash_compute();
  move_session();
  answer_fail_transaction_query();
  EXPECT_EQ(deliver_reply("E:40001 Z:I"), "E:40001 Z:I");
}

TEST_F(RecoveryTest, CommitIsNotSentIfTheFailedTransactionWasNotEntered) {
  show_result_in_transaction();
  send_request("Q:commit");
  crash_compute();
  move_session();
  EXPECT_EQ(deliver_reply("E:57014 Z:I"), "F:57P01");
  EXPECT_EQ(read_compute(), "");
}

TEST_F(RecoveryTest, CommitIsNotSentIfTheTransactionFailedForAnotherReason) {
  show_result_in_transaction();
  send_request("Q:commit");
  crash_compute();
  move_session();
  EXPECT_EQ(deliver_reply("C:BEGIN E:57014 Z:E"), "F:57P01");
  EXPECT_EQ(read_compute(), "");
}

TEST_F(RecoveryTest, StatementIsNotSentIfTheRepeatedBeginFails) {
  run_request("Q:begin", "C:BEGIN Z:T");
  send_request("Q:write");
  crash_compute();
  EXPECT_EQ(move_session(), "Q:begin");
  EXPECT_EQ(deliver_reply("E:57014 Z:I"), "");
  EXPECT_EQ(read_compute(), "");
  EXPECT_EQ(move_session(), kFailTransaction);
}

TEST_F(RecoveryTest, NextRequestWaitsForTheRepeatedStartOfAPipeline) {
  run_request("B:begin E H", "2 C:BEGIN");
  send_request("S Q:write");
  crash_compute();
  EXPECT_EQ(move_session(), "B:begin E H S");
  EXPECT_EQ(deliver_reply("2 C:BEGIN Z:T"), "Z:T");
  EXPECT_EQ(read_compute(), "Q:write");
}

TEST_F(RecoveryTest, BeginThatIsNotRetainedEndsSession) {
  session_.handle_credit(RequestQueue::kMaxRetainedBytes);
  send_request("Q:begin;" + std::string(RequestQueue::kMaxRetainedBytes, 'x'));
  crash_compute();
  EXPECT_EQ(read_client(), "F:57P01");
}

TEST_F(RecoveryTest, RequestThatHasEndedItsTransactionEndsSession) {
  show_result_in_transaction();
  run_request("Q:rollback;read", "C:ROLLBACK T D");
  crash_compute();
  EXPECT_EQ(read_client(), "F:57P01");
}

TEST_F(RecoveryTest, ExtendedCopyGetsOneReadyForQuery) {
  run_request("P B E S", "1 2 G");
  crash_compute();
  EXPECT_EQ(read_client(), "E:40001");
  send_request("d c S");
  EXPECT_EQ(read_client(), "Z:I");
  EXPECT_TRUE(session_.is_idle());
}

TEST_F(RecoveryTest, FailedRequestInvalidatesTheUnnamedStatement) {
  session_.handle_state_change(StateChange(kUnnamedStatementKey, "delete"));
  run_request("B E S", "2 C:DELETE Z:I");
  run_request("Q:read", "T D");
  crash_compute();
  send_request("B E S");
  move_session();
  EXPECT_EQ(opened_state_[std::string(kUnnamedStatementKey)], kOmittedDefinition);
}

TEST_F(RecoveryTest, RestOfInterruptedCopyMessageIsDiscarded) {
  run_request("Q:copy", "G");
  const std::string data = encode_words("d:row");
  session_.handle_client_bytes(data.substr(0, 6));
  crash_compute();
  EXPECT_EQ(read_client(), "E:40001 Z:I");
  session_.handle_client_bytes(data.substr(6));
  send_request("d:" + std::string(kWindowBytes, 'x'));
  EXPECT_TRUE(session_.can_accept_input());
  send_request("c Q:read");
  EXPECT_EQ(move_session(), "Q:read");
  EXPECT_EQ(deliver_reply("D Z:I"), "D Z:I");
  EXPECT_TRUE(session_.is_idle());
}

TEST_F(RecoveryTest, RequestThatIsNotRetainedFails) {
  session_.handle_credit(RequestQueue::kMaxRetainedBytes);
  send_request("Q:" + std::string(RequestQueue::kMaxRetainedBytes, 'x'));
  crash_compute();
  EXPECT_EQ(read_client(), "E:40001 Z:I");
  send_request("Q:read");
  EXPECT_EQ(move_session(), "Q:read");
}

TEST_F(RecoveryTest, AcknowledgedStatementThatWasNotReportedEndsSession) {
  run_request("P:name B E S", "1 2 D");
  crash_compute();
  EXPECT_EQ(read_client(), "F:57P01");
}

TEST_F(RecoveryTest, SessionWithStateThatCannotMoveIsDisconnected) {
  portability_ = Portability::kNotPortable;
  run_request("Q:lock", "D Z:I");
  session_.handle_handover();
  EXPECT_EQ(read_client(), "F:57P01");
}

TEST_F(RecoveryTest, ListenerMovesAtHandoverButNotAfterCrash) {
  portability_ = Portability::kPortableAtHandover;
  run_request("Q:listen", "C Z:I");
  session_.handle_handover();
  move_session();
  EXPECT_EQ(deliver_reply("A:parcel"), "A:parcel");
  crash_compute();
  EXPECT_EQ(read_client(), "F:57P01");
}

TEST_F(RecoveryTest, HandoverWaitsForTermCheckAndResendsRequestsThatNeverStarted) {
  send_request("Q:first Q:second");
  send_reply("D Z:I");
  session_.handle_handover();
  EXPECT_EQ(read_client(), "");
  confirm_tickets();
  EXPECT_EQ(read_client(), "D Z:I");
  EXPECT_EQ(move_session(), "Q:second");
}

TEST_F(RecoveryTest, ElectionBeforeTermCheckOfHandoverDoesNotRepeatWrite) {
  send_request("Q:write");
  send_reply("C Z:I");
  session_.handle_handover();
  crash_compute({{0, {.has_commit = true}}});
  EXPECT_EQ(read_client(), "C Z:I");
  EXPECT_TRUE(session_.is_idle());
}

TEST_F(RecoveryTest, BarredRoleGetsErrorOfSuccessor) {
  crash_compute();
  send_request("Q:read");
  attach();
  EXPECT_EQ(deliver_reply("F:28000"), "F:28000");
  EXPECT_EQ(session_.get_phase(), Phase::kClosed);
}

TEST_F(RecoveryTest, CancellationIsRepeatedForTheSameRequest) {
  run_request("Q:begin", "C:BEGIN Z:T");
  send_request("Q:sleep");
  session_.handle_cancel_request();
  crash_compute();
  move_session();
  EXPECT_TRUE(cancelled_indexes_.empty());
  deliver_reply("C:BEGIN Z:T");
  EXPECT_THAT(cancelled_indexes_, ElementsAre(1));
}

TEST_F(RecoveryTest, CancellationIsSentOncePerCompute) {
  send_request("Q:begin Q:sleep Q:commit");
  session_.handle_cancel_request();
  crash_compute();
  move_session();
  deliver_reply("C:BEGIN Z:T");
  deliver_reply("E:57014 Z:E");
  EXPECT_THAT(cancelled_indexes_, ElementsAre(0));
}

TEST_F(RecoveryTest, CaughtCancellationIsNotRepeatedForTheNextRequest) {
  send_request("Q:catch Q:sleep");
  session_.handle_cancel_request();
  deliver_reply("C Z:I");
  cancelled_indexes_.clear();
  crash_compute();
  move_session();
  EXPECT_TRUE(cancelled_indexes_.empty());
}

TEST_F(RecoveryTest, CancellationIsRepeatedBehindALoggedReply) {
  send_request("Q:write Q:sleep");
  session_.handle_cancel_request();
  crash_compute({{0, make_commit("C Z:I")}});
  EXPECT_EQ(move_session(), "Q:sleep");
  EXPECT_THAT(cancelled_indexes_, ElementsAre(0));
}

TEST_F(RecoveryTest, CancellationIsRepeatedBehindAReplyThatPrecededIt) {
  send_request("Q:read Q:sleep");
  send_reply("C Z:I");
  session_.handle_cancel_request();
  confirm_tickets();
  EXPECT_EQ(read_client(), "C Z:I");
  EXPECT_THAT(cancelled_indexes_, ElementsAre(0));
  crash_compute();
  EXPECT_EQ(move_session(), "Q:sleep");
  EXPECT_THAT(cancelled_indexes_, ElementsAre(0));
}

TEST_F(RecoveryTest, CancellationBehindALoggedReplySparesALaterRequest) {
  send_request("Q:write");
  session_.handle_cancel_request();
  send_request("Q:sleep");
  crash_compute({{0, make_commit("C Z:I")}});
  EXPECT_EQ(move_session(), "Q:sleep");
  EXPECT_TRUE(cancelled_indexes_.empty());
}

TEST_F(RecoveryTest, CancellationDoesNotPassToALaterRequest) {
  send_request("Q:begin");
  session_.handle_cancel_request();
  send_request("Q:sleep");
  deliver_reply("C:BEGIN Z:T");
  EXPECT_THAT(cancelled_indexes_, ElementsAre(0));
}

TEST_F(RecoveryTest, ReplicaSessionRepeatsReadWhoseFlushedResultWasHeld) {
  crash_compute();
  session_.attach(7, nullptr, nullptr);
  send_open_reply();
  send_request("B E H S");
  EXPECT_EQ(deliver_reply("2 D C:SELECT"), "");
  session_.handle_compute_loss();
  EXPECT_EQ(move_session(), "B E H S");
  EXPECT_EQ(deliver_reply("2 D C:SELECT Z:I"), "2 D C:SELECT Z:I");
}

TEST_F(RecoveryTest, TerminatedSessionDoesNotContinueAfterCrash) {
  send_request("Q:write");
  session_.handle_state_change({std::string(kTerminationKey), std::nullopt});
  crash_compute();
  EXPECT_EQ(read_client(), "F:57P01");
}

TEST_F(RecoveryTest, TransactionModeDoesNotOutlastComputeThatReportsNone) {
  const std::string key(kTransactionModeKey);
  session_.handle_state_change({key, "m"});
  show_result_in_transaction();
  crash_compute();
  send_request("Q:rollback");
  EXPECT_EQ(move_session(), kFailTransaction);
  EXPECT_TRUE(opened_state_.contains(key));
  answer_fail_transaction_query();
  crash_compute();
  move_session();
  EXPECT_FALSE(opened_state_.contains(key));
}

TEST_F(RecoveryTest, LoggedTerminationEndsSessionWithoutUnknownOutcome) {
  send_request("Q:write");
  session_.handle_compute_loss();
  session_.handle_outcome(
      {.end_lsn = kEndLsn, .requests = {{{session_.get_session_key(), kTerminationRequestNumber}, {}}}});
  EXPECT_EQ(read_client(), "F:57P01");
}

TEST_F(RecoveryTest, TerminatedSessionDoesNotContinueAfterHandover) {
  session_.handle_state_change({std::string(kTerminationKey), std::nullopt});
  EXPECT_FALSE(session_.can_change_link());
  session_.handle_handover();
  EXPECT_EQ(read_client(), "F:57P01");
}

TEST_F(RecoveryTest, UncollectedRefusalDoesNotAffectNextAttachment) {
  crash_compute();
  send_request("Q:write");
  attach();
  EXPECT_EQ(deliver_reply("F:57P03"), "");
  EXPECT_EQ(move_session(), "Q:write");
  ASSERT_EQ(session_.get_phase(), Phase::kAttached);
  EXPECT_EQ(deliver_reply("C Z:I"), "C Z:I");
}

TEST_F(RecoveryTest, ReplicaSessionNeedsNoOutcomeAndOutlastsRefusal) {
  crash_compute();
  send_request("Q:read");
  session_.attach(7, nullptr, nullptr);
  session_.handle_compute_loss();
  ASSERT_TRUE(session_.needs_compute());
  session_.attach(8, nullptr, nullptr);
  EXPECT_EQ(deliver_reply("F:57P03"), "");
  EXPECT_EQ(session_.take_refusal(), "text");
  EXPECT_EQ(move_session(), "Q:read");
}

}  // namespace
}  // namespace baton::proxy
