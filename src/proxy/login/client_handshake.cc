#include "proxy/login/client_handshake.h"

namespace baton::proxy {
namespace {

/// The first byte from a client with sslnegotiation=direct. No valid packet length starts with it.
constexpr char kTlsHandshakeRecord = 0x16;
/// A GSS request, a TLS request and the start-up packet.
constexpr int kMaxPacketCount = 3;

Task<StatusOr<StartupPacket>> read_packet(AsyncSocket* client, Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const std::string header, co_await client->read_bytes(kLengthBytes, deadline));
  const uint32_t length = load_uint32(header.data());
  if (length < kLengthBytes || length > kMaxStartupPacketBytes) {
    co_return make_client_error(
        sqlstate::kProtocolViolation,
        fmt::format("invalid start-up packet length {}: the limit is {}", length, kMaxStartupPacketBytes));
  }
  CO_ASSIGN_OR_RETURN(const std::string body, co_await client->read_bytes(length - kLengthBytes, deadline));
  co_return parse_startup_packet(body);
}

}  // namespace

Task<StatusOr<StartupPacket>> receive_startup_packet(AsyncSocket* client, TlsContext tls_context,
                                                     Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const char first_byte, co_await client->peek_byte(deadline));
  if (first_byte == kTlsHandshakeRecord && tls_context != nullptr) {
    CO_RETURN_IF_ERROR(co_await client->accept_tls(tls_context, deadline));
  }
  for (int packet_count = 0; packet_count < kMaxPacketCount; ++packet_count) {
    CO_ASSIGN_OR_RETURN(StartupPacket packet, co_await read_packet(client, deadline));
    if (packet.kind == StartupPacket::Kind::kSession || packet.kind == StartupPacket::Kind::kCancel) {
      CO_RETURN_IF_ERROR(co_await client->write_bytes(packet.negotiation_reply, deadline));
      co_return packet;
    }
    const bool starts_tls =
        packet.kind == StartupPacket::Kind::kTlsRequest && tls_context != nullptr && !client->is_encrypted();
    CO_RETURN_IF_ERROR(co_await client->write_bytes(starts_tls ? "S" : "N", deadline));
    if (starts_tls) CO_RETURN_IF_ERROR(co_await client->accept_tls(tls_context, deadline));
  }
  co_return make_client_error(sqlstate::kProtocolViolation,
                              "too many encryption requests before the start-up packet");
}

}  // namespace baton::proxy
