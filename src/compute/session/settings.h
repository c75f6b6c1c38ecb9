#pragma once

#include "compute/session/stored_session.h"

// Tracks which settings the attached session has changed.

namespace baton::compute::session {

void install_setting_hooks();

/// Gives every setting the server's default.
void clear_settings();
/// Installs the attached session's settings. Raises an error if this server rejects one.
void attach_settings();
/// Makes the next BeginReportingGUCOptions() report every setting.
void forget_reported_settings();

/// Returns whether the attached session has a placeholder whose name starts with `prefix` and a dot.
bool has_placeholder(std::string_view prefix);
/// Call it after settings have changed without a call of the change hook.
void mark_settings_changed();

/// Returns whether a setting of the attached session has an effect only while the session keeps its backend.
bool has_pinning_setting();
/// Predicts that for a session that moves here with `settings_entry`. The gateway may call it.
bool may_have_pinning_setting(std::string_view settings_entry);

void report_settings(ChangeVisitor visit_change, ReportMode mode);
/// Reports the settings that a rollback would leave, without saving them. A procedure commits in the middle
/// of its statement.
void report_committed_settings(ChangeVisitor visit_change);

}  // namespace baton::compute::session
