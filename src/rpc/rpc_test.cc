#include "common/testing.h"
#include "protocol/keeper.pb.h"
#include "rpc/client.h"
#include "rpc/server.h"

namespace baton::rpc {
namespace {

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    auto router = std::make_shared<Router>();
    router->add_handler<proto::ReadWalRequest, Access::kTimeline>(
        [](const Responder& responder, proto::ReadWalRequest&& request, std::string_view) {
          responder.reply(proto::ReadWalReply(), {std::string(request.max_bytes(), 'w')});
        });
    router->add_async_handler<proto::DeleteLogRequest>(
        [](proto::DeleteLogRequest) -> Task<StatusOr<proto::Empty>> {
          co_await sleep_for(200ms);
          co_return absl::NotFoundError("no such log");
        });
    // Answers as a node of 0.1.0 answers a Hello without a token.
    router->add_handler<proto::GetNodeStatusRequest>([](const Responder& responder, auto&&, auto) {
      responder.get_connection()->queue_error(0, absl::UnauthenticatedError("invalid credential"));
    });
    auto listener =
        std::make_shared<asio::ip::tcp::acceptor>(*open_listener(context_.get_executor(), "127.0.0.1:0"));
    address_ = fmt::format("127.0.0.1:{}", listener->local_endpoint().port());
    spawn(context_.get_executor(), serve(listener, {context_.get_executor()}, secret_, router));
  }

  template <class Reply, class Request>
  StatusOr<Response<Reply>> call(const Credential& credential, const Request& request,
                                 Duration timeout = 30s) {
    Client client(context_.get_executor(), credential);
    return run_until_complete(context_, client.call_with_payload<Reply>(address_, request, timeout));
  }

  asio::io_context context_;
  ClusterSecret secret_{"secret"};
  std::string address_;
};

TEST_F(RpcTest, ReturnsAPayloadLargerThanTheSocketBuffers) {
  proto::ReadWalRequest request;
  request.set_max_bytes(50 * kMiB);
  const auto response = call<proto::ReadWalReply>(secret_.get_cluster_credential(), request);
  ASSERT_OK(response);
  EXPECT_TRUE(response->payload == std::string(50 * kMiB, 'w'));
}

TEST_F(RpcTest, ReportsHandlerErrorsTimeoutsAndUnknownRequests) {
  const Credential credential = secret_.get_cluster_credential();
  EXPECT_EQ(call<proto::Empty>(credential, proto::DeleteLogRequest()).status(),
            absl::NotFoundError("no such log"));
  EXPECT_TRUE(is_retryable(call<proto::Empty>(credential, proto::DeleteLogRequest(), 20ms).status()));
  EXPECT_EQ(call<proto::Empty>(credential, proto::VoteRequest()).status().code(), StatusCode::kUnimplemented);
}

TEST_F(RpcTest, RejectsAnotherClustersCredential) {
  const Status status =
      call<proto::ReadWalReply>(ClusterSecret("other").get_cluster_credential(), proto::ReadWalRequest())
          .status();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_NE(status.message().find("both ends need the same cluster secret"), std::string::npos) << status;
}

TEST_F(RpcTest, NamesTheVersionOfAServerThatExpectsAToken) {
  const Status status =
      call<proto::NodeStatus>(secret_.get_cluster_credential(), proto::GetNodeStatusRequest()).status();
  EXPECT_TRUE(is_retryable(status));
  EXPECT_NE(status.message().find("the node runs Baton 0.1.0"), std::string::npos) << status;
}

TEST_F(RpcTest, TimelineCredentialReachesOnlyItsTimeline) {
  const Credential credential = secret_.get_timeline_credential(TimelineId(5));
  proto::ReadWalRequest read;
  read.set_timeline(5);
  EXPECT_OK(call<proto::ReadWalReply>(credential, read));
  read.set_timeline(6);
  EXPECT_EQ(call<proto::ReadWalReply>(credential, read).status().code(), StatusCode::kPermissionDenied);
  proto::DeleteLogRequest deletion;
  deletion.set_timeline(5);
  EXPECT_EQ(call<proto::Empty>(credential, deletion).status().code(), StatusCode::kPermissionDenied);
}

}  // namespace
}  // namespace baton::rpc
