// Votes, appends, streams and silence, as keeper.proto specifies them.

#include "keeper/testing/cluster_fixture.h"

namespace baton::keeper {
namespace {

using testing::ElementsAre;

class ProtocolTest : public ClusterTest {
 protected:
  /// Connects to keeper 0 and records what it sends.
  ConnectionId connect() {
    return hosts[0].connect([this](const google::protobuf::Message& message) {
      if (const auto* ack = dynamic_cast<const proto::AppendAck*>(&message)) acks_.push_back(*ack);
      if (const auto* state = dynamic_cast<const proto::LogState*>(&message)) states_.push_back(*state);
      message_names_.push_back(message.GetDescriptor()->name());
    });
  }

  ConnectionId watch_log(TimelineId timeline = kTimeline) {
    const ConnectionId connection = connect();
    proto::WatchLogsRequest request;
    request.add_add(timeline.value);
    hosts[0].get_keeper().handle_watch_logs(connection, request);
    cluster.run_for(1ms);
    return connection;
  }

  bool is_granted(const proto::VoteRequest& request) {
    return cluster.call(0, &Keeper::handle_vote, request).value().is_granted();
  }

  std::vector<proto::AppendAck> acks_;
  std::vector<proto::LogState> states_;
  std::vector<std::string> message_names_;
};

TEST_F(ProtocolTest, CommitsOnEveryKeeper) {
  SimulatedWriter& writer = elect_writer();
  ASSERT_TRUE(commit_frames(writer, 500, 3000));
  for (size_t index = 0; index < 3; ++index) EXPECT_TRUE(has_committed_wal(index, writer));
}

TEST_F(ProtocolTest, StoresFrameLargerThanSegment) {
  SimulatedWriter& writer = elect_writer();
  ASSERT_TRUE(commit_frames(writer, 2, 300 * kKiB));
  hosts[0].start();
  ASSERT_TRUE(wait_until_active(0));
  EXPECT_TRUE(has_committed_wal(0, writer));
}

TEST_F(ProtocolTest, GrantsTermToOneNonceAcrossPowerLoss) {
  EXPECT_TRUE(is_granted(make_vote(1, 11)));
  hosts[0].cut_power();
  hosts[0].start();
  ASSERT_TRUE(wait_until_active(0));
  EXPECT_FALSE(is_granted(make_vote(1, 22)));
  EXPECT_TRUE(is_granted(make_vote(1, 11)));
}

TEST_F(ProtocolTest, PreVoteChangesNothing) {
  proto::VoteRequest request = make_vote(5, 11);
  request.set_is_pre_vote(true);
  *request.mutable_configuration() = make_configuration(2, {0, 1, 2});
  EXPECT_TRUE(is_granted(request));
  EXPECT_EQ(get_state(0).term(), 0);
  EXPECT_EQ(get_state(0).configuration().generation(), 1);
}

TEST_F(ProtocolTest, RefusesToDeposeLiveHolderOfLaterTerm) {
  SimulatedWriter& writer = elect_writer();
  proto::VoteRequest request = make_vote(2, 22);
  request.set_replaces_term(0);
  cluster.run_for(5s);
  EXPECT_FALSE(is_granted(request));
  writer.stop();
  cluster.run_for(2s);
  EXPECT_TRUE(is_granted(request));
}

TEST_F(ProtocolTest, ElectionCompletesWhenVotersHoldDifferentTerms) {
  ASSERT_OK(cluster.call(0, &Keeper::handle_vote, make_vote(7, 11)));
  ASSERT_OK(cluster.call(1, &Keeper::handle_vote, make_vote(3, 22)));
  hosts[2].kill();
  EXPECT_GT(elect_writer().get_proposer().get_term(), Term(7));
}

TEST_F(ProtocolTest, LaggingKeeperWithHighestPromiseIsNoDonor) {
  SimulatedWriter& first_writer = elect_writer();
  first_writer.unreachable_keeper_ids = {"keeper-2"};
  ASSERT_TRUE(commit_frames(first_writer, 10));
  first_writer.stop();
  ASSERT_OK(cluster.call(2, &Keeper::handle_vote, make_vote(9, 11)));
  hosts[0].kill();
  SimulatedWriter& writer = elect_writer();
  EXPECT_EQ(writer.get_proposer().get_commit_lsn(), first_writer.get_proposer().get_commit_lsn());
  EXPECT_TRUE(has_committed_wal(2, writer));
}

TEST_F(ProtocolTest, CopiesUncommittedTailThatExceedsPreparedSegments) {
  SimulatedWriter& first_writer = elect_writer();
  first_writer.unreachable_keeper_ids = {"keeper-1", "keeper-2"};
  for (int index = 0; index < 32; ++index) {
    first_writer.write(64 * kKiB);
    cluster.run_for(10ms);
  }
  first_writer.stop();
  hosts[2].kill();
  SimulatedWriter& writer = elect_writer();
  EXPECT_EQ(writer.get_proposer().get_commit_lsn(), kStartLsn + 2 * kMiB);
  EXPECT_TRUE(has_committed_wal(1, writer));
}

TEST_F(ProtocolTest, VoteReportsBufferedAppendAndRejectsLaterOnes) {
  const ConnectionId connection = connect();
  ASSERT_OK(attach(0, connection, make_attach({{1, 0}})));
  hosts[0].sync_latency = 50ms;
  send_append(0, connection, 1, 0, 100);
  send_append(0, connection, 1, 100, 200);
  const proto::VoteReply reply = cluster.call(0, &Keeper::handle_vote, make_vote(2, 2)).value();
  acks_.clear();
  send_append(0, connection, 1, 200, 300);
  cluster.run_for(1s);
  EXPECT_EQ(reply.state().flush_lsn(), kStartLsn.value + 200);
  EXPECT_EQ(get_state(0).flush_lsn(), kStartLsn.value + 200);
  EXPECT_TRUE(acks_.empty());
}

TEST_F(ProtocolTest, WinnerOfSplitVoteAttachesAndOtherNonceDoesNot) {
  ASSERT_TRUE(is_granted(make_vote(1, 99)));
  EXPECT_EQ(attach(0, connect(), make_attach({{1, 0}})).value().writer().term(), 1);
  proto::AttachRequest other_writer = make_attach({{1, 0}});
  other_writer.set_nonce(99);
  EXPECT_EQ(attach(0, connect(), other_writer).status().code(), StatusCode::kFailedPrecondition);
}

TEST_F(ProtocolTest, AcknowledgesToEveryAttachedConnectionAndIgnoresOthers) {
  const ConnectionId compute = connect();
  ASSERT_OK(attach(0, compute, make_attach({{1, 0}})));
  ASSERT_OK(attach(0, connect(), make_attach({{1, 0}})));
  acks_.clear();
  send_append(0, connect(), 1, 0, 500);
  send_append(0, compute, 1, 0, 100);
  cluster.run_for(10ms);
  ASSERT_EQ(acks_.size(), 2);
  EXPECT_EQ(acks_[0].flush_lsn(), kStartLsn.value + 100);
  EXPECT_EQ(acks_[1].flush_lsn(), kStartLsn.value + 100);
}

TEST_F(ProtocolTest, SkipsKnownBytesAndReportsGap) {
  const ConnectionId connection = connect();
  ASSERT_OK(attach(0, connection, make_attach({{1, 0}})));
  send_append(0, connection, 1, 0, 100);
  send_append(0, connection, 1, 50, 200, 200);
  cluster.run_for(10ms);
  send_append(0, connection, 1, 300, 400);
  cluster.run_for(10ms);
  EXPECT_TRUE(acks_.back().has_gap());
  EXPECT_EQ(acks_.back().flush_lsn(), kStartLsn.value + 200);
  EXPECT_EQ(read_wal(0, kStartLsn).value(), make_wal(Term(1), {kStartLsn, kStartLsn + 200}));
}

TEST_F(ProtocolTest, ReadersSeeOnlyCommittedWal) {
  const ConnectionId connection = connect();
  ASSERT_OK(attach(0, connection, make_attach({{1, 0}})));
  send_append(0, connection, 1, 0, 100);
  EXPECT_EQ(read_wal(0, kStartLsn).value(), "");
  cluster.schedule(1s, [&] { send_append(0, connection, 1, 100, 200, 100); });
  const TimePoint start_time = cluster.get_time();
  EXPECT_EQ(read_wal(0, kStartLsn).value().size(), 100);
  EXPECT_LT(cluster.get_time() - start_time, 1001ms);
}

TEST_F(ProtocolTest, TruncatedBytesNeverReappear) {
  for (uint64_t crash_delay_us = 0; crash_delay_us < 1000; crash_delay_us += 50) {
    ClusterFixture fixture(crash_delay_us);
    SimulatedHost& host = fixture.hosts[0];
    ASSERT_OK(fixture.attach(0, 1, make_attach({{1, 0}})));
    fixture.send_append(0, 1, 1, 0, 100);
    fixture.send_append(0, 1, 1, 100, 9000, 100);
    fixture.cluster.run_for(10ms);
    host.get_keeper().handle_attach(1, true, make_attach({{1, 0}, {2, 100}}), [](const auto&) {});
    fixture.send_append(0, 1, 2, 100, 5000);
    fixture.cluster.run_for(std::chrono::microseconds(crash_delay_us));
    host.cut_power();
    host.start();
    ASSERT_OK(fixture.attach(0, 2, make_attach({{1, 0}, {2, 100}})));
    fixture.send_append(0, 2, 2, 100, 6000, 6000);
    fixture.cluster.run_for(10ms);
    EXPECT_EQ(fixture.get_state(0).flush_lsn(), kStartLsn.value + 6000);
    EXPECT_EQ(fixture.read_wal(0, kStartLsn).value(),
              make_wal(make_attach({{1, 0}, {2, 100}}).history(), {kStartLsn, kStartLsn + 6000}));
  }
}

TEST_F(ProtocolTest, DelayedAttachRemovesNothingAndKeepsLaterPhase) {
  const ConnectionId connection = connect();
  proto::AttachRequest ready = make_attach({{1, 0}});
  ready.mutable_writer()->set_phase(proto::Writer::READY);
  ready.mutable_writer()->set_pid(42);
  ASSERT_OK(attach(0, connection, ready));
  send_append(0, connection, 1, 0, 100);
  const proto::LogState state = attach(0, connection, make_attach({{1, 0}})).value();
  EXPECT_EQ(state.flush_lsn(), kStartLsn.value + 100);
  EXPECT_EQ(state.writer().phase(), proto::Writer::READY);
  EXPECT_EQ(state.writer().pid(), 42);
}

TEST_F(ProtocolTest, RefusesHistoryThatTruncatesCommittedWal) {
  const ConnectionId connection = connect();
  ASSERT_OK(attach(0, connection, make_attach({{1, 0}})));
  send_append(0, connection, 1, 0, 100, 100);
  cluster.run_for(10ms);
  EXPECT_EQ(attach(0, connection, make_attach({{1, 0}, {2, 50}})).status().code(),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(get_state(0).flush_lsn(), kStartLsn.value + 100);
}

TEST_F(ProtocolTest, RejectsMalformedRequests) {
  EXPECT_EQ(attach(0, 1, make_attach({{2, 0}, {1, 10}})).status().code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(attach(0, 1, make_attach({{1, 8}})).status().code(), StatusCode::kInvalidArgument);
  proto::CreateLogRequest request;
  request.set_timeline(77);
  request.set_is_new(true);
  *request.mutable_configuration() = make_configuration(1, {0, 1, 2});
  EXPECT_EQ(cluster.call(0, &Keeper::handle_create_log, request).status().code(),
            StatusCode::kInvalidArgument);
  EXPECT_EQ(get_state(0).term(), 0);
}

TEST_F(ProtocolTest, VoteCreatesNoLogWithoutStartPosition) {
  proto::VoteRequest request = make_vote(1, 11);
  request.set_timeline(77);
  EXPECT_FALSE(is_granted(request));
  EXPECT_EQ(get_state(0, TimelineId(77)).status(), proto::LogState::UNKNOWN);
}

TEST_F(ProtocolTest, ComputeCannotChangeConfiguration) {
  proto::AttachRequest request = make_attach({{1, 0}});
  *request.mutable_configuration() = make_configuration(2, {0, 3, 4});
  hosts[0].get_keeper().handle_attach(connect(), false, request, [](const auto&) {});
  EXPECT_EQ(get_state(0).configuration().generation(), 1);
}

TEST_F(ProtocolTest, ExposesTermAndAnswersPingsWhileDiskIsStalled) {
  const ConnectionId connection = watch_log();
  hosts[0].sync_latency = 20s;
  bool has_voted = false;
  hosts[0].get_keeper().handle_vote(make_vote(1, 11), [&](const auto&) { has_voted = true; });
  hosts[0].get_keeper().handle_ping(connection, {});
  cluster.run_for(1ms);
  EXPECT_FALSE(has_voted);
  EXPECT_THAT(message_names_, ElementsAre("LogState", "LogState", "Pong"));
  EXPECT_EQ(states_.back().term(), 1);
  // The silence timer runs independently of the disk too.
  EXPECT_TRUE(cluster.run_until([&] { return states_.back().is_writer_silent(); }, 1500ms));
}

TEST_F(ProtocolTest, ReportsSyncsToAWatcherOnlyShortlyAfterItsPing) {
  SimulatedWriter& writer = elect_writer();
  const ConnectionId connection = watch_log();
  proto::Ping ping;
  ping.add_timelines(kTimeline.value);
  hosts[0].get_keeper().handle_ping(connection, ping);
  ASSERT_TRUE(commit_frames(writer, 1));
  cluster.run_for(100ms);
  ASSERT_EQ(acks_.size(), 2);
  EXPECT_EQ(acks_.back().flush_lsn(), get_state(0).flush_lsn());

  ASSERT_TRUE(commit_frames(writer, 1));
  cluster.run_for(100ms);
  EXPECT_EQ(acks_.size(), 2);
}

TEST_F(ProtocolTest, ReportsNoPositionOfATailThatPrecedesThePromisedTerm) {
  SimulatedWriter& writer = elect_writer();
  ASSERT_TRUE(commit_frames(writer, 3));
  const ConnectionId connection = watch_log();
  ASSERT_TRUE(is_granted(make_vote(5, 11)));
  proto::Ping ping;
  ping.set_requests_all_positions(true);
  hosts[0].get_keeper().handle_ping(connection, ping);
  cluster.run_for(10ms);
  EXPECT_TRUE(acks_.empty());
}

TEST_F(ProtocolTest, NotifiesWatcherOfLogThatIsCreatedLater) {
  watch_log(TimelineId(77));
  EXPECT_EQ(states_.back().status(), proto::LogState::UNKNOWN);
  create_log(TimelineId(77));
  EXPECT_EQ(states_.back().status(), proto::LogState::ACTIVE);
  EXPECT_EQ(states_.back().flush_lsn(), kStartLsn.value);
}

TEST_F(ProtocolTest, ReportsSilenceAndItsEnd) {
  watch_log();
  SimulatedWriter& writer = elect_writer();
  writer.unreachable_keeper_ids = {"keeper-0"};
  EXPECT_FALSE(cluster.run_until([&] { return states_.back().is_writer_silent(); }, 1s));
  EXPECT_TRUE(cluster.run_until([&] { return states_.back().is_writer_silent(); }, 300ms));
  writer.unreachable_keeper_ids.clear();
  EXPECT_TRUE(cluster.run_until([&] { return !states_.back().is_writer_silent(); }, 100ms));
}

TEST_F(ProtocolTest, OwnPauseIsNoSilence) {
  watch_log();
  elect_writer();
  hosts[0].pause(20s);
  cluster.run_for(25s);
  EXPECT_FALSE(std::ranges::any_of(states_, &proto::LogState::is_writer_silent));
}

TEST_F(ProtocolTest, NewAndSuspendedLogsAreNeverSilent) {
  cluster.run_for(5s);
  EXPECT_FALSE(get_state(0).is_writer_silent());
  SimulatedWriter& writer = elect_writer();
  ASSERT_TRUE(commit_frames(writer, 3));
  cluster.run_for(100ms);
  writer.set_phase(proto::Writer::SUSPENDED);
  ASSERT_TRUE(cluster.run_until([&] { return writer.get_proposer().is_attached_to_quorum(); }));
  cluster.run_for(1ms);
  writer.stop();
  for (size_t index = 0; index < 3; ++index) hosts[index].cut_power();
  for (size_t index = 0; index < 3; ++index) hosts[index].start();
  cluster.run_for(5s);
  EXPECT_FALSE(get_state(0).is_writer_silent());
  EXPECT_EQ(Lsn(get_state(0).commit_lsn()), writer.get_proposer().get_commit_lsn());
}

TEST_F(ProtocolTest, KeeperThatMissedSuspensionLearnsItFromPeers) {
  SimulatedWriter& writer = elect_writer();
  cluster.run_for(10ms);
  writer.unreachable_keeper_ids = {"keeper-0"};
  writer.set_phase(proto::Writer::SUSPENDED);
  cluster.run_for(10ms);
  writer.stop();
  cluster.run_for(3s);
  EXPECT_EQ(get_state(0).writer().phase(), proto::Writer::SUSPENDED);
  EXPECT_FALSE(get_state(0).is_writer_silent());
}

TEST_F(ProtocolTest, ManyLogsShareOneSync) {
  std::vector<SimulatedWriter*> log_writers;
  for (uint64_t timeline = 100; timeline < 150; ++timeline) {
    create_log(TimelineId(timeline));
    log_writers.push_back(&elect_writer(TimelineId(timeline)));
  }
  cluster.run_for(1s);
  const uint64_t sync_count = hosts[0].storage.sync_count;
  for (SimulatedWriter* writer : log_writers) writer->write(200);
  cluster.run_for(2ms);
  EXPECT_TRUE(std::ranges::all_of(log_writers, &SimulatedWriter::is_committed));
  EXPECT_LE(hosts[0].storage.sync_count - sync_count, 2);
}

TEST_F(ProtocolTest, ReportsSlowestShardsFastestLivePageServer) {
  SimulatedWriter& writer = elect_writer();
  ASSERT_TRUE(commit_frames(writer, 1));
  const auto report = [&](const std::string& reader_id, uint32_t shard_index, uint64_t offset,
                          uint64_t xmin = 0) {
    proto::ReaderProgress progress;
    progress.set_timeline(kTimeline.value);
    progress.set_reader_id(reader_id);
    progress.set_is_replica(xmin != 0);
    progress.set_replica_xmin(xmin);
    progress.mutable_shard()->set_index(shard_index);
    progress.mutable_shard()->set_count(2);
    progress.set_applied_lsn(kStartLsn.value + offset);
    hosts[0].get_keeper().handle_reader_progress(progress);
    cluster.run_for(200ms);
    return writer.get_proposer().get_pressure();
  };
  EXPECT_EQ(report("a", 0, 1000).ingested_lsn(), 0);
  EXPECT_EQ(report("b", 1, 300).ingested_lsn(), kStartLsn.value + 300);
  EXPECT_EQ(report("c", 1, 1000).ingested_lsn(), kStartLsn.value + 1000);
  EXPECT_EQ(report("replica", 0, 10, 700).replica_xmin(), 700);
  EXPECT_EQ(get_state(0).oldest_replica_lsn(), kStartLsn.value + 10);
  // Page servers that have everything stay live without reports; the replica does not.
  cluster.run_for(10s);
  EXPECT_EQ(writer.get_proposer().get_pressure().ingested_lsn(), kStartLsn.value + 1000);
  EXPECT_EQ(writer.get_proposer().get_pressure().replica_xmin(), 0);
  // Feedback that has stopped must not throttle the writer forever.
  ASSERT_TRUE(commit_frames(writer, 1));
  cluster.run_for(4s);
  EXPECT_EQ(writer.get_proposer().get_pressure().ingested_lsn(), 0);
}

}  // namespace
}  // namespace baton::keeper
