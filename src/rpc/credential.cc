#include "rpc/credential.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "common/crypto.h"
#include "common/file.h"

namespace baton::rpc {
namespace {

constexpr size_t kMinSecretLength = 32;
constexpr size_t kPublicValueLength = 16;

Status check_length(std::string_view secret) {
  if (secret.size() >= kMinSecretLength) return OkStatus();
  return make_error(StatusCode::kInvalidArgument, "a secret has {} characters; at least {} are required",
                    secret.size(), kMinSecretLength);
}

}  // namespace

std::string ClusterSecret::generate_text() { return encode_hex(generate_random_bytes(32)); }

StatusOr<ClusterSecret> ClusterSecret::load(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_file(path));
  using std::filesystem::perms;
  if (std::error_code ignored;
      (status(path, ignored).permissions() & (perms::others_read | perms::others_write)) != perms::none) {
    return make_error(StatusCode::kFailedPrecondition,
                      "all users can access the secret in {0}: run `chmod 600 {0}`", path.string());
  }
  std::vector<std::string> lines =
      absl::StrSplit(absl::StripPrefix(text, "\xEF\xBB\xBF"), '\n', absl::SkipWhitespace());
  for (std::string& line : lines) absl::StripAsciiWhitespace(&line);
  ClusterSecret secret(lines.empty() ? "" : lines.front());
  Status result = check_length(secret.secret_);
  for (size_t index = 1; index < lines.size(); ++index) result.Update(secret.parse_attribute(lines[index]));
  RETURN_IF_ERROR(add_context(result, path.string()));
  return secret;
}

Status ClusterSecret::parse_attribute(const std::string& line) {
  const std::pair<std::string, std::string> field = absl::StrSplit(line, absl::MaxSplits('=', 1));
  if (field.first == "cluster_id" && cluster_id_.empty()) {
    cluster_id_ = field.second;
    return OkStatus();
  }
  if ((field.first != "next" && field.first != "previous") || rotation_stage_ != RotationStage::kNone) {
    return absl::InvalidArgumentError(
        "after the secret, only one line cluster_id=ID and one line next=SECRET or previous=SECRET may "
        "follow");
  }
  rotation_stage_ = field.first == "next" ? RotationStage::kNextAccepted : RotationStage::kPreviousAccepted;
  second_secret_ = field.second;
  return check_length(second_secret_);
}

std::string ClusterSecret::format_file() const {
  std::string text = secret_ + "\n";
  if (rotation_stage_ != RotationStage::kNone) {
    text += fmt::format("{}={}\n", rotation_stage_ == RotationStage::kNextAccepted ? "next" : "previous",
                        second_secret_);
  }
  return cluster_id_.empty() ? text : fmt::format("{}cluster_id={}\n", text, cluster_id_);
}

ClusterSecret ClusterSecret::advance_rotation() const {
  ClusterSecret result = *this;
  result.cluster_id_ = get_cluster_id();
  switch (rotation_stage_) {
    case RotationStage::kNone:
      result.second_secret_ = generate_text();
      result.rotation_stage_ = RotationStage::kNextAccepted;
      break;
    case RotationStage::kNextAccepted:
      std::swap(result.secret_, result.second_secret_);
      result.rotation_stage_ = RotationStage::kPreviousAccepted;
      break;
    case RotationStage::kPreviousAccepted:
      result.second_secret_.clear();
      result.rotation_stage_ = RotationStage::kNone;
      break;
  }
  return result;
}

std::vector<ClusterSecret> ClusterSecret::list_accepted_secrets() const {
  std::vector<ClusterSecret> secrets = {ClusterSecret(secret_)};
  if (rotation_stage_ != RotationStage::kNone) secrets.emplace_back(second_secret_);
  return secrets;
}

std::string ClusterSecret::get_fingerprint() const {
  return derive_secret("fingerprint " + second_secret_).substr(0, kPublicValueLength);
}

std::string ClusterSecret::get_cluster_id() const {
  return cluster_id_.empty() ? derive_secret("cluster id").substr(0, kPublicValueLength) : cluster_id_;
}

Credential ClusterSecret::get_timeline_credential(TimelineId timeline) const {
  return {timeline, derive_secret(fmt::format("rpc {}", timeline))};
}

std::string ClusterSecret::get_proxy_token(TimelineId timeline, Term term, uint64_t replica_nonce) const {
  return derive_secret(fmt::format("proxy {} {} {}", timeline, term, replica_nonce));
}

StatusOr<TlsIdentity> ClusterSecret::get_etcd_identity(const std::vector<std::string>& hosts) const {
  // 0.1.0 has another authority, so its programs can neither read nor change the catalog of a later version.
  return derive_shared_identity("etcd 2", hosts, KeyType::kEd25519);
}

StatusOr<TlsIdentity> ClusterSecret::get_http_identity(const std::vector<std::string>& hosts) const {
  return derive_shared_identity("http", hosts, KeyType::kP256);
}

StatusOr<TlsIdentity> ClusterSecret::derive_shared_identity(std::string_view purpose,
                                                            const std::vector<std::string>& hosts,
                                                            KeyType key_type) const {
  ASSIGN_OR_RETURN(TlsIdentity identity, derive_tls_identity(derive_secret(purpose), hosts, key_type));
  if (rotation_stage_ == RotationStage::kNone) return identity;
  ASSIGN_OR_RETURN(
      const TlsIdentity second_identity,
      derive_tls_identity(ClusterSecret(second_secret_).derive_secret(purpose), hosts, key_type));
  identity.authority_certificate += second_identity.authority_certificate;
  return identity;
}

StatusOr<TlsIdentity> ClusterSecret::get_compute_identity(TimelineId timeline) const {
  return derive_tls_identity(derive_secret(fmt::format("compute {}", timeline)), {"compute"});
}

bool ClusterSecret::is_compute_public_key(TimelineId timeline, std::string_view raw_key) const {
  return std::ranges::any_of(list_accepted_secrets(), [&](const ClusterSecret& secret) {
    return raw_key == derive_public_key(secret.derive_secret(fmt::format("compute {}", timeline)));
  });
}

std::string ClusterSecret::derive_secret(std::string_view purpose) const {
  return encode_hex(compute_hmac_sha256(secret_, purpose));
}

}  // namespace baton::rpc
