#include "cli/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <boost/asio/ip/address.hpp>
#include <memory>

#include "common/crypto.h"

namespace baton::cli {
namespace {

constexpr int kValidityDays = 3650;

template <auto kFree>
struct Deleter {
  void operator()(auto* object) const { kFree(object); }
};
template <class Object, auto kFree>
using Owner = std::unique_ptr<Object, Deleter<kFree>>;

bool add_extension(X509* certificate, int identifier, const std::string& value) {
  const Owner<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str()));
  return extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1;
}

std::string format_alternative_names(const std::vector<std::string>& hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    boost::system::error_code parse_error;
    boost::asio::ip::make_address(host, parse_error);
    names.push_back((parse_error ? "DNS:" : "IP:") + host);
  }
  return fmt::to_string(fmt::join(names, ","));
}

bool fill_certificate(X509* certificate, EVP_PKEY* key, const std::vector<std::string>& hosts) {
  X509_NAME* subject = X509_get_subject_name(certificate);
  const auto* common_name = reinterpret_cast<const unsigned char*>("Baton proxy");
  // It is valid from yesterday, for clients whose clocks lag.
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_random_id()) == 1 &&
         X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) != nullptr &&
         X509_NAME_add_entry_by_NID(subject, NID_commonName, MBSTRING_UTF8, common_name, -1, -1, 0) == 1 &&
         X509_set_issuer_name(certificate, subject) == 1 && X509_set_pubkey(certificate, key) == 1 &&
         add_extension(certificate, NID_basic_constraints, "critical,CA:FALSE") &&
         add_extension(certificate, NID_ext_key_usage, "serverAuth") &&
         add_extension(certificate, NID_subject_alt_name, format_alternative_names(hosts)) &&
         X509_sign(certificate, key, EVP_sha256()) > 0;
}

std::string read_memory(BIO* memory) {
  char* data = nullptr;
  const size_t size_bytes = BIO_get_mem_data(memory, &data);
  return {data, size_bytes};
}

}  // namespace

StatusOr<TlsIdentity> generate_tls_identity(const std::vector<std::string>& hosts) {
  const Owner<EVP_PKEY, EVP_PKEY_free> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const Owner<X509, X509_free> certificate(X509_new());
  const Owner<BIO, BIO_free> certificate_text(BIO_new(BIO_s_mem()));
  const Owner<BIO, BIO_free> key_text(BIO_new(BIO_s_mem()));
  if (key == nullptr || !fill_certificate(certificate.get(), key.get(), hosts) ||
      PEM_write_bio_X509(certificate_text.get(), certificate.get()) != 1 ||
      PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) != 1) {
    return make_error(StatusCode::kInternal, "cannot generate a TLS certificate for {}: {}",
                      fmt::join(hosts, ", "), ERR_error_string(ERR_get_error(), nullptr));
  }
  return TlsIdentity{read_memory(certificate_text.get()), read_memory(key_text.get())};
}

}  // namespace baton::cli
