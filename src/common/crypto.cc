#include "common/crypto.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <memory>

#include "common/bytes.h"
#include "common/status.h"

namespace baton {
namespace {

unsigned char* get_bytes(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }
const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

constexpr int kNonceBytes = 12;
constexpr int kTagBytes = 16;

/// Transforms `text` in place. Encryption writes `tag`; decryption returns whether it matches.
bool apply_cipher(std::string_view secret, std::string_view nonce, bool is_encrypting, std::string& text,
                  std::string& tag) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* cipher = owner.get();
  std::string key = compute_sha256(secret);
  int size_bytes = 0;
  return EVP_CipherInit(cipher, EVP_aes_256_gcm(), get_bytes(key), get_bytes(nonce), is_encrypting) == 1 &&
         EVP_CipherUpdate(cipher, get_bytes(text), &size_bytes, get_bytes(text), text.size()) == 1 &&
         (is_encrypting || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) == 1) &&
         EVP_CipherFinal_ex(cipher, get_bytes(text), &size_bytes) == 1 &&
         (!is_encrypting || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag.data()) == 1);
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

std::string encrypt_bytes(std::string_view secret, std::string_view plaintext) {
  const std::string nonce = generate_random_bytes(kNonceBytes);
  std::string text(plaintext);
  std::string tag(kTagBytes, '\0');
  BATON_CHECK(apply_cipher(secret, nonce, true, text, tag));
  return nonce + tag + text;
}

std::optional<std::string> decrypt_bytes(std::string_view secret, std::string_view sealed) {
  if (sealed.size() < kNonceBytes + kTagBytes) return std::nullopt;
  std::string tag(sealed.substr(kNonceBytes, kTagBytes));
  std::string text(sealed.substr(kNonceBytes + kTagBytes));
  if (!apply_cipher(secret, sealed.substr(0, kNonceBytes), false, text, tag)) return std::nullopt;
  return text;
}

std::string encode_hex(std::string_view bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

}  // namespace baton
