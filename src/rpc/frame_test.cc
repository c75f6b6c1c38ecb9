#include "rpc/frame.h"

#include <rapidcheck.h>

#include "common/testing.h"
#include "protocol/common.pb.h"

namespace baton::rpc {
namespace {

/// Feeds `stream` in pieces of at most `piece_bytes` and returns the payloads of its frames.
StatusOr<std::vector<std::string>> read_payloads(std::string_view stream, size_t piece_bytes) {
  FrameReader reader(kMiB);
  std::vector<std::string> payloads;
  while (!stream.empty()) {
    const std::span<char> space = reader.prepare();
    const size_t size = stream.copy(space.data(), std::min(space.size(), piece_bytes));
    reader.commit(size);
    stream.remove_prefix(size);
    while (true) {
      ASSIGN_OR_RETURN(const auto frame, reader.read_frame());
      if (!frame) break;
      payloads.emplace_back(frame->payload);
    }
  }
  return payloads;
}

TEST(FrameTest, FramesSurviveAnySplitOfTheStream) {
  EXPECT_TRUE(rc::check([](const std::vector<uint16_t>& sizes, uint16_t piece_bytes) {
    std::string stream;
    std::vector<std::string> expected;
    for (const uint16_t size : sizes) {
      expected.emplace_back(size * 3, static_cast<char>(size));
      append_frame(stream, FrameKind::kNotification, 0, proto::Empty(), {expected.back()});
    }
    RC_ASSERT(read_payloads(stream, piece_bytes + 7).value() == expected);
  }));
}

TEST(FrameTest, OversizedFrameBecomesAnError) {
  // The pages of this buffer are never touched.
  const auto buffer = std::make_unique_for_overwrite<char[]>(kMaxReplyBytes);
  for (const FrameKind kind : {FrameKind::kReply, FrameKind::kRequest, FrameKind::kNotification}) {
    std::string stream;
    append_frame(stream, kind, 7, proto::Empty(), {std::string_view(buffer.get(), kMaxReplyBytes), "x"});
    FrameReader reader(kMiB);
    reader.commit(stream.copy(reader.prepare().data(), kKiB));

    const std::optional<Frame> frame = reader.read_frame().value();

    EXPECT_EQ(frame.value_or(Frame()).get_error().code(), StatusCode::kOutOfRange);
    EXPECT_EQ(frame.value_or(Frame()).request_id, kind == FrameKind::kReply ? 7U : 0U);
  }
}

TEST(FrameTest, NoDamagedFrameIsDelivered) {
  std::string stream;
  append_frame(stream, FrameKind::kRequest, 7, proto::Empty(), {"payload"});
  for (size_t bit = 0; bit < stream.size() * 8; ++bit) {
    std::string damaged = stream;
    damaged[bit / 8] ^= static_cast<char>(1 << bit % 8);
    const auto payloads = read_payloads(damaged, 5);
    EXPECT_TRUE(!payloads.ok() || payloads->empty()) << bit;
  }
}

}  // namespace
}  // namespace baton::rpc
