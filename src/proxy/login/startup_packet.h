#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/status.h"

namespace baton::proxy {

inline constexpr size_t kMaxStartupPacketBytes = 9'500;

using Parameters = std::vector<std::pair<std::string, std::string>>;

/// The first packet of a connection, or the one after a negotiation of encryption.
struct StartupPacket {
  enum class Kind { kSession, kCancel, kTlsRequest, kGssRequest };

  Kind kind = Kind::kSession;
  /// kCancel: the backend's process id in the high half and its secret key in the low half.
  uint64_t cancel_key = 0;

  std::string user;
  std::string database;
  /// The value of baton.tenant, otherwise the database name.
  std::string tenant;
  bool has_tenant_option = false;
  /// What the compute receives: everything except the parameters that only a proxy may set or read.
  Parameters parameters;
  /// The NegotiateProtocolVersion message for a client that asked for more than protocol 3.0, or empty.
  std::string negotiation_reply;
};

/// Parses a packet without its length field. Errors come from make_client_error.
StatusOr<StartupPacket> parse_startup_packet(std::string_view body);

inline constexpr std::string_view kProxyTokenParameter = "baton.proxy_token";
inline constexpr std::string_view kChannelBindingParameter = "baton.channel_binding";
inline constexpr std::string_view kMinReplayLsnParameter = "baton.min_replay_lsn";
inline constexpr std::string_view kWaitTimeoutParameter = "baton.wait_timeout_ms";

}  // namespace baton::proxy
