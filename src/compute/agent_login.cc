#include "compute/agent_login.h"

#include "compute/spec.h"

#include "compute/postgres_api.h"

extern "C" {
#include "common/scram-common.h"
#include "libpq/crypt.h"
}

namespace baton::compute {
namespace {

/// The password is 256 random bits, so neither a salt nor iterations add to its strength.
char* find_agent_verifier(const char* role) {
  if (role != kAgentRole) return nullptr;
  constexpr std::string_view kSalt = "baton";
  const char* error = "the compute's specification has no agent_password";
  char* verifier = get_spec().agent_password().empty()
                       ? nullptr
                       : scram_build_secret(PG_SHA256, SCRAM_SHA_256_KEY_LEN, kSalt.begin(), kSalt.size(), 1,
                                            get_spec().agent_password().c_str(), &error);
  if (verifier == nullptr) ereport(FATAL, errmsg("cannot authenticate role \"%s\": %s", role, error));
  return verifier;
}

}  // namespace

void init_agent_login() { role_password_hook = find_agent_verifier; }

}  // namespace baton::compute
