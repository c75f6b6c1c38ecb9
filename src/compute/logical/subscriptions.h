#pragma once

namespace baton::compute {

/// Keeps a branch from running the subscriptions that it inherits, until provisioning has disabled them.
void init_subscriptions();

/// Returns whether a subscription's worker is running or about to be restarted.
bool has_active_subscription();

}  // namespace baton::compute
