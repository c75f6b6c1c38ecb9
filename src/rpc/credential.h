#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/certificates.h"
#include "common/ids.h"
#include "common/status.h"

namespace baton::rpc {

/// What a client proves to have when it connects. The token itself is never sent.
struct Credential {
  /// 0 grants access to the whole cluster; any other value only to that timeline.
  TimelineId timeline;
  std::string token;
};

/// The secret that the nodes of one cluster share. Computes never see it, only tokens derived from it.
/// During a rotation there is a second secret, which is accepted from peers but never presented. Nodes whose
/// files are at most one `advance_rotation` apart therefore accept each other.
class ClusterSecret {
 public:
  enum class RotationStage : uint8_t { kNone, kNextAccepted, kPreviousAccepted };

  explicit ClusterSecret(std::string secret) : secret_(std::move(secret)) {}
  static std::string generate_text();
  /// docs/formats/secret.md has the format. Refuses a file that all users can access.
  static StatusOr<ClusterSecret> load(const std::filesystem::path& path);
  [[nodiscard]] std::string format_file() const;

  [[nodiscard]] RotationStage get_rotation_stage() const { return rotation_stage_; }
  /// Returns the next stage: it adds a new secret, makes that the presented one, or drops the previous one.
  [[nodiscard]] ClusterSecret advance_rotation() const;
  /// Returns the presented secret, then the second one if there is one.
  [[nodiscard]] std::vector<ClusterSecret> list_accepted_secrets() const;
  /// Returns a public value that differs between any two stages.
  [[nodiscard]] std::string get_fingerprint() const;
  /// Returns a public value that no rotation changes.
  [[nodiscard]] std::string get_cluster_id() const;

  [[nodiscard]] Credential get_cluster_credential() const { return get_timeline_credential(TimelineId()); }
  [[nodiscard]] Credential get_timeline_credential(TimelineId timeline) const;

  /// Returns the token of one compute process: the primary of `term`, or with term 0 the replica that has
  /// `replica_nonce`. A compute that has the token thereby proves its identity to the proxy.
  [[nodiscard]] std::string get_proxy_token(TimelineId timeline, Term term, uint64_t replica_nonce) const;

  /// Returns the identity with which etcd's members at `hosts` and their clients authenticate each other.
  [[nodiscard]] StatusOr<TlsIdentity> get_etcd_identity(const std::vector<std::string>& hosts = {
                                                            "localhost"}) const;
  /// Returns the identity with which the HTTP listeners and the blob service at `hosts` serve TLS.
  [[nodiscard]] StatusOr<TlsIdentity> get_http_identity(const std::vector<std::string>& hosts = {
                                                            "localhost"}) const;
  /// Returns the identity with which the computes of `timeline` serve TLS.
  [[nodiscard]] StatusOr<TlsIdentity> get_compute_identity(TimelineId timeline) const;
  [[nodiscard]] bool is_compute_public_key(TimelineId timeline, std::string_view raw_key) const;

  /// Returns the token that grants metrics and the console, and nothing else.
  [[nodiscard]] std::string get_monitoring_token() const { return derive_secret("monitoring"); }

  /// Returns a hexadecimal secret that is independent for each `purpose`.
  [[nodiscard]] std::string derive_secret(std::string_view purpose) const;

 private:
  Status parse_attribute(const std::string& line);
  [[nodiscard]] StatusOr<TlsIdentity> derive_shared_identity(std::string_view purpose,
                                                             const std::vector<std::string>& hosts,
                                                             KeyType key_type) const;

  std::string secret_;
  RotationStage rotation_stage_ = RotationStage::kNone;
  std::string second_secret_;
  /// Empty until the first rotation.
  std::string cluster_id_;
};

}  // namespace baton::rpc
