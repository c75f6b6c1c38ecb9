#include "link/connection.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "common/testing.h"

namespace baton::link {
namespace {

using namespace std::string_literals;

TEST(LinkCodecTest, ReplyHasTheDocumentedBytes) {
  std::string batch;
  append_reply(batch, 7,
               {.dependency_lsn = Lsn(1),
                .consumed_input_bytes = 2,
                .is_ready_for_query = true,
                .pin = 2,
                .bytes = "Z"});
  EXPECT_EQ(batch, "\15\22\0\0\0\7\0\0\0\0\0\0\0\1\0\0\0\0\0\0\0\2\0\0\0\0\0\0\0\6Z"s);
}

TEST(LinkCodecTest, EmptyValueDiffersFromErasure) {
  for (const auto value : {std::optional<std::string_view>(), std::optional<std::string_view>("")}) {
    std::string batch;
    append_state_update(batch, 1, {"key", value});
    std::string_view rest = batch;
    const StateUpdate update = parse_state_update(take_message(rest).value().body).value();
    EXPECT_EQ(update.key, "key");
    EXPECT_EQ(update.value, value);
  }
}

TEST(LinkCodecTest, RejectsEveryTruncatedMessage) {
  std::string batch;
  append_number(batch, MessageType::kCredit, 1, 2);
  for (size_t size_bytes = 0; size_bytes < batch.size(); ++size_bytes) {
    std::string_view prefix(batch.data(), size_bytes);
    EXPECT_FALSE(take_message(prefix).ok()) << size_bytes;
  }
}

/// Returns the client's and the server's end of a link whose server has the token "token".
std::pair<Connection, Connection> connect_pair(const std::string& client_token) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size_bytes = sizeof(address);
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  BATON_CHECK(bind(listener.get(), generic_address, size_bytes) == 0 && listen(listener.get(), 1) == 0 &&
              getsockname(listener.get(), generic_address, &size_bytes) == 0);
  Connection client =
      Connection::connect(fmt::format("127.0.0.1:{}", ntohs(address.sin_port)), client_token, {}).value();
  FileDescriptor server_socket(accept(listener.get(), nullptr, nullptr));
  std::string preamble(kPreamble.size(), '\0');
  BATON_CHECK(client.flush().ok() &&
              recv(server_socket.get(), preamble.data(), preamble.size(), MSG_WAITALL) > 0);
  EXPECT_EQ(preamble, kPreamble);
  return {std::move(client), Connection::accept(std::move(server_socket), {"token"}).value()};
}

StatusOr<Message> transfer_first_message(Connection& client, Connection& server) {
  while (true) {
    RETURN_IF_ERROR(client.flush());
    RETURN_IF_ERROR(server.flush());
    ASSIGN_OR_RETURN(const bool has_bytes, server.receive());
    // As in an event loop, messages are read only after the socket was readable.
    if (!has_bytes) continue;
    ASSIGN_OR_RETURN(const std::optional<Message> message, server.read_message());
    if (message) return *message;
  }
}

TEST(LinkConnectionTest, ServerRefusesAnotherToken) {
  auto [client, server] = connect_pair("other");
  EXPECT_EQ(transfer_first_message(client, server).status().code(), StatusCode::kUnauthenticated);
}

TEST(LinkConnectionTest, BatchLargerThanTheSocketArrivesInOrder) {
  auto [receiver, sender] = connect_pair("token");
  ASSERT_EQ(transfer_first_message(receiver, sender).value().type, MessageType::kHello);
  constexpr uint64_t kMessageCount = 100;
  const std::string body(50'000, 'x');
  for (uint64_t key = 0; key < kMessageCount; ++key)
    append_message(sender.get_batch(), MessageType::kData, key, body);

  for (uint64_t expected_key = 0; expected_key < kMessageCount;) {
    ASSERT_OK(sender.flush(Lsn(9)));
    ASSERT_OK(receiver.receive());
    while (const std::optional<Message> message = receiver.read_message().value()) {
      ASSERT_EQ(message->session_key, expected_key++);
      ASSERT_EQ(message->body, body);
    }
  }
  EXPECT_EQ(receiver.get_received_flush_lsn(), Lsn(9));
}

}  // namespace
}  // namespace baton::link
