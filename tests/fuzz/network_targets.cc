// What peers and clients send.

#include <cstring>

#include "common/bytes.h"
#include "link/codec.h"
#include "protocol/keeper.pb.h"
#include "proxy/login/startup_packet.h"
#include "proxy/session/client_session.h"
#include "rpc/credential.h"
#include "rpc/frame.h"
#include "targets.h"

namespace baton::fuzz {
namespace {

using namespace std::string_literals;

/// See docs/formats/rpc.md.
void repair_frame_checksums(std::span<char> bytes) {
  constexpr size_t kHeaderBytes = 28;
  while (bytes.size() >= kHeaderBytes) {
    const size_t frame_bytes =
        kHeaderBytes + load_value<uint32_t>(&bytes[12]) + load_value<uint32_t>(&bytes[16]);
    if (frame_bytes > bytes.size()) return;
    const uint32_t crc = compute_crc32c({&bytes[sizeof(crc)], frame_bytes - sizeof(crc)});
    std::memcpy(bytes.data(), &crc, sizeof(crc));
    bytes = bytes.subspan(frame_bytes);
  }
}

/// Returns a description of each frame, and finally that of an error.
std::vector<std::string> read_frames(std::string_view bytes, size_t piece_bytes) {
  rpc::FrameReader reader(64 * kKiB);
  std::vector<std::string> descriptions;
  while (!bytes.empty()) {
    const std::span<char> space = reader.prepare();
    const size_t size_bytes = bytes.copy(space.data(), std::min(space.size(), piece_bytes));
    reader.commit(size_bytes);
    bytes.remove_prefix(size_bytes);
    for (auto frame = reader.read_frame(); !frame.ok() || *frame; frame = reader.read_frame()) {
      if (!frame.ok()) {
        descriptions.emplace_back("error");
        return descriptions;
      }
      proto::Append message;
      descriptions.push_back((*frame)->parse(message).ToString().append((*frame)->payload));
    }
  }
  return descriptions;
}

bool parse_frames(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  std::string bytes(input);
  repair_frame_checksums(bytes);
  const std::vector<std::string> frames = read_frames(bytes, SIZE_MAX);
  BATON_CHECK(frames == read_frames(bytes, 1 + input.size() % 61));
  return !frames.empty() && frames.back() != "error";
}

std::vector<std::string> make_frames() {
  std::string bytes;
  rpc::append_hello_frame(bytes);
  proto::Append append;
  append.set_timeline(1);
  rpc::append_frame(bytes, rpc::FrameKind::kRequest, 1, append, {"payload"});
  rpc::append_error_frame(bytes, 1, absl::UnavailableError("cause"));
  return {bytes};
}

bool parse_link_batch(std::string_view input) {
  for (std::string_view rest = input; !rest.empty();) {
    const auto message = link::take_message(rest);
    if (!message.ok()) return false;
    check_bounds(message->body, input);
    if (const auto reply = link::parse_reply(message->body); reply.ok())
      check_bounds(reply->bytes, message->body);
    if (const auto update = link::parse_state_update(message->body); update.ok())
      check_bounds(update->value.value_or(update->key), message->body);
  }
  return true;
}

std::vector<std::string> make_link_batches() {
  std::string batch;
  link::append_state_update(batch, 1, {"key", "value"});
  link::append_reply(batch, 1, {.is_ready_for_query = true, .bytes = "reply"});
  return {batch};
}

bool parse_packet(std::string_view input) {
  const auto packet = proxy::parse_startup_packet(input);
  BATON_CHECK(packet.ok() || proxy::get_sqlstate(packet.status()));
  if (!packet.ok() || packet->kind != proxy::StartupPacket::Kind::kSession) return packet.ok();
  // The compute gets the user that the proxy has checked, and no parameter that only a proxy may set.
  std::string forwarded_user;
  for (const auto& [name, value] : packet->parameters) {
    if (name == "user") forwarded_user = value;
    BATON_CHECK(!name.empty() && name != proxy::kProxyTokenParameter &&
                name != proxy::kChannelBindingParameter && name != proxy::kMinReplayLsnParameter);
  }
  BATON_CHECK(forwarded_user == packet->user && forwarded_user != kAgentRole);
  return true;
}

std::vector<std::string> make_packets() {
  const proxy::Parameters parameters = {
      {"user", "app"},
      {"user", "baton_agents"},
      {"database", "main"},
      {"_pq_.extension", "1"},
      {"baton.channel_binding", "00"},
      {"options", "-c baton.tenant=other --baton.proxy-token=a\\ b -cjit=on"}};
  std::string packet = proxy::encode_uint32(3 << 16);
  for (const auto& [name, value] : parameters) {
    proxy::append_string(packet, name);
    proxy::append_string(packet, value);
  }
  return {packet + '\0', proxy::encode_uint32(80877102) + "12345678"};
}

struct DiscardingOutput final : proxy::ClientSession::Output {
  void send_open(uint64_t, const proxy::PortableState::Entries&) override { sent_bytes = 0; }
  void send_data(std::string_view bytes) override { sent_bytes += bytes.size(); }
  void send_cancel(uint64_t) override {}
  void send_credit(size_t) override {}
  void send_close() override {}
  void report_error(std::string_view) override {}

  uint64_t sent_bytes = 0;
};

/// The input is pieces, each after a byte with its direction in the lowest bit and its size in the others. An
/// empty reply stands for the loss of the compute.
bool track_session(std::string_view input) {
  DiscardingOutput output;
  proxy::ClientSession session(output, {.window_bytes = kMiB});
  while (!input.empty()) {
    if (session.needs_compute()) session.attach(1, nullptr, nullptr);
    const auto header = static_cast<uint8_t>(input[0]);
    const std::string_view piece = input.substr(1, header / 2);
    input.remove_prefix(1 + piece.size());
    if (header % 2 == 0) {
      session.handle_client_bytes(piece);
    } else if (piece.empty()) {
      session.handle_compute_loss();
    } else {
      proxy::ReplyChunk chunk{.bytes = piece};
      if (piece.starts_with('Z')) chunk.consumed_input_bytes = output.sent_bytes;
      session.handle_reply(chunk);
    }
  }
  return session.is_established();
}

std::vector<std::string> make_sessions() {
  std::string bytes;
  const auto add_message = [&](bool is_reply, char type, const std::string& body) {
    const std::string message = proxy::encode_message(type, body);
    bytes += static_cast<char>(2 * message.size() + (is_reply ? 1 : 0)) + message;
  };
  add_message(true, 'K', "12345678");
  add_message(true, 'Z', "I");
  for (const char type : "QESc"s) add_message(false, type, "");
  for (const char type : "GCNE"s) add_message(true, type, "SFATAL\0VFATAL\0C57P01\0Mcause\0\0"s);
  return {bytes};
}

}  // namespace

const Target kRpcFrameTarget = {parse_frames, make_frames};
const Target kLinkBatchTarget = {parse_link_batch, make_link_batches};
const Target kStartupPacketTarget = {parse_packet, make_packets};
const Target kSessionMessageTarget = {track_session, make_sessions};

}  // namespace baton::fuzz
