#pragma once

// Lets the ordinary role that has created a bundled extension dump and restore it. PostgreSQL refuses several
// statements of such a dump. None of them gets an effect that the role could not have with other statements.

namespace baton::compute {

/// Call it from _PG_init before any other installation of ProcessUtility_hook, because it can replace
/// PostgreSQL's execution of a statement.
void init_extension_dumps();

}  // namespace baton::compute
