#include "proxy/login/startup_packet.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "common/ids.h"
#include "proxy/pg_protocol.h"

namespace baton::proxy {
namespace {

constexpr uint32_t kProtocolVersion = 3 << 16;
constexpr uint32_t kCancelRequestCode = 80877102;
constexpr uint32_t kTlsRequestCode = 80877103;
constexpr uint32_t kGssRequestCode = 80877104;
constexpr std::string_view kTenantParameter = "baton.tenant";

Status make_layout_error(std::string_view cause) {
  return make_client_error(sqlstate::kProtocolViolation, fmt::format("invalid start-up packet: {}", cause));
}

/// Returns whether the setting is withheld from the compute, and records the value of baton.tenant.
bool consume_proxy_setting(std::string name, std::string_view value, StartupPacket& packet) {
  absl::AsciiStrToLower(&name);
  std::ranges::replace(name, '-', '_');
  if (name == kTenantParameter) packet.tenant = value;
  return name == kTenantParameter || name == kProxyTokenParameter || name == kMinReplayLsnParameter ||
         name == kWaitTimeoutParameter || name == kChannelBindingParameter;
}

/// Splits at white space that no backslash precedes. The words keep their backslashes.
std::vector<std::string> split_options(std::string_view options) {
  std::vector<std::string> words(1);
  bool is_escaped = false;
  for (const char character : options) {
    if (is_escaped || !absl::ascii_isspace(character)) {
      words.back().push_back(character);
    } else if (!words.back().empty()) {
      words.emplace_back();
    }
    is_escaped = !is_escaped && character == '\\';
  }
  if (words.back().empty()) words.pop_back();
  return words;
}

/// Removes the proxy's settings in the forms "-c NAME=VALUE", "-cNAME=VALUE" and "--NAME=VALUE".
std::string filter_options(std::string_view options, StartupPacket& packet) {
  std::vector<std::string> retained_words;
  for (std::string& word : split_options(options)) {
    const bool follows_flag = !retained_words.empty() && retained_words.back() == "-c";
    const bool is_setting = follows_flag || word.starts_with("-c") || word.starts_with("--");
    const std::string setting = is_setting ? word.substr(follows_flag ? 0 : 2) : "";
    const size_t separator = setting.find('=');
    if (separator == std::string::npos ||
        !consume_proxy_setting(setting.substr(0, separator), setting.substr(separator + 1), packet)) {
      retained_words.push_back(std::move(word));
    } else if (follows_flag) {
      retained_words.pop_back();
    }
  }
  return absl::StrJoin(retained_words, " ");
}

StatusOr<StartupPacket> parse_session_packet(uint32_t version, std::string_view body) {
  StartupPacket packet;
  std::string extension_names;
  while (body != std::string_view("\0", 1)) {
    const auto name = consume_string(body);
    const auto value = consume_string(body);
    if (!name || name->empty() || !value) return make_layout_error("expected a terminator as its last byte");
    // As in PostgreSQL, the last occurrence of a parameter applies.
    if (name == "user") packet.user = *value;
    if (name == "database") packet.database = *value;
    if (name->starts_with("_pq_.")) {
      append_string(extension_names, *name);
    } else if (name == "options") {
      packet.parameters.emplace_back(*name, filter_options(*value, packet));
    } else if (!consume_proxy_setting(std::string(*name), *value, packet)) {
      packet.parameters.emplace_back(*name, *value);
    }
  }
  if (packet.user.empty()) {
    return make_client_error(sqlstate::kInvalidAuthorization, "the start-up packet names no user");
  }
  if (packet.user == kAgentRole) {
    return make_client_error(sqlstate::kInvalidAuthorization,
                             fmt::format("role \"{}\" cannot connect through a proxy", kAgentRole));
  }
  if (packet.database.empty()) packet.database = packet.user;
  packet.has_tenant_option = !packet.tenant.empty();
  if (!packet.has_tenant_option) packet.tenant = packet.database;
  if (version != kProtocolVersion || !extension_names.empty()) {
    const std::string extension_count = encode_uint32(std::ranges::count(extension_names, '\0'));
    packet.negotiation_reply =
        encode_message(backend::kNegotiateProtocolVersion,
                       encode_uint32(kProtocolVersion) + extension_count + extension_names);
  }
  return packet;
}

}  // namespace

StatusOr<StartupPacket> parse_startup_packet(std::string_view body) {
  if (body.size() < sizeof(uint32_t)) return make_layout_error("it has no protocol version");
  const uint32_t version = load_uint32(body.data());
  body.remove_prefix(sizeof(version));
  if (version == kTlsRequestCode) return StartupPacket{.kind = StartupPacket::Kind::kTlsRequest};
  if (version == kGssRequestCode) return StartupPacket{.kind = StartupPacket::Kind::kGssRequest};
  if (version == kCancelRequestCode) {
    if (body.size() != sizeof(uint64_t)) return make_layout_error("a cancel request must have 16 bytes");
    return StartupPacket{.kind = StartupPacket::Kind::kCancel, .cancel_key = load_uint64(body.data())};
  }
  if (version >> 16 != kProtocolVersion >> 16) {
    return make_client_error(sqlstate::kFeatureNotSupported,
                             fmt::format("unsupported frontend protocol {}.{}: the server supports 3.0",
                                         version >> 16, version & 0xFFFF));
  }
  return parse_session_packet(version, body);
}

}  // namespace baton::proxy
