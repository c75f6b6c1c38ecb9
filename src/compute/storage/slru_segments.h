#pragma once

namespace baton::compute {

/// Makes PostgreSQL download old segments of pg_xact and pg_multixact, and create those of pg_subtrans, when
/// it first opens them. Call it from _PG_init.
void init_slru_segments();

}  // namespace baton::compute
