#pragma once

#include <openssl/evp.h>

#include <memory>
#include <string>

#include "http/server.h"

namespace baton::blob {

/// Verifies the SigV4 Authorization header of `request`. Every region is accepted.
Status authenticate_request(const http::ServerRequest& request, const std::string& access_key,
                            const std::string& secret_key);

/// Checks a request body against the digests in its headers, computing only those that are present.
class PayloadVerifier {
 public:
  explicit PayloadVerifier(const http::Fields& headers);

  void add_content(std::string_view content);
  /// `crc32c` is that of the whole body.
  Status verify_digests(uint32_t crc32c);

 private:
  using DigestContext = std::shared_ptr<EVP_MD_CTX>;

  const http::Fields& headers_;
  DigestContext sha256_;
  DigestContext md5_;
};

}  // namespace baton::blob
