#include "controller/api/tokens.h"

#include "catalog/token_key.h"
#include "cluster_status/tenant_record.h"
#include "common/cluster_time.h"
#include "common/crypto.h"
#include "controller/api/handlers.h"

namespace baton::controller::api {
namespace {

using proto::ApiToken;

/// A token is this prefix, its name, an underscore and its secret.
constexpr std::string_view kTextPrefix = "baton_";
constexpr size_t kSecretBytes = 24;
const std::set<std::string> kActions = {"read", "url",     "create", "branch",
                                        "set",  "restore", "delete", "admin"};

/// After a restoration of the catalog, nothing shows which tokens had been revoked.
bool is_current(const Cluster& cluster, const ApiToken& token) {
  return token.restore_count() == cluster.node.catalog->get_header().restore_count();
}

Json describe_token(const ApiToken& token) {
  return {{"name", token.name()},
          {"project", token.project().empty() ? Json() : Json(token.project())},
          {"allow", std::vector<std::string>(token.actions().begin(), token.actions().end())},
          {"created_at", cluster_status::describe_time(token.created_at_us())},
          {"expires_at", cluster_status::describe_time(token.expires_at_us())}};
}

/// Stores `token`, or without one removes that of the path.
Task<StatusOr<Json>> replace_token(Call* call, std::optional<ApiToken> token) {
  CO_RETURN_IF_ERROR(add_context(validate_tenant_name(call->subject), "a token is named like a tenant"));
  CO_RETURN_IF_ERROR(co_await call->cluster->refresh_catalog());
  Json description;
  const std::string key = catalog::kTokenPrefix + call->subject;
  // A token that is revoked meanwhile must not leave a successor.
  std::optional<catalog::KeyValue> guard;
  if (call->token_revision != 0)
    guard = {.key = catalog::kTokenPrefix + call->token.name(), .revision = call->token_revision};
  const auto replace_record = [&](catalog::EtcdClient& etcd) -> Status {
    if (guard) {
      ASSIGN_OR_RETURN(const auto entry, etcd.get(guard->key));
      if (!entry || entry->revision != guard->revision)
        return make_error(StatusCode::kUnauthenticated, "token {:?} was revoked", call->token.name());
    }
    ASSIGN_OR_RETURN(const auto current, catalog::read_record<ApiToken>(etcd, key));
    const std::optional<ApiToken>& stored = current.record;
    const bool exists = stored && is_current(*call->cluster, *stored);
    if (token && exists)
      return make_error(StatusCode::kAlreadyExists, "token {:?} already exists", call->subject);
    if (!token && (!exists || !is_in_scope(*call, stored->project())))
      return make_error(StatusCode::kNotFound, "token {:?} does not exist", call->subject);
    description = describe_token(token ? *token : *stored);
    return token ? etcd.put(key, encode_stored_message(*token), current.revision, guard).status()
                 : etcd.remove(key, current.revision);
  };
  Status status = co_await call->cluster->call_etcd(replace_record);
  while (absl::IsAborted(status)) status = co_await call->cluster->call_etcd(replace_record);
  CO_RETURN_IF_ERROR(status);
  // Once this node's copy has the write, it rejects an etcd without it.
  (co_await call->cluster->refresh_catalog()).IgnoreError();
  proto::FieldChange& change = call->changes.emplace_back();
  change.set_field("token");
  change.set_old_value((token ? Json() : description).dump());
  change.set_new_value((token ? description : Json()).dump());
  co_return description;
}

}  // namespace

Task<Status> authenticate_token(Call* call, std::string text) {
  Cluster* cluster = call->cluster;
  const Status refusal = absl::UnauthenticatedError(
      "the request needs `Authorization: Bearer TOKEN` with a token that has not expired or been revoked");
  if (!text.starts_with(kTextPrefix)) co_return refusal;
  const std::string name = text.substr(kTextPrefix.size(), text.rfind('_') - kTextPrefix.size());
  if (!validate_tenant_name(name).ok()) co_return refusal;
  const auto stored = co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return catalog::read_record<ApiToken>(etcd, catalog::kTokenPrefix + name);
  });
  // The second step fails if etcd is known to be an older copy.
  Status status = stored.status();
  if (status.ok()) status = co_await cluster->confirm_catalog();
  if (!status.ok())
    co_return absl::UnavailableError(
        "this controller cannot check tokens, because it has no current catalog");
  const std::optional<ApiToken>& token = stored->record;
  if (!token || !is_equal_in_constant_time(token->hash(), compute_sha256(text)) ||
      !is_current(*cluster, *token) ||
      (token->expires_at_us() != 0 && token->expires_at_us() <= get_cluster_time_us()))
    co_return refusal;
  // An older copy of etcd may lack the token's revocation.
  CO_RETURN_IF_ERROR(co_await cluster->catalog_proof.check_corroborated());
  call->token = *token;
  call->token_revision = stored->revision;
  co_return OkStatus();
}

Task<StatusOr<Json>> create_token(Call* call) {
  const proto::ApiArguments& arguments = call->arguments;
  if (arguments.allow().empty() ||
      !std::ranges::all_of(arguments.allow(), [](const auto& action) { return kActions.contains(action); }))
    co_return make_error(StatusCode::kInvalidArgument, "`allow` must list some of these actions: {}",
                         fmt::join(kActions, ", "));
  ApiToken token;
  token.set_project(arguments.has_project() ? arguments.project() : call->actor.project());
  if (arguments.has_project())
    CO_RETURN_IF_ERROR(
        add_context(validate_tenant_name(token.project()), "a project is named like a tenant"));
  if (!is_in_scope(*call, token.project()))
    co_return make_error(StatusCode::kPermissionDenied, "token {:?} is limited to project {:?}",
                         call->actor.name(), call->actor.project());
  const std::string text =
      fmt::format("{}{}_{}", kTextPrefix, call->subject, encode_hex(generate_random_bytes(kSecretBytes)));
  CO_RETURN_IF_ERROR(co_await call->cluster->refresh_catalog());
  token.set_name(call->subject);
  token.set_hash(compute_sha256(text));
  *token.mutable_actions() = arguments.allow();
  token.set_created_at_us(get_cluster_time_us());
  token.set_expires_at_us(call->options.expires_at_us());
  // No token outlives the expiry of its creator.
  if (const int64_t limit_us = call->token.expires_at_us(); limit_us != 0)
    token.set_expires_at_us(token.expires_at_us() == 0 ? limit_us
                                                       : std::min(token.expires_at_us(), limit_us));
  token.set_restore_count(call->cluster->node.catalog->get_header().restore_count());
  CO_ASSIGN_OR_RETURN(Json description, co_await replace_token(call, token));
  description["token"] = text;
  co_return description;
}

Task<StatusOr<Json>> revoke_token(Call* call) { return replace_token(call, std::nullopt); }

Task<StatusOr<Json>> list_tokens(Call* call) {
  CO_ASSIGN_OR_RETURN(const catalog::KeyRange range,
                      co_await call->cluster->call_etcd(
                          [](catalog::EtcdClient& etcd) { return etcd.get_prefix(catalog::kTokenPrefix); }));
  std::map<std::string, Json> items;
  for (const catalog::KeyValue& entry : range.entries) {
    ApiToken token;
    CO_RETURN_IF_ERROR(add_context(decode_stored_message(entry.value, token), entry.key));
    if (is_current(*call->cluster, token) && is_in_scope(*call, token.project()))
      items[token.name()] = describe_token(token);
  }
  co_return make_page(*call, "tokens", items);
}

}  // namespace baton::controller::api
