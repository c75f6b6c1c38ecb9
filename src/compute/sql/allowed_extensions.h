#pragma once

namespace baton::compute {

/// Defines baton.allowed_extensions, whose members PostgreSQL then treats as trusted. Call it from _PG_init.
void init_allowed_extensions();

}  // namespace baton::compute
