#include "common/certificates.h"

#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "common/address.h"
#include "common/crypto.h"

namespace baton {
namespace {

constexpr int kValidityDays = 3650;
constexpr size_t kPublicKeyBytes = 32;

template <auto kFree>
struct Deleter {
  void operator()(auto* object) const { kFree(object); }
};
template <class Object, auto kFree>
using Owner = std::unique_ptr<Object, Deleter<kFree>>;
using Key = Owner<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owner<X509, X509_free>;

EVP_PKEY* make_p256_key(std::string scalar) {
  // A scalar of 255 bits is below the order of the group.
  scalar[0] &= 0x7F;
  // The DER of RFC 5915's ECPrivateKey without the public key, which OpenSSL then computes.
  const std::string encoded =
      absl::HexStringToBytes("30310201010420") + scalar + absl::HexStringToBytes("a00a06082a8648ce3d030107");
  const auto* input = reinterpret_cast<const unsigned char*>(encoded.data());
  return d2i_PrivateKey(EVP_PKEY_EC, nullptr, &input, static_cast<long>(encoded.size()));
}

Key derive_key(std::string_view seed, std::string_view purpose, KeyType type) {
  const std::string bytes = compute_hmac_sha256(seed, purpose);
  const auto* data = reinterpret_cast<const unsigned char*>(bytes.data());
  Key key(type == KeyType::kP256
              ? make_p256_key(bytes)
              : EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, data, bytes.size()));
  BATON_CHECK(key != nullptr);
  return key;
}

bool add_extension(X509* certificate, int identifier, const std::string& value) {
  const Owner<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str()));
  return extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1;
}

/// The certificate is valid at all times, so that no clock can stop a cluster.
Certificate make_certificate(const char* name, EVP_PKEY* key, uint64_t serial_number) {
  Certificate certificate(X509_new());
  X509* fields = certificate.get();
  BATON_CHECK(fields != nullptr && X509_set_version(fields, X509_VERSION_3) == 1 &&
              ASN1_INTEGER_set_uint64(X509_get_serialNumber(fields), serial_number) == 1 &&
              ASN1_TIME_set_string_X509(X509_getm_notBefore(fields), "19700101000000Z") == 1 &&
              ASN1_TIME_set_string_X509(X509_getm_notAfter(fields), "99991231235959Z") == 1 &&
              X509_NAME_add_entry_by_NID(X509_get_subject_name(fields), NID_commonName, MBSTRING_UTF8,
                                         reinterpret_cast<const unsigned char*>(name), -1, -1, 0) == 1 &&
              X509_set_pubkey(fields, key) == 1);
  return certificate;
}

bool add_leaf_extensions(X509* certificate, const std::string& usage, const std::vector<std::string>& hosts) {
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const std::string& host : hosts) names.push_back((is_ip_address(host) ? "IP:" : "DNS:") + host);
  return add_extension(certificate, NID_basic_constraints, "critical,CA:FALSE") &&
         add_extension(certificate, NID_ext_key_usage, usage) &&
         add_extension(certificate, NID_subject_alt_name, fmt::to_string(fmt::join(names, ",")));
}

bool sign_certificate(X509* certificate, const X509* issuer, EVP_PKEY* issuer_key) {
  const EVP_MD* digest = EVP_PKEY_get_id(issuer_key) == EVP_PKEY_ED25519 ? nullptr : EVP_sha256();
  return X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
         X509_sign(certificate, issuer_key, digest) > 0;
}

std::string encode_pem(const auto& write_object) {
  const Owner<BIO, BIO_free> memory(BIO_new(BIO_s_mem()));
  BATON_CHECK(write_object(memory.get()) == 1);
  char* data = nullptr;
  const size_t size_bytes = BIO_get_mem_data(memory.get(), &data);
  return {data, size_bytes};
}

TlsIdentity encode_identity(const X509* certificate, const EVP_PKEY* key, const X509* authority) {
  return {.certificate = encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate); }),
          .private_key = encode_pem([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, key, nullptr, nullptr, 0, nullptr, nullptr);
          }),
          .authority_certificate =
              encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, authority); })};
}

Status make_certificate_error(const std::vector<std::string>& hosts) {
  return make_error(StatusCode::kInvalidArgument, "cannot generate a TLS certificate for {}: {}",
                    fmt::join(hosts, ", "), ERR_error_string(ERR_get_error(), nullptr));
}

}  // namespace

StatusOr<TlsIdentity> generate_tls_identity(const std::vector<std::string>& hosts) {
  const Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  // OpenSSL finds a root by its name, so a client could not trust two certificates of one name at once.
  const std::string name = "Baton proxy " + encode_hex(generate_random_bytes(8));
  const Certificate certificate = make_certificate(name.c_str(), key.get(), generate_random_id());
  // It is valid from yesterday, for clients whose clocks lag.
  if (X509_time_adj_ex(X509_getm_notBefore(certificate.get()), -1, 0, nullptr) == nullptr ||
      X509_time_adj_ex(X509_getm_notAfter(certificate.get()), kValidityDays, 0, nullptr) == nullptr ||
      !add_leaf_extensions(certificate.get(), "serverAuth", hosts) ||
      !sign_certificate(certificate.get(), certificate.get(), key.get())) {
    return make_certificate_error(hosts);
  }
  return encode_identity(certificate.get(), key.get(), certificate.get());
}

StatusOr<TlsIdentity> derive_tls_identity(std::string_view seed, const std::vector<std::string>& hosts,
                                          KeyType key_type) {
  const Key authority_key = derive_key(seed, "authority", key_type);
  const Key key = derive_key(seed, "leaf", key_type);
  // With equal names, another cluster's certificate would fail with an obscure signature error.
  const std::string authority_name =
      "Baton authority " + encode_hex(compute_hmac_sha256(seed, "name")).substr(0, 16);
  const Certificate authority = make_certificate(authority_name.c_str(), authority_key.get(), 1);
  const Certificate certificate = make_certificate("Baton", key.get(), generate_random_id());
  if (!add_extension(authority.get(), NID_basic_constraints, "critical,CA:TRUE") ||
      !add_extension(authority.get(), NID_key_usage, "critical,keyCertSign") ||
      !sign_certificate(authority.get(), authority.get(), authority_key.get()) ||
      !add_leaf_extensions(certificate.get(), "serverAuth,clientAuth", hosts) ||
      !sign_certificate(certificate.get(), authority.get(), authority_key.get())) {
    return make_certificate_error(hosts);
  }
  return encode_identity(certificate.get(), key.get(), authority.get());
}

std::string derive_public_key(std::string_view seed) {
  size_t size_bytes = kPublicKeyBytes;
  std::string bytes(size_bytes, '\0');
  BATON_CHECK(EVP_PKEY_get_raw_public_key(derive_key(seed, "leaf", KeyType::kEd25519).get(),
                                          reinterpret_cast<unsigned char*>(bytes.data()), &size_bytes) == 1);
  return bytes;
}

}  // namespace baton
