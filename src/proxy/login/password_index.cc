#include "proxy/login/password_index.h"

namespace baton::proxy {
namespace {

/// Twice the number of passwords that a tenant has. The excess is from rotations and deleted tenants.
constexpr size_t kMaxVerifiersPerTenant = 4;

}  // namespace

PasswordIndex::PasswordIndex(node::Node& node)
    : node_(node), parameters_(make_mock_verifier(node.secret.derive_secret("password-index"))) {}

bool PasswordIndex::is_applicable(const StartupPacket& packet) {
  return !packet.has_tenant_option && (packet.user == kOwnerRole || packet.user == kAdminRole);
}

Task<StatusOr<PasswordIndex::Match>> PasswordIndex::identify_tenant(AsyncSocket* client, std::string user,
                                                                    Status no_match_error,
                                                                    Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const ScramProof proof, co_await receive_proof(client, parameters_, deadline));
  ScramVerifier verifier;
  const std::optional<Match> match = co_await run_blocking(search_pool_.get_executor(), [&] {
    std::optional<Match> result = find_unique_match(user, proof);
    if (result) verifier = verifiers_.at(result->password);
    return result;
  });
  if (!match) co_return no_match_error;
  CO_RETURN_IF_ERROR(co_await send_server_signature(client, proof, verifier, deadline));
  co_return *match;
}

Task<StatusOr<ScramVerifier>> PasswordIndex::compute_verifier(std::string password,
                                                              ScramVerifier parameters) {
  co_return co_await run_blocking(pool_.get_executor(),
                                  [&] { return derive_verifier(password, parameters); });
}

Task<bool> PasswordIndex::matches_verifier(std::string password, ScramVerifier verifier) {
  const StatusOr<ScramVerifier> expected = co_await compute_verifier(std::move(password), verifier);
  co_return expected.ok() && expected->stored_key == verifier.stored_key;
}

std::optional<PasswordIndex::Match> PasswordIndex::find_unique_match(const std::string& user,
                                                                     const ScramProof& proof) {
  const std::vector<catalog::TenantPtr> tenants = node_.catalog->list_tenants();
  if (verifiers_.size() > kMaxVerifiersPerTenant * tenants.size()) verifiers_.clear();
  std::vector<Match> matches;
  for (const catalog::TenantPtr& tenant : tenants) {
    const std::string& password = user == kAdminRole ? tenant->admin_password() : tenant->owner_password();
    if (password.empty() || tenant->state() != proto::TenantRecord::ACTIVE) continue;
    if (!verifiers_.contains(password)) {
      const StatusOr<ScramVerifier> verifier = derive_verifier(password, parameters_);
      if (!verifier.ok()) return std::nullopt;
      verifiers_[password] = *verifier;
    }
    if (is_valid_proof(proof, verifiers_.at(password))) matches.push_back({tenant->name(), password});
  }
  return matches.size() == 1 ? std::optional(matches.front()) : std::nullopt;
}

}  // namespace baton::proxy
