#pragma once

#include "compute/session/stored_session.h"

// A library can keep session state in its own variables. Using one pins the session, unless the library
// is known to have no state besides its settings.

namespace baton::compute::session {

/// Call it from _PG_init.
void init_libraries();

void install_library_hooks();

/// Loads the libraries whose settings the attached session can see. Can raise an error.
void attach_libraries();

void report_libraries(ChangeVisitor visit_change, ReportMode mode);

/// The pin lasts until the session ends, because PostgreSQL cannot unload a library.
Pin get_library_pin();
/// Returns the name of the library that has caused that pin.
const char* get_pinning_library();

}  // namespace baton::compute::session
