#pragma once

struct config_generic;

// Keeps a session from using a cache entry that its own backend could not have built. Plans, compiled
// functions and casts have a SessionStamp, which patch 76 checks against the environment defined here.

namespace baton::compute::session {

/// Call it from _PG_init.
void init_plan_sharing();

void install_plan_hooks();

/// Drops the entries of the relation cache and the type cache that only the previous session may use.
void attach_caches();

/// Call it after PostgreSQL has discarded all of this backend's plans. Only the attached session converts its
/// literals again, and not even that if `is_session_change` says that installing its settings was the cause.
void record_plan_discard(bool is_session_change);

/// Call it before each change of a setting.
void watch_plan_setting(config_generic* setting);

}  // namespace baton::compute::session
