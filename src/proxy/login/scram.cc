#include "proxy/login/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/crypto.h"

namespace baton::proxy {
namespace {

using roles::decode_base64;

constexpr std::string_view kMechanism = roles::kScramMechanism;
constexpr std::string_view kBoundMechanism = "SCRAM-SHA-256-PLUS";
constexpr uint32_t kAuthenticationSasl = 10;
constexpr uint32_t kAuthenticationSaslContinue = 11;
constexpr uint32_t kAuthenticationSaslFinal = 12;
constexpr size_t kKeyBytes = roles::kScramKeyBytes;
constexpr size_t kNonceBytes = 18;
constexpr size_t kSaltBytes = 16;

std::string encode_base64(std::string_view bytes) { return absl::Base64Escape({bytes.data(), bytes.size()}); }

/// Returns the value of the first attribute `name` in a SCRAM message, or an empty string.
std::string find_attribute(const std::string& message, char name) {
  for (const absl::string_view attribute : absl::StrSplit(message, ',')) {
    if (attribute.size() >= 2 && attribute[0] == name && attribute[1] == '=')
      return std::string(attribute.substr(2));
  }
  return {};
}

/// Converts a client's proof to its key.
std::string apply_client_signature(std::string_view value, std::string_view stored_key,
                                   std::string_view transcript) {
  std::string result = compute_hmac_sha256(stored_key, transcript);
  std::ranges::transform(result, value, result.begin(), std::bit_xor());
  return result;
}

std::string encode_authentication(uint32_t step, std::string_view data) {
  return encode_message(backend::kAuthentication, encode_uint32(step).append(data));
}

Status make_malformed_error() {
  return make_client_error(sqlstate::kProtocolViolation, "malformed SCRAM message");
}

/// Sends an authentication request and returns the body of the client's response.
Task<StatusOr<std::string>> exchange_with_client(AsyncSocket* client, uint32_t step, std::string data,
                                                 Deadline deadline) {
  CO_RETURN_IF_ERROR(co_await client->write_bytes(encode_authentication(step, data), deadline));
  CO_ASSIGN_OR_RETURN(Message response, co_await client->read_message(deadline));
  if (response.type != frontend::kPassword) co_return make_malformed_error();
  co_return std::move(response.body);
}

}  // namespace

ScramVerifier make_mock_verifier(std::string_view seed) {
  return {"4096", encode_base64(compute_sha256(seed).substr(0, kSaltBytes)), generate_random_bytes(kKeyBytes),
          generate_random_bytes(kKeyBytes)};
}

Status make_password_error(std::string_view user) {
  return make_client_error(sqlstate::kInvalidPassword,
                           fmt::format("password authentication failed for user \"{}\"", user));
}

bool is_valid_proof(const ScramProof& proof, const ScramVerifier& verifier) {
  const std::string client_key =
      apply_client_signature(proof.client_proof, verifier.stored_key, proof.transcript);
  return is_equal_in_constant_time(compute_sha256(client_key), verifier.stored_key);
}

Task<StatusOr<ScramProof>> receive_proof(AsyncSocket* client, ScramVerifier parameters, Deadline deadline) {
  const std::string binding = client->get_channel_binding();
  std::string mechanisms;
  if (!binding.empty()) append_string(mechanisms, kBoundMechanism);
  append_string(mechanisms, kMechanism);
  CO_ASSIGN_OR_RETURN(
      const std::string initial_response,
      co_await exchange_with_client(client, kAuthenticationSasl, mechanisms + '\0', deadline));
  std::string_view client_first = initial_response;
  const auto mechanism = consume_string(client_first);
  const bool is_bound = !binding.empty() && mechanism == kBoundMechanism;
  if (!is_bound && mechanism != kMechanism) {
    co_return make_client_error(sqlstate::kProtocolViolation,
                                "client selected an invalid SASL authentication mechanism");
  }
  if (client_first.size() < kLengthBytes) co_return make_malformed_error();
  client_first.remove_prefix(kLengthBytes);
  // "y" is a client that saw no offer of channel binding, so after an offer it reveals a downgrade.
  if (!binding.empty() && client_first.starts_with('y'))
    co_return make_client_error(sqlstate::kInvalidAuthorization, "SCRAM channel binding negotiation error");
  std::string header = client_first.starts_with('y') ? "y,," : "n,,";
  if (is_bound) header = "p=tls-server-end-point,,";
  if (!client_first.starts_with(header)) co_return make_malformed_error();
  const std::string client_first_bare(client_first.substr(header.size()));

  const std::string nonce =
      find_attribute(client_first_bare, 'r') + encode_base64(generate_random_bytes(kNonceBytes));
  const std::string server_first =
      fmt::format("r={},s={},i={}", nonce, parameters.salt, parameters.iteration_count);
  CO_ASSIGN_OR_RETURN(
      const std::string client_final,
      co_await exchange_with_client(client, kAuthenticationSaslContinue, server_first, deadline));
  const std::string proof = decode_base64(find_attribute(client_final, 'p'));
  if (proof.size() != kKeyBytes || find_attribute(client_final, 'r') != nonce)
    co_return make_malformed_error();
  if (find_attribute(client_final, 'c') != encode_base64(is_bound ? header + binding : header)) {
    co_return is_bound
        ? make_client_error(sqlstate::kInvalidAuthorization, "SCRAM channel binding check failed")
        : make_malformed_error();
  }

  const std::string transcript = fmt::format("{},{},{}", client_first_bare, server_first,
                                             client_final.substr(0, client_final.rfind(",p=")));
  co_return ScramProof{proof, transcript};
}

Task<Status> send_server_signature(AsyncSocket* client, ScramProof proof, ScramVerifier verifier,
                                   Deadline deadline) {
  const std::string server_final =
      "v=" + encode_base64(compute_hmac_sha256(verifier.server_key, proof.transcript));
  co_return co_await client->write_bytes(encode_authentication(kAuthenticationSaslFinal, server_final),
                                         deadline);
}

}  // namespace baton::proxy
