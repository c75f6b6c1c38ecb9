#include "proxy/session.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>

namespace baton::proxy {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

const std::string kReady = encode_message('Z', "I");
const std::string kQuery = encode_message('Q', "SELECT");
const std::string kKeeper = "keeper";
constexpr TimelineId kTimeline(1);

/// A session between two socket pairs, on a log with one keeper.
class SessionTest : public testing::Test, public consensus::TermCheck::Output {
 protected:
  SessionTest() {
    state_.set_timeline(kTimeline.value);
    state_.set_keeper_id(kKeeper);
    state_.set_status(proto::LogState::ACTIVE);
    state_.mutable_configuration()->add_members()->set_id(kKeeper);
    state_.set_term(1);
    auto& primary = check_.add_primary(kTimeline, Term(1), state_.configuration());
    check_.handle_connect(kKeeper);
    check_.handle_state(kKeeper, state_);
    session_.emplace(
        SessionSetup{.client = open_pair(client_), .compute = open_pair(compute_), .first_reply = kReady},
        check_, &primary, registry_);
    answer_ping(send_round());
    EXPECT_EQ(receive_bytes(client_), kReady);
  }

  void send_watch(const std::string&, const proto::WatchLogsRequest&) override {}
  void send_ping(const std::string&, const proto::Ping& ping) override { last_ping_id_ = ping.id(); }
  void report_progress(const consensus::TermCheck::Primary&) override {}

  static std::unique_ptr<Transport> open_pair(FileDescriptor& peer) {
    std::array<int, 2> descriptors{};
    BATON_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
    peer = FileDescriptor(descriptors[0]);
    return std::make_unique<Transport>(FileDescriptor(descriptors[1]), 60);
  }

  void run_session() {
    for (Transport* transport : {&session_->get_client(), session_->get_compute()}) {
      if (transport != nullptr) transport->handle_events(EPOLLIN | EPOLLOUT | EPOLLRDHUP);
    }
    while (session_->relay(scratch_)) {
    }
  }

  /// Returns how many bytes the socket accepted.
  size_t send_bytes(const FileDescriptor& peer, std::string_view bytes) {
    const ssize_t size_bytes = send(peer.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    run_session();
    return std::max<ssize_t>(size_bytes, 0);
  }

  std::string receive_bytes(const FileDescriptor& peer) {
    run_session();
    const ssize_t size_bytes = recv(peer.get(), scratch_.data(), scratch_.size(), 0);
    return scratch_.substr(0, std::max<ssize_t>(size_bytes, 0));
  }

  uint64_t send_round() {
    check_.ping_all_keepers(TimePoint());
    return last_ping_id_;
  }
  void answer_ping(uint64_t ping_id) { check_.handle_pong(kKeeper, ping_id, TimePoint()); }
  void fence_primary() {
    state_.set_term(2);
    check_.handle_state(kKeeper, state_);
  }

  std::string scratch_ = std::string(64 * kKiB, '\0');
  uint64_t last_ping_id_ = 0;
  proto::LogState state_;
  consensus::TermCheck check_{*this};
  SessionRegistry registry_;
  FileDescriptor client_;
  FileDescriptor compute_;
  std::optional<Session> session_;
};

TEST_F(SessionTest, EachReplyWaitsForPingSentAfterLatestRequest) {
  send_bytes(client_, kQuery);
  EXPECT_EQ(receive_bytes(compute_), kQuery);
  const uint64_t first_ping_id = send_round();
  send_bytes(compute_, kReady);
  send_bytes(client_, kQuery);
  send_bytes(compute_, kReady);
  EXPECT_EQ(receive_bytes(client_), "");

  answer_ping(first_ping_id);
  EXPECT_EQ(receive_bytes(client_), kReady);
  answer_ping(send_round());
  EXPECT_EQ(receive_bytes(client_), kReady);
}

TEST_F(SessionTest, FencingDiscardsHeldReplyAndReportsUnknownOutcome) {
  send_bytes(client_, kQuery);
  send_bytes(compute_, encode_message('D', "stale") + kReady);
  fence_primary();
  EXPECT_THAT(receive_bytes(client_), AllOf(StartsWith("E"), HasSubstr("08007")));
}

TEST_F(SessionTest, RequestAfterFencingIsNotForwarded) {
  fence_primary();
  send_bytes(client_, kQuery);
  EXPECT_EQ(receive_bytes(compute_), "");
  EXPECT_THAT(receive_bytes(client_), AllOf(StartsWith("E"), HasSubstr("57P01")));
}

TEST_F(SessionTest, HeldReplyOutlivesItsCompute) {
  send_bytes(client_, kQuery);
  send_bytes(compute_, kReady);
  compute_ = FileDescriptor();
  EXPECT_EQ(receive_bytes(client_), "");
  answer_ping(send_round());
  EXPECT_THAT(receive_bytes(client_), AllOf(StartsWith(kReady + "E"), HasSubstr("57P01")));
}

TEST_F(SessionTest, ErrorReplacesIncompleteMessage) {
  send_bytes(client_, kQuery);
  answer_ping(send_round());
  send_bytes(compute_, encode_message('D', "row").substr(0, 6));
  compute_ = FileDescriptor();
  EXPECT_THAT(receive_bytes(client_), AllOf(StartsWith("E"), HasSubstr("08007")));
}

TEST_F(SessionTest, BuffersAreBoundedInBothDirections) {
  const std::string chunk = encode_message('d', std::string(16 * kKiB, 'x'));
  for (const FileDescriptor* peer : {&client_, &compute_}) {
    size_t accepted_bytes = 0;
    for (int index = 0; index < 2000; ++index) accepted_bytes += send_bytes(*peer, chunk);
    EXPECT_LT(accepted_bytes, 16 * kMiB);
  }
}

}  // namespace
}  // namespace baton::proxy
