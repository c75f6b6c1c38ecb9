#pragma once

#include <optional>
#include <string>

#include "protocol/catalog.pb.h"
#include "protocol/keeper.pb.h"

namespace baton::proxy {

/// What a client must prove. If both are empty, no password is valid.
struct ExpectedCredential {
  std::string verifier;
  /// A generated password that the tenant's next primary will set.
  std::string password;
};

/// Returns what `role` will log in with once `tenant` has started, or nothing if that is unknown. `writer` is
/// in the phase NONE or SUSPENDED.
std::optional<ExpectedCredential> predict_credential(const proto::TenantRecord& tenant,
                                                     const proto::Writer& writer, std::string role,
                                                     int64_t unix_time_us);

}  // namespace baton::proxy
