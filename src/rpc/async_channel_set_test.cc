#include "rpc/async_channel_set.h"

#include "common/testing.h"
#include "protocol/keeper.pb.h"
#include "rpc/server.h"

namespace baton::rpc {
namespace {

constexpr Duration kReceiveTimeout = 1s;

/// Sends a ping on each new connection, which the server answers.
class AsyncChannelSetTest : public testing::Test, public ChannelSet::Listener {
 protected:
  AsyncChannelSetTest() {
    auto router = std::make_shared<Router>();
    router->add_handler<proto::Ping>([this](const Responder& responder, proto::Ping&&, std::string_view) {
      server_connection_ = responder.get_connection();
      server_connection_->send(proto::Pong());
    });
    auto listener =
        std::make_shared<asio::ip::tcp::acceptor>(*open_listener(context_.get_executor(), "localhost:0"));
    proto::NodeAddress node;
    node.set_address(fmt::format("localhost:{}", listener->local_endpoint().port()));
    spawn(context_.get_executor(), serve(listener, {context_.get_executor()}, secret_, router));
    channels_->set_node(0, &node);
    run_until([this] { return frame_count_ == 1; });
  }
  ~AsyncChannelSetTest() override { channels_->stop(); }

  void handle_connect(size_t index) override {
    channels_->find_channel(index)->queue_notification(proto::Ping());
  }
  void handle_disconnect(size_t /*index*/) override { ++disconnect_count_; }
  Status handle_frame(size_t /*index*/, const Frame& /*frame*/, TimePoint /*now*/) override {
    ++frame_count_;
    return OkStatus();
  }
  void report_reachability(const proto::NodeAddress& /*node*/, const Status& /*status*/) override {}

  void run_until(const std::function<bool()>& condition) {
    for (const TimePoint deadline = Clock::now() + 10s; !condition(); context_.run_for(1ms))
      ASSERT_LT(Clock::now(), deadline);
  }

  asio::io_context context_;
  ClusterSecret secret_{"secret"};
  std::shared_ptr<AsyncChannelSet> channels_ = AsyncChannelSet::start(
      context_.get_executor(), this, secret_.get_cluster_credential(), kReceiveTimeout);
  ConnectionPtr server_connection_;
  int frame_count_ = 0;
  int disconnect_count_ = 0;
};

TEST_F(AsyncChannelSetTest, ReconnectsAfterServerCloses) {
  server_connection_->close(absl::CancelledError("test"));
  run_until([this] { return frame_count_ == 2; });
  EXPECT_EQ(disconnect_count_, 1);
}

TEST_F(AsyncChannelSetTest, ReplacesSilentConnection) {
  run_until([this] { return frame_count_ == 2; });
  EXPECT_EQ(disconnect_count_, 1);
}

TEST_F(AsyncChannelSetTest, IgnoresClosedSocketThatHasADuplicate) {
  const FileDescriptor duplicate(dup(channels_->find_channel(0)->get_descriptor()));
  channels_->set_node(0, nullptr);
  run_until([this] { return disconnect_count_ == 1; });
  server_connection_->send(proto::Pong());
  context_.run_for(50ms);
  EXPECT_EQ(frame_count_, 1);
}

TEST_F(AsyncChannelSetTest, StopSendsQueuedFramesWithoutCallingListener) {
  channels_->find_channel(0)->queue_notification(proto::Ping());
  const uint64_t received_count = server_connection_->get_received_frame_count();
  channels_->stop(500ms);
  run_until([this] { return !server_connection_->is_open(); });
  EXPECT_EQ(server_connection_->get_received_frame_count(), received_count + 1);
  EXPECT_EQ(frame_count_, 1);
}

}  // namespace
}  // namespace baton::rpc
