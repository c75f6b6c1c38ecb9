#include "proxy/login/startup_packet.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "common/testing.h"
#include "proxy/pg_protocol.h"

namespace baton::proxy {
namespace {

using namespace std::string_literals;

std::string encode_body(const Parameters& parameters) {
  std::string body = encode_uint32(3 << 16);
  for (const auto& [name, value] : parameters) {
    append_string(body, name);
    append_string(body, value);
  }
  return body + '\0';
}

StartupPacket parse_parameters(const Parameters& parameters) {
  return parse_startup_packet(encode_body(parameters)).value();
}

std::optional<std::string> get_parse_error(const std::string& body) {
  return get_sqlstate(parse_startup_packet(body).status());
}

TEST(StartupPacketTest, DatabaseSelectsTenantAndDefaultsToUser) {
  EXPECT_EQ(parse_parameters({{"user", "app"}, {"database", "depot"}}).tenant, "depot");
  EXPECT_EQ(parse_parameters({{"user", "app"}}).tenant, "app");
}

TEST(StartupPacketTest, OptionSelectsTenantAndIsRemoved) {
  for (const std::string option : {"-c baton.tenant=depot", "-cBaton.Tenant=depot", "--baton.tenant=depot"}) {
    const StartupPacket packet =
        parse_parameters({{"user", "app"},
                          {"database", "other"},
                          {"options", R"( -c search_path=a,\ b  )" + option + " -c x.y=1"}});
    EXPECT_EQ(packet.tenant, "depot");
    EXPECT_EQ(packet.parameters.back().second, R"(-c search_path=a,\ b -c x.y=1)");
  }
}

TEST(StartupPacketTest, RemovesParametersThatOnlyProxiesSet) {
  const StartupPacket packet =
      parse_parameters({{"user", "app"},
                        {"baton.proxy_token", "x"},
                        {"BATON.MIN_REPLAY_LSN", "0/0"},
                        {"options", "--baton.proxy-token=x -c baton.wait_timeout_ms=1"}});
  EXPECT_EQ(packet.parameters, (Parameters{{"user", "app"}, {"options", ""}}));
}

TEST(StartupPacketTest, RefusesAgentRoleAlsoAsRepeatedUser) {
  EXPECT_EQ(get_parse_error(encode_body({{"user", "baton_agent"}})), "28000");
  EXPECT_EQ(get_parse_error(encode_body({{"user", "app"}, {"user", "baton_agent"}})), "28000");
}

TEST(StartupPacketTest, RefusesMalformedPackets) {
  const std::string body = encode_body({{"user", "app"}});
  for (size_t size_bytes = 0; size_bytes < body.size(); ++size_bytes) {
    EXPECT_EQ(get_parse_error(body.substr(0, size_bytes)), "08P01") << size_bytes;
  }
  EXPECT_EQ(get_parse_error(body + "x"), "08P01");
  EXPECT_EQ(get_parse_error(encode_body({})), "28000");
  EXPECT_EQ(get_parse_error(encode_uint32(2 << 16)), "0A000");
}

TEST(StartupPacketTest, NegotiatesNewerProtocolDownToVersion3_0) {
  std::string body = encode_body({{"user", "app"}, {"_pq_.feature", "on"}});
  body[3] = 2;
  const StartupPacket packet = parse_startup_packet(body).value();
  EXPECT_EQ(packet.negotiation_reply,
            encode_message('v', encode_uint32(3 << 16) + encode_uint32(1) + "_pq_.feature\0"s));
  EXPECT_EQ(packet.parameters, (Parameters{{"user", "app"}}));
}

TEST(StartupPacketTest, ParsesCancelKey) {
  const auto packet = parse_startup_packet(encode_uint32(80877102) + "\1\2\3\4\5\6\7\10");
  ASSERT_OK(packet);
  EXPECT_EQ(packet->kind, StartupPacket::Kind::kCancel);
  EXPECT_EQ(packet->cancel_key, 0x0102030405060708);
}

RC_GTEST_PROP(StartupPacketTest, ArbitraryBytesAreParsedOrRefusedWithSqlState, ()) {
  const auto pieces = *rc::gen::container<std::vector<std::string>>(rc::gen::element(
      "\0"s, "\0"s, "user\0"s, "options\0"s, "-c"s, " "s, "\\"s, "="s, "baton.tenant"s, "\xFF"s));
  const auto packet = parse_startup_packet(encode_uint32(3 << 16) + fmt::to_string(fmt::join(pieces, "")));
  RC_ASSERT(packet.ok() != get_sqlstate(packet.status()).has_value());
}

}  // namespace
}  // namespace baton::proxy
