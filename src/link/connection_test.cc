#include "link/connection.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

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

TEST(LinkConnectionTest, BatchLargerThanTheSocketArrivesInOrder) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  Connection sender = Connection::accept(FileDescriptor(sockets[0]), {"token"}).value();
  Connection receiver = Connection::accept(FileDescriptor(sockets[1]), {"token"}).value();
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
