#pragma once

namespace baton::compute {

/// Makes a request log that it must not be repeated, and wait for the commits that it has observed, before it
/// can have an effect outside the database. Call it from _PG_init.
void init_outside_effects();

/// Returns whether the current transaction has written a foreign table or queued a notification.
bool has_write_without_xid();

/// Call it at the start of a statement. In a transaction that has used a foreign table, any statement can
/// reach the remote server, as FETCH and COMMIT do. A proxy finds no record that precedes its request.
void continue_outside_effects();

}  // namespace baton::compute
