#pragma once

#include <filesystem>
#include <string>

#include "common/certificates.h"
#include "common/ids.h"
#include "common/status.h"

namespace baton::rpc {

/// What a client presents when it connects.
struct Credential {
  /// 0 grants access to the whole cluster; any other value only to that timeline.
  TimelineId timeline;
  std::string token;
};

/// Appends the first frame of a connection.
void append_handshake(std::string& output, const Credential& credential);

/// The secret that the nodes of one cluster share. Computes never see it, only tokens derived from it.
class ClusterSecret {
 public:
  explicit ClusterSecret(std::string secret) : secret_(std::move(secret)) {}
  static std::string generate_text();
  /// Ignores a byte-order mark and surrounding white space; the rest must have at least 32 characters.
  /// Refuses a file that all users can access.
  static StatusOr<ClusterSecret> load(const std::filesystem::path& path);

  [[nodiscard]] Credential get_cluster_credential() const { return get_timeline_credential(TimelineId()); }
  [[nodiscard]] Credential get_timeline_credential(TimelineId timeline) const;
  [[nodiscard]] bool is_valid(const Credential& credential) const;

  /// Returns the value of baton.proxy_token for the primary of `term`, or for replicas with term 0.
  /// A compute that accepts it thereby proves its timeline and term to the proxy.
  [[nodiscard]] std::string get_proxy_token(TimelineId timeline, Term term) const;

  /// Returns the identity with which etcd's members at `hosts` and their clients authenticate each other.
  [[nodiscard]] StatusOr<TlsIdentity> get_etcd_identity(const std::vector<std::string>& hosts = {
                                                            "localhost"}) const;
  /// Returns the identity with which the computes of `timeline` serve TLS, and its raw public key.
  [[nodiscard]] StatusOr<TlsIdentity> get_compute_identity(TimelineId timeline) const;
  [[nodiscard]] std::string get_compute_public_key(TimelineId timeline) const;

  /// Returns the token that grants metrics and the console, and nothing else.
  [[nodiscard]] std::string get_monitoring_token() const { return derive_secret("monitoring"); }

  /// Returns a hexadecimal secret that is independent for each `purpose`.
  [[nodiscard]] std::string derive_secret(std::string_view purpose) const;

 private:
  std::string secret_;
};

}  // namespace baton::rpc
