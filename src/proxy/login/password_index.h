#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/node.h"
#include "proxy/login/scram.h"
#include "proxy/login/startup_packet.h"

namespace baton::proxy {

/// Identifies a client's tenant by the generated password of `app` or `postgres`. When psql or a framework
/// changes the database of a tenant's URL, that password is all that still refers to the tenant. The result
/// only selects the tenant: the caller must check the password against the role's verifier in that tenant.
class PasswordIndex {
 public:
  struct Match {
    std::string tenant_name;
    std::string password;
  };

  explicit PasswordIndex(node::Node& node);

  /// Whether `packet` names one of the two roles, and no tenant. Other clients get the error for an unknown
  /// tenant without a password exchange.
  static bool is_applicable(const StartupPacket& packet);

  /// Runs the SCRAM exchange with `client`. Returns `no_match_error` unless exactly one tenant has the
  /// password: a branch can share the passwords of its source.
  Task<StatusOr<Match>> identify_tenant(AsyncSocket* client, std::string user, Status no_match_error,
                                        Deadline deadline);
  /// Runs derive_verifier on the hashing thread.
  Task<StatusOr<ScramVerifier>> compute_verifier(std::string password, ScramVerifier parameters);
  Task<bool> matches_verifier(std::string password, ScramVerifier verifier);

 private:
  std::optional<Match> find_unique_match(const std::string& user, const ScramProof& proof);

  node::Node& node_;
  /// The salt and iteration count that all of `verifiers_` share.
  ScramVerifier parameters_;
  asio::thread_pool pool_{1};
  /// A search takes time in proportion to the number of tenants, and must not delay the logins in `pool_`.
  asio::thread_pool search_pool_{1};
  /// By password. It belongs to `search_pool_`.
  absl::flat_hash_map<std::string, ScramVerifier> verifiers_;
};

}  // namespace baton::proxy
