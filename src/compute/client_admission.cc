#include "compute/client_admission.h"

#include <algorithm>
#include <cstring>
#include <string_view>

#include "common/crypto.h"
#include "compute/control/clean_stop.h"
#include "compute/control/control_session.h"
#include "compute/gateway/pooled_backend.h"
#include "compute/replica/replay_progress.h"
#include "compute/spec.h"

#include "compute/postgres_api.h"

extern "C" {
#include "libpq/auth.h"
#include "nodes/pg_list.h"
#include "postmaster/postmaster.h"
#include "replication/external_state.h"
#include "replication/walsender.h"
#include "utils/builtins.h"
#include "utils/pg_lsn.h"
}

namespace baton::compute {
namespace {

constexpr char kTokenParameter[] = "baton.proxy_token";
constexpr char kTimeoutParameter[] = "baton.wait_timeout_ms";
constexpr int kDefaultWaitTimeoutMs = 10'000;

int wait_timeout_ms = kDefaultWaitTimeoutMs;
char* proxy_token_setting = nullptr;

/// Removes the start-up parameter `name`, so that it never becomes a setting. Returns its last value or null.
const char* take_parameter(Port* port, std::string_view name) {
  const char* value = nullptr;
  for (int index = 0; index < list_length(port->guc_options);) {
    if (name != static_cast<const char*>(list_nth(port->guc_options, index))) {
      index += 2;
      continue;
    }
    value = static_cast<const char*>(list_nth(port->guc_options, index + 1));
    port->guc_options = list_delete_nth_cell(list_delete_nth_cell(port->guc_options, index), index);
  }
  return value;
}

/// libpq sends no custom start-up parameters, so the agent passes `-c NAME=VALUE` in `options`.
std::string_view find_option(const Port* port, std::string_view name) {
  const std::string_view options = port->cmdline_options != nullptr ? port->cmdline_options : "";
  const size_t name_offset = options.find(name);
  if (name_offset == std::string_view::npos) return {};
  const std::string_view rest = options.substr(std::min(options.size(), name_offset + name.size() + 1));
  return rest.substr(0, rest.find(' '));
}

bool is_proxy_token(std::string_view token) {
  return !token.empty() && (is_equal_in_constant_time(token, get_spec().proxy_token()) ||
                            is_equal_in_constant_time(token, get_spec().second_proxy_token()));
}

void check_proxy_token(Port* port) {
  const char* parameter = take_parameter(port, kTokenParameter);
  const std::string_view token = parameter != nullptr ? parameter : find_option(port, kTokenParameter);
  if (is_proxy_token(token)) return;
  ereport(FATAL, errcode(ERRCODE_INVALID_AUTHORIZATION_SPECIFICATION),
          errmsg("this compute accepts connections only from a Baton proxy"),
          errdetail("The start-up parameter %s is missing or belongs to another tenant or term.",
                    kTokenParameter),
          errhint("Connect to the URL that \"baton tenant url\" prints."));
}

/// SCRAM binds to the client's TLS connection, which ends at the proxy, and never to this one.
void adopt_channel_binding(Port* port) {
  const char* hash_text = take_parameter(port, "baton.channel_binding");
  if (hash_text == nullptr) return;
  const size_t text_bytes = strlen(hash_text);
  char* hash = static_cast<char*>(palloc(text_bytes));
  scram_certificate_hash_length = hex_decode(hash_text, text_bytes, hash);
  scram_certificate_hash = hash;
}

void admit_client(Port* port) {
  if (gateway::is_pooled_backend()) return gateway::wait_for_pool_catalog();
  check_proxy_token(port);
  if (port->user_name == kAgentRole) {
    admit_agent(port, find_option(port, "baton.control_password"));
  } else {
    register_direct_client();
    // A proxy starts a WAL sender only for a client that it has authenticated.
    walsender_is_authenticated = am_db_walsender;
  }
  adopt_channel_binding(port);
  const char* lsn_text = take_parameter(port, "baton.min_replay_lsn");
  const char* timeout_text = take_parameter(port, kTimeoutParameter);
  if (lsn_text == nullptr || !get_spec().is_replica()) return;

  bool is_invalid = false;
  const XLogRecPtr lsn = pg_lsn_in_internal(lsn_text, &is_invalid);
  int timeout_ms = wait_timeout_ms;
  if (is_invalid || (timeout_text != nullptr && !parse_int(timeout_text, &timeout_ms, 0, nullptr))) {
    ereport(FATAL, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
            errmsg("invalid start-up parameter baton.min_replay_lsn or %s", kTimeoutParameter));
  }
  // The proxy passes what remains of its own timeout, so 0 means that it has expired.
  wait_for_replay(Lsn(lsn), timeout_text != nullptr ? std::max(timeout_ms, 1) : timeout_ms, FATAL);
}

}  // namespace

void init_client_admission() {
  DefineCustomStringVariable(kTokenParameter, "Proves that a connection comes from a proxy or the agent.",
                             nullptr, &proxy_token_setting, "", PGC_BACKEND,
                             GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE, nullptr, nullptr, [] { return ""; });
  DefineCustomIntVariable(kTimeoutParameter, "Milliseconds for which baton.wait_for_lsn waits on a replica.",
                          "0 disables the timeout.", &wait_timeout_ms, kDefaultWaitTimeoutMs, 0, INT_MAX,
                          PGC_USERSET, 0, nullptr, nullptr, nullptr);
  scram_is_relayed = true;
  client_admission_hook = admit_client;
}

int get_wait_timeout_ms() { return wait_timeout_ms; }

}  // namespace baton::compute
