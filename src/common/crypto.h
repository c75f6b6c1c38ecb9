#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace baton {

/// Cryptographically secure.
std::string generate_random_bytes(size_t size_bytes);
/// Cryptographically secure and never 0.
uint64_t generate_random_id();

std::string compute_sha256(std::string_view data);
std::string compute_hmac_sha256(std::string_view key, std::string_view data);
bool is_equal_in_constant_time(std::string_view left, std::string_view right);

/// AES-256-GCM with a random nonce, under the SHA-256 of `secret`.
std::string encrypt_bytes(std::string_view secret, std::string_view plaintext);
/// Returns nullopt if `sealed` is damaged or was encrypted with another secret.
std::optional<std::string> decrypt_bytes(std::string_view secret, std::string_view sealed);

std::string encode_hex(std::string_view bytes);

}  // namespace baton
