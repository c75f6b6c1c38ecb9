#include "compute/session/session_state.h"

#include <algorithm>
#include <map>

#include "compute/session/login.h"

// These include PostgreSQL's headers.
#include "compute/session/backend_resources.h"
#include "compute/session/libraries.h"
#include "compute/session/listen_channels.h"
#include "compute/session/literal_records.h"
#include "compute/session/named_statements.h"
#include "compute/session/outdated_definitions.h"
#include "compute/session/pinned_sessions.h"
#include "compute/session/plan_sharing.h"
#include "compute/session/reported_process_ids.h"
#include "compute/session/sequence_values.h"
#include "compute/session/session_registry.h"
#include "compute/session/settings.h"
#include "compute/session/statement_definition.h"
#include "compute/session/unnamed_statement.h"
#include "compute/session/unnamed_statement_cache.h"

extern "C" {
#include "pgstat.h"
}

namespace baton::compute::session {
namespace {

/// Limits what a session takes of its proxy's memory, and of one frame of their link.
constexpr size_t kMaxReportedStateBytes = size_t{64} << 20;
/// Includes the overhead of an entry in the proxy.
constexpr size_t kSequenceEntryBytes = 64;

/// What the proxy has been told since the last collect_state_changes(), and the stored session has not.
std::map<std::string, std::optional<std::string>, std::less<>> partial_entries;
/// False while the backend still has the settings of its previous session.
bool are_settings_attached = false;

StoredSession* get_stored_session(SessionHandle session) { return reinterpret_cast<StoredSession*>(session); }

void prepare_backend() {
  set_system_user();
  install_setting_hooks();
  install_plan_hooks();
  install_definition_hooks();
  install_named_statement_hooks();
  install_unnamed_statement_hook();
  install_literal_record_hooks();
  install_statement_reuse_hooks();
  install_sequence_hooks();
  install_library_hooks();
  install_resource_hooks();
}

void begin_attachment(SessionHandle session) {
  if (PooledSessionId == 0) prepare_backend();
  attached_session = get_stored_session(session);
  // Another core has written these cache lines last. This overlaps the misses.
  constexpr size_t kTypicalQueryBytes = 256;
  const char* end = attached_session->activity.query + kTypicalQueryBytes;
  for (const char* line = reinterpret_cast<char*>(attached_session); line < end; line += 64)
    __builtin_prefetch(line);
  PooledSessionId = attached_session->id;
  SessionHadTempNamespace = attached_session->had_temporary_schema;
  TempNamespaceObserved = false;
  UnnamedPortalCount = attached_session->unnamed_portal_count;
  attach_caches();
  attach_unnamed_statement();
}

void attach_random_state() {
  const auto& state = attached_session->random_state;
  // Without a seed of its own, the session must not continue a stream that another one has observed.
  SetRandomState(state ? state->data() : nullptr);
}

void report_random_state(ChangeVisitor visit_change, ReportMode mode) {
  if (!RandomSeedIsExplicit) return;
  std::array<uint64_t, 2> state = {};
  GetRandomState(state.data());
  if (state == attached_session->random_state) return;
  if (mode == ReportMode::kCollect) attached_session->random_state = state;
  visit_change(make_key(EntryKind::kRandomState), view_bytes(state));
}

void install_stored_state() {
  attach_libraries();
  attach_settings();
  are_settings_attached = true;
  attach_named_statements();
  attach_random_state();
  PooledSessionSSL = attached_session->tls.ssl_version[0] != '\0' ? &attached_session->tls : nullptr;
  show_session_activity();
}

void restore_entry(const Entry& entry) {
  EntryReader key(entry.key);
  EntryReader value(entry.value);
  const auto kind = key.read_value<EntryKind>();
  switch (kind) {
    case EntryKind::kSettings:
      attached_session->settings = entry.value;
      return;
    case EntryKind::kLibraries:
      attached_session->libraries = entry.value;
      return;
    case EntryKind::kNamedStatement:
      return restore_named_statement(key.get_remaining(), entry.value);
    case EntryKind::kUnnamedStatement:
      attached_session->unnamed_statement = entry.value;
      return;
    case EntryKind::kSequenceValue:
      return restore_sequence_value(key.read_value<Oid>(), value.read_value<int64_t>());
    case EntryKind::kLastSequence:
      attached_session->last_sequence = value.read_value<Oid>();
      return;
    case EntryKind::kRandomState:
      attached_session->random_state = value.read_value<std::array<uint64_t, 2>>();
      return;
    case EntryKind::kLiteralRecord:
      return restore_literal_record(key.get_remaining(), entry.value);
    case EntryKind::kIdentity:
    case EntryKind::kListenChannels:
      return;
  }
  ereport(ERROR, errcode(ERRCODE_ADMIN_SHUTDOWN),
          errmsg("cannot restore the session: its state has an entry of the unknown kind %d",
                 static_cast<int>(kind)));
}

std::string_view find_entry(std::span<const Entry> entries, EntryKind kind) {
  const auto entry = std::ranges::find(entries, make_key(kind), &Entry::key);
  return entry != entries.end() ? entry->value : std::string_view();
}

/// An entry that has returned to its stored value is no change for its component.
void revert_partial_entry(std::string_view key, ChangeVisitor visit_change) {
  const StoredSession& session = *attached_session;
  EntryReader reader(key);
  const auto kind = reader.read_value<EntryKind>();
  if (kind == EntryKind::kUnnamedStatement) {
    report_stored_unnamed_statement(visit_change);
  } else if (kind == EntryKind::kSettings) {
    visit_change(key, std::string_view(session.settings));
  } else if (kind == EntryKind::kSequenceValue) {
    const auto sequence = session.sequences.find(reader.read_value<Oid>());
    if (sequence == session.sequences.end()) return visit_change(key, std::nullopt);
    visit_change(key, view_bytes(sequence->second.last_value));
  } else if (kind == EntryKind::kLastSequence) {
    visit_change(key, view_bytes(session.last_sequence));
  } else if (kind == EntryKind::kRandomState && session.random_state) {
    visit_change(key, view_bytes(*session.random_state));
  }
}

bool is_state_within_limit(size_t settings_bytes = attached_session->settings.size()) {
  StoredSession& session = *attached_session;
  const size_t state_bytes = session.statement_bytes + session.literal_record_bytes + settings_bytes +
                             session.channel_bytes + session.sequences.size() * kSequenceEntryBytes;
  session.has_unreported_state |= state_bytes > kMaxReportedStateBytes;
  return !session.has_unreported_state;
}

void report_changes(ChangeVisitor visit_change, ReportMode mode) {
  report_identity(visit_change, mode);
  report_libraries(visit_change, mode);
  report_settings(visit_change, mode);
  report_named_statements(visit_change, mode);
  report_unnamed_statement(visit_change, mode);
  report_literal_records(visit_change, mode);
  report_sequence_values(visit_change, mode);
  report_random_state(visit_change, mode);
}

}  // namespace

void init_session_state() {
  init_shared_heap();
  init_session_registry();
  init_plan_sharing();
  init_libraries();
  init_listen_channels();
  init_backend_resources();
  init_pinned_sessions();
  init_reported_process_ids();
}

void init_pooled_backend(uint32_t role_oid, uint32_t database_oid) {
  IsPooledBackend = true;
  PooledRoleId = role_oid;
  PooledDatabaseId = database_oid;
}

SessionHandle allocate_session(uint64_t session_key) {
  void* memory = try_allocate_shared(sizeof(StoredSession));
  if (memory != nullptr)
    new (memory) StoredSession{.id = allocate_session_id(), .identity = {.session_key = session_key}};
  return static_cast<SessionHandle>(reinterpret_cast<uintptr_t>(memory));
}

void free_session(SessionHandle session) {
  StoredSession* stored = get_stored_session(session);
  unregister_session(*stored);
  stored->~StoredSession();
  free_shared(stored);
}

void reserve_moved_session(SessionHandle session, std::span<const Entry> moved_entries, uint32_t role_oid,
                           uint32_t database_oid) {
  reserve_session(*get_stored_session(session), find_entry(moved_entries, EntryKind::kIdentity), role_oid,
                  database_oid);
}

bool is_moved_and_unpinned(std::span<const Entry> moved_entries) {
  return !moved_entries.empty() && find_entry(moved_entries, EntryKind::kListenChannels).empty() &&
         !may_have_pinning_setting(find_entry(moved_entries, EntryKind::kSettings));
}

std::string_view find_statement_text(SessionHandle session, std::string_view name) {
  const StoredSession& stored = *get_stored_session(session);
  if (name.empty()) return get_statement_text(stored.unnamed_statement);
  const auto statement = stored.statements.find(name);
  if (statement == stored.statements.end()) return {};
  return get_statement_text(std::string_view(statement->second.entry).substr(sizeof(TimestampTz)));
}

void drop_unnamed_statement(SessionHandle session, ChangeVisitor visit_change) {
  StoredSession* stored = get_stored_session(session);
  ++stored->unnamed_statement_version;
  if (stored->unnamed_statement.empty()) return;
  stored->unnamed_statement.clear();
  visit_change(make_key(EntryKind::kUnnamedStatement), std::nullopt);
}

bool is_backend_outdated(SessionHandle session) {
  return has_outdated_definitions(get_stored_session(session)->id);
}

void clear_previous_settings() {
  if (PooledSessionId != 0) clear_settings();
}

void open_session(SessionHandle session, std::span<const Entry> startup_parameters,
                  std::span<const Entry> moved_entries, const ClientTls& tls) {
  begin_attachment(session);
  register_session(find_entry(moved_entries, EntryKind::kIdentity), tls);
  unlock_database_for_login();
  std::ranges::for_each(moved_entries, restore_entry);
  install_stored_state();
  if (moved_entries.empty()) {
    run_login(startup_parameters);
  } else {
    check_database_is_not_closed();
  }
  const std::string_view channels = find_entry(moved_entries, EntryKind::kListenChannels);
  if (!channels.empty()) restore_listen_channels(channels);
  forget_reported_settings();
}

void attach_session(SessionHandle session) {
  const SessionIdentity& identity = get_stored_session(session)->identity;
  if (identity.database != MyDatabaseId || identity.login_role != GetAuthenticatedUserId()) {
    ereport(ERROR, errcode(ERRCODE_ADMIN_SHUTDOWN),
            errmsg("terminating connection because its role or database was replaced"));
  }
  begin_attachment(session);
  install_stored_state();
}

int get_session_pid() { return attached_session->identity.pid; }

void collect_state_changes(ChangeVisitor visit_change) {
  if (!IsTransactionOrTransactionBlock()) release_empty_temporary_schema();
  const auto visit_within_limit = [&](std::string_view key, std::optional<std::string_view> value) {
    if (const auto entry = partial_entries.find(key); entry != partial_entries.end())
      partial_entries.erase(entry);
    if (is_state_within_limit()) visit_change(key, value);
  };
  report_changes(visit_within_limit, ReportMode::kCollect);
  collect_listen_channels(visit_within_limit);
  for (const auto& [key, value] : partial_entries) revert_partial_entry(key, visit_change);
  partial_entries.clear();
}

void collect_partial_state_changes(ChangeVisitor visit_change) {
  if (attached_session == nullptr || !is_state_within_limit()) return;
  const auto visit_once = [&](std::string_view key, std::optional<std::string_view> value) {
    const auto [entry, is_new] = partial_entries.try_emplace(std::string(key));
    if (!is_new && entry->second == value) return;
    entry->second = value;
    visit_change(key, value);
  };
  for (const auto report : {report_libraries, report_named_statements, report_unnamed_statement,
                            report_sequence_values, report_random_state}) {
    report(visit_once, ReportMode::kPeek);
  }
  if (!are_settings_attached) return;
  report_committed_settings([&](std::string_view key, std::optional<std::string_view> value) {
    if (!is_state_within_limit(value->size())) return;
    if (value != attached_session->settings || partial_entries.contains(key)) visit_once(key, value);
  });
}

bool peek_state_changes(ChangeVisitor visit_change) {
  if (attached_session == nullptr) return true;
  if (get_pin() > Pin::kMovable || HasPendingListen() || has_backend_resources_after_commit()) return false;
  // The changes follow this entry and override it.
  if (const std::string_view key = make_key(EntryKind::kSettings); partial_entries.contains(key))
    revert_partial_entry(key, visit_change);
  report_changes(visit_change, ReportMode::kPeek);
  return true;
}

static Pin compute_pin() {
  if (has_backend_resources() || (attached_session != nullptr && attached_session->has_unreported_state))
    return Pin::kImmovable;
  if (GetListenChannels() != NIL) return std::max(get_library_pin(), Pin::kMovableAtHandover);
  const bool is_pinned = has_pinning_setting() || has_kept_temporary_schema();
  return std::max(get_library_pin(), is_pinned ? Pin::kMovable : Pin::kNone);
}

Pin get_pin() {
  const Pin pin = compute_pin();
  publish_pin(pin);
  return pin;
}

void detach_session() {
  if (attached_session == nullptr) return;
  hide_backend_activity();
  attached_session->unnamed_portal_count = UnnamedPortalCount;
  partial_entries.clear();
  are_settings_attached = false;
  detach_named_statements();
  detach_literal_records();
  detach_sequence_values();
  attached_session = nullptr;
}

void flush_statistics_within_budget() {
  constexpr TimestampTz kIntervalUs = 5000;
  constexpr int64_t kBurstCount = 20'000;
  static TimestampTz budget_start_time = 0;
  const TimestampTz now = GetCurrentStatementStartTimestamp();
  budget_start_time = std::max(budget_start_time, now - kBurstCount * kIntervalUs);
  if (budget_start_time + kIntervalUs > now || IsTransactionOrTransactionBlock()) return;
  budget_start_time += kIntervalUs;
  pgstat_report_stat(/*force=*/true);
}

}  // namespace baton::compute::session
