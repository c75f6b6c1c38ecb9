#pragma once

namespace baton::compute {

/// Makes CREATE SUBSCRIPTION keep its lock on pg_subscription, so that a branch finds and rolls back a
/// prepared transaction whose subscription it could not detach. Call it from _PG_init, at every wal_level.
void init_subscription_locks();

/// Keeps a branch from running the subscriptions that it inherits, until provisioning has disabled them.
void init_subscriptions();

/// Returns whether a subscription's worker is running or about to be restarted.
bool has_active_subscription();

}  // namespace baton::compute
