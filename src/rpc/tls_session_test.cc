#include "rpc/tls_session.h"

#include "common/testing.h"
#include "protocol/common.pb.h"

namespace baton::rpc {
namespace {

/// Sends a frame with `payload` from a client to a server. Returns the payload that arrives, and stores
/// everything that the client sent in `wire`.
StatusOr<std::string> transfer_payload(const Credential& credential, const std::string& payload,
                                       std::string& wire) {
  TlsSession client(credential);
  TlsSession server(ClusterSecret("secret"));
  FrameReader client_reader(kMiB);
  FrameReader server_reader(kMiB);
  const auto deliver = [](std::string_view bytes, TlsSession& receiver, FrameReader& reader) -> Status {
    while (!bytes.empty()) {
      const size_t size = bytes.copy(receiver.prepare_input().data(), receiver.prepare_input().size());
      RETURN_IF_ERROR(receiver.commit_input(size, reader));
      bytes.remove_prefix(size);
    }
    return OkStatus();
  };
  std::string request;
  append_frame(request, FrameKind::kNotification, 0, proto::Empty(), {payload});
  for (int round = 0; round < 2; ++round) {
    std::string to_server;
    std::string to_client;
    std::string no_reply;
    RETURN_IF_ERROR(client.encrypt(request, to_server));
    wire += to_server;
    RETURN_IF_ERROR(deliver(to_server, server, server_reader));
    RETURN_IF_ERROR(server.encrypt(no_reply, to_client));
    RETURN_IF_ERROR(deliver(to_client, client, client_reader));
  }
  ASSIGN_OR_RETURN(const auto frame, server_reader.read_frame());
  return frame ? std::string(frame->payload) : "";
}

TEST(TlsSessionTest, DeliversFramesWithoutExposingThem) {
  const std::string payload(500'000, 'p');
  std::string wire;
  const auto received =
      transfer_payload(ClusterSecret("secret").get_timeline_credential(TimelineId(5)), payload, wire);
  ASSERT_OK(received);
  EXPECT_TRUE(*received == payload);
  EXPECT_EQ(wire.find("pppppppp"), std::string::npos);
}

TEST(TlsSessionTest, RefusesAnotherClustersOrTimelinesKey) {
  Credential relabeled = ClusterSecret("secret").get_timeline_credential(TimelineId(5));
  relabeled.timeline = TimelineId();
  for (const Credential& credential : {ClusterSecret("other").get_cluster_credential(), relabeled}) {
    std::string wire;
    EXPECT_EQ(transfer_payload(credential, "payload", wire).status().code(), StatusCode::kUnauthenticated);
  }
}

TEST(ClusterSecretTest, EtcdKeyDiffersFromThatOfTheFirstVersion) {
  const ClusterSecret secret("secret");
  const std::string key = secret.get_etcd_identity().value().private_key;
  ASSERT_EQ(key, secret.get_etcd_identity().value().private_key);
  EXPECT_NE(key, derive_tls_identity(secret.derive_secret("etcd"), {"localhost"}).value().private_key);
}

}  // namespace
}  // namespace baton::rpc
