#pragma once

#include <string_view>

namespace baton::compute {

/// Checks each connection's start-up parameters before authentication: it must carry the spec's
/// baton.proxy_token, and a replica holds it until baton.min_replay_lsn is replayed. Call it from _PG_init.
void init_client_admission();

/// Returns the session's baton.wait_timeout_ms; 0 means no timeout.
int get_wait_timeout_ms();

}  // namespace baton::compute
