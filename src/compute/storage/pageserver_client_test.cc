#include "compute/storage/pageserver_client.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <list>

#include "common/page_key.h"
#include "rpc/tls_session.h"

namespace baton::compute {
namespace {

using namespace std::chrono_literals;
using CallState = PageServerClient::CallState;
using Clock = PageServerClient::Clock;

constexpr const char* kToken = "token";

/// Answers size requests with its own `block_count`, or with `error`, whenever serve_requests is called.
/// Every byte of a requested page is the number of its block.
class FakeServer {
 public:
  explicit FakeServer(uint32_t block_count)
      : block_count_(block_count), listener_(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)) {
    sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof(address);
    EXPECT_EQ(bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), length), 0);
    EXPECT_EQ(listen(listener_.get(), 16), 0);
    getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address), &length);
    address_ = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }

  [[nodiscard]] const std::string& get_address() const { return address_; }
  [[nodiscard]] size_t get_connection_count() const { return peers_.size(); }
  void close_connections() { peers_.clear(); }

  void serve_requests() {
    if (is_frozen) return;
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK));
    if (socket.is_open()) peers_.emplace_back().socket = std::move(socket);
    for (Peer& peer : peers_) {
      if (peer.status.ok()) peer.status = serve_peer(peer);
    }
  }

  bool is_frozen = false;
  Status error;

 private:
  struct Peer {
    FileDescriptor socket;
    rpc::FrameReader reader{rpc::kMaxRequestBytes};
    rpc::TlsSession tls{std::vector<rpc::Credential>{{.token = kToken}}};
    Status status;
    std::string output;
  };

  Status serve_peer(Peer& peer) const {
    const std::span<char> space = peer.tls.prepare_input();
    const ssize_t received_bytes = recv(peer.socket.get(), space.data(), space.size(), 0);
    RETURN_IF_ERROR(peer.tls.commit_input(std::max<ssize_t>(received_bytes, 0), peer.reader));
    std::string replies;
    while (const auto frame = *peer.reader.read_frame()) {
      if (frame->kind == rpc::FrameKind::kRequest) append_reply(*frame, replies);
    }
    RETURN_IF_ERROR(peer.tls.encrypt(replies, peer.output));
    const ssize_t sent_bytes = send(peer.socket.get(), peer.output.data(), peer.output.size(), MSG_NOSIGNAL);
    peer.output.erase(0, std::max<ssize_t>(sent_bytes, 0));
    return OkStatus();
  }

  void append_reply(const rpc::Frame& frame, std::string& output) const {
    if (!error.ok()) return rpc::append_error_frame(output, frame.request_id, error);
    if (proto::GetPagesRequest request; frame.parse(request).ok()) {
      std::string pages;
      for (const uint32_t block : request.blocks()) pages.append(kPageSize, static_cast<char>(block));
      return rpc::append_frame(output, rpc::FrameKind::kReply, frame.request_id, proto::GetPagesReply(),
                               {pages});
    }
    proto::RelationSize size;
    size.set_block_count(block_count_);
    rpc::append_frame(output, rpc::FrameKind::kReply, frame.request_id, size);
  }

  uint32_t block_count_;
  FileDescriptor listener_;
  std::string address_;
  std::list<Peer> peers_;
};

class PageServerClientTest : public testing::Test {
 protected:
  PageServerClientTest() {
    spec_.set_timeline_token(kToken);
    auto* route = spec_.add_shards();
    route->add_pageservers()->set_address(owner_.get_address());
    route->add_pageservers()->set_address(follower_.get_address());
    client_.configure(spec_);
  }

  CallState finish_call(PageServerClient& client, PageServerClient::CallId id,
                        Clock::duration timeout = 20s) {
    const auto deadline = Clock::now() + timeout;
    CallState state = CallState::kPending;
    while (state == CallState::kPending && Clock::now() < deadline) {
      owner_.serve_requests();
      follower_.serve_requests();
      state = client.advance_call(id);
    }
    return state;
  }

  /// Returns 1 for the owner and 2 for the follower.
  uint32_t get_answering_server(PageServerClient& client) {
    const auto id = client.start_call(0, proto::GetRelationSizeRequest());
    if (finish_call(client, id) != CallState::kSucceeded) return 0;
    proto::RelationSize size;
    size.ParseFromString(client.get_reply(id).message);
    client.erase_call(id);
    return size.block_count();
  }

  FakeServer owner_{1};
  FakeServer follower_{2};
  proto::ComputeSpec spec_;
  RoutePreferences preferences_ = {};
  PageServerClient client_{preferences_};
};

TEST_F(PageServerClientTest, OtherProcessesAvoidFrozenServerUntilProbeSucceeds) {
  owner_.is_frozen = true;
  ASSERT_EQ(get_answering_server(client_), 2);

  owner_.is_frozen = false;
  PageServerClient other_client(preferences_);
  other_client.configure(spec_);
  EXPECT_EQ(get_answering_server(other_client), 2);

  follower_.is_frozen = true;
  preferences_.shards[0].next_probe_time_ms = 0;
  EXPECT_EQ(get_answering_server(other_client), 1);
  EXPECT_EQ(preferences_.failover_count, 2);
}

TEST_F(PageServerClientTest, TriesNextServerAfterPermanentError) {
  owner_.error = absl::DataLossError("damaged layer");
  EXPECT_EQ(get_answering_server(client_), 2);
}

TEST_F(PageServerClientTest, FailsOnceEveryServerReturnsPermanentError) {
  owner_.error = absl::DataLossError("damaged layer");
  follower_.error = absl::NotFoundError("unknown timeline");
  const auto id = client_.start_call(0, proto::GetRelationSizeRequest());

  ASSERT_EQ(finish_call(client_, id), CallState::kFailed);
  EXPECT_THAT(client_.describe_attempts(id),
              testing::AllOf(testing::HasSubstr("damaged layer"), testing::HasSubstr("unknown timeline")));
}

TEST_F(PageServerClientTest, RetriesWhileEveryServerIsUnavailable) {
  owner_.error = follower_.error = absl::UnavailableError("attaching");
  const auto id = client_.start_call(0, proto::GetRelationSizeRequest());
  ASSERT_EQ(finish_call(client_, id, 300ms), CallState::kPending);

  owner_.close_connections();
  owner_.error = OkStatus();
  EXPECT_EQ(finish_call(client_, id), CallState::kSucceeded);
}

TEST_F(PageServerClientTest, RetriesWhileObjectStorageRefusesEveryServer) {
  owner_.error = follower_.error = absl::PermissionDeniedError("RequestTimeTooSkewed");
  const auto id = client_.start_call(0, proto::GetRelationSizeRequest());
  ASSERT_EQ(finish_call(client_, id, 300ms), CallState::kPending);

  follower_.error = OkStatus();
  EXPECT_EQ(finish_call(client_, id), CallState::kSucceeded);
}

TEST_F(PageServerClientTest, ReplyToAbandonedCallAnswersNoLaterCall) {
  const auto abandoned_id = client_.start_call(0, proto::GetRelationSizeRequest());
  client_.erase_call(abandoned_id);
  owner_.serve_requests();
  owner_.is_frozen = true;

  EXPECT_EQ(get_answering_server(client_), 2);
  EXPECT_EQ(client_.advance_call(abandoned_id), CallState::kUnknown);
}

TEST_F(PageServerClientTest, LongScanUsesTwoConnectionsAndKeepsUnconsumedPayloads) {
  constexpr size_t kBlockCount = 16;
  std::vector<PageServerClient::CallId> ids;
  for (uint32_t block = 0; block < 14; ++block) {
    proto::GetPagesRequest request;
    request.set_is_prefetch(true);
    request.mutable_blocks()->Resize(kBlockCount, block);
    ids.push_back(client_.start_call(0, request));
    ASSERT_EQ(finish_call(client_, ids.back()), CallState::kSucceeded);
  }

  EXPECT_GE(owner_.get_connection_count() + follower_.get_connection_count(), 2U);
  for (size_t block = 0; block < ids.size(); ++block) {
    const std::string expected(kBlockCount * kPageSize, static_cast<char>(block));
    EXPECT_TRUE(client_.get_reply(ids[block]).payload == expected) << "block=" << block;
  }
}

}  // namespace
}  // namespace baton::compute
