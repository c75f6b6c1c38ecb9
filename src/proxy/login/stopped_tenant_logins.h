#pragma once

#include <optional>
#include <string>

#include "proxy/routing/primary_locator.h"
#include "roles/provisioning_plan.h"

namespace baton::proxy {

/// Returns what `role_name` will log in with once `tenant` has started from the stopped `location`. Returns
/// nothing if a page server reports that the roles are unreadable: the compute then decides. An error is
/// temporary.
Task<StatusOr<std::optional<roles::Credential>>> predict_credential(node::Node* node,
                                                                    catalog::TenantPtr tenant,
                                                                    PrimaryLocator::Location location,
                                                                    std::string role_name,
                                                                    TimePoint deadline);

}  // namespace baton::proxy
