#include "rpc/credential.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "common/crypto.h"
#include "common/file.h"
#include "protocol/common.pb.h"
#include "rpc/frame.h"

namespace baton::rpc {

void append_handshake(std::string& output, const Credential& credential) {
  proto::Hello hello;
  hello.set_timeline(credential.timeline.value);
  hello.set_token(credential.token);
  append_frame(output, FrameKind::kNotification, 0, hello);
}

std::string ClusterSecret::generate_text() { return encode_hex(generate_random_bytes(32)); }

StatusOr<ClusterSecret> ClusterSecret::load(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(std::string secret, read_file(path));
  using std::filesystem::perms;
  if (std::error_code ignored;
      (status(path, ignored).permissions() & (perms::others_read | perms::others_write)) != perms::none) {
    return make_error(StatusCode::kFailedPrecondition,
                      "all users can access the secret in {0}: run `chmod 600 {0}`", path.string());
  }
  secret = std::string(absl::StripAsciiWhitespace(absl::StripPrefix(secret, "\xEF\xBB\xBF")));
  if (secret.size() < 32) {
    return make_error(StatusCode::kInvalidArgument,
                      "the secret in {} has {} characters; at least 32 are required", path.string(),
                      secret.size());
  }
  return ClusterSecret(std::move(secret));
}

Credential ClusterSecret::get_timeline_credential(TimelineId timeline) const {
  return {timeline, derive_secret(fmt::format("rpc {}", timeline))};
}

bool ClusterSecret::is_valid(const Credential& credential) const {
  return is_equal_in_constant_time(credential.token, get_timeline_credential(credential.timeline).token);
}

std::string ClusterSecret::get_proxy_token(TimelineId timeline, Term term) const {
  return derive_secret(fmt::format("proxy {} {}", timeline, term));
}

StatusOr<TlsIdentity> ClusterSecret::get_etcd_identity(const std::vector<std::string>& hosts) const {
  return derive_tls_identity(derive_secret("etcd"), hosts);
}

StatusOr<TlsIdentity> ClusterSecret::get_compute_identity(TimelineId timeline) const {
  return derive_tls_identity(derive_secret(fmt::format("compute {}", timeline)), {"compute"});
}

std::string ClusterSecret::get_compute_public_key(TimelineId timeline) const {
  return derive_public_key(derive_secret(fmt::format("compute {}", timeline)));
}

std::string ClusterSecret::derive_secret(std::string_view purpose) const {
  return encode_hex(compute_hmac_sha256(secret_, purpose));
}

}  // namespace baton::rpc
