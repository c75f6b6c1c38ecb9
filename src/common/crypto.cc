#include "common/crypto.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "common/bytes.h"
#include "common/status.h"

namespace baton {
namespace {

unsigned char* get_bytes(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }
const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

std::string generate_random_bytes(size_t size_bytes) {
  std::string bytes(size_bytes, '\0');
  BATON_CHECK(RAND_bytes(get_bytes(bytes), static_cast<int>(size_bytes)) == 1);
  return bytes;
}

uint64_t generate_random_id() {
  const auto id = load_value<uint64_t>(generate_random_bytes(sizeof(uint64_t)).data());
  return id != 0 ? id : generate_random_id();
}

std::string compute_sha256(std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(get_bytes(data), data.size(), get_bytes(digest));
  return digest;
}

std::string compute_hmac_sha256(std::string_view key, std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  BATON_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), get_bytes(data), data.size(),
                   get_bytes(digest), nullptr) != nullptr);
  return digest;
}

bool is_equal_in_constant_time(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

std::string encode_hex(std::string_view bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

}  // namespace baton
