#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include <absl/functional/function_ref.h>

// Makes a pooled backend indistinguishable from the dedicated backend of the session that it serves.
//
// A session's state lives in shared memory, so the gateway stores only a handle. At most one
// backend at a time may have a session attached, and that backend must have been started for the
// session's database and login role, with no other start-up parameter.
//
// Functions that can raise a PostgreSQL error say so. Callbacks must not throw.

namespace baton::compute::session {

enum class SessionHandle : uint64_t { kInvalid = 0 };

/// A start-up parameter, or an entry of portable state. State entries are opaque to other modules.
struct Entry {
  std::string_view key;
  std::string_view value;
};

/// The encryption between the client and the proxy. `version` is empty without one.
struct ClientTls {
  std::string_view version;
  std::string_view cipher;
  uint32_t key_bits = 0;
};

/// Receives one changed state entry. An empty optional erases `key`.
using ChangeVisitor = absl::FunctionRef<void(std::string_view key, std::optional<std::string_view> value)>;

/// Why a session must keep its backend between transactions, in order of increasing severity.
enum class Pin : uint8_t {
  kNone,
  /// The session continues correctly on another compute if this one is lost (idle_session_timeout).
  kMovable,
  /// The session moves at a planned handover, and must be disconnected after a crash (LISTEN).
  kMovableAtHandover,
  /// The session must be disconnected when its backend is lost (temporary tables, advisory locks).
  kImmovable,
};

/// Call it from _PG_init.
void init_session_state();

/// Sets the function through which any backend cancels the running request of another session (SIGINT)
/// or ends that session with 57P01 (SIGTERM). Call it from _PG_init.
using SignalSender = void (*)(uint64_t session_key, int signal_number);
void set_signal_sender(SignalSender send_signal);

/// Call it in a pooled backend before InitPostgres. The backend then applies neither the settings of
/// its role and database nor login triggers: open_session() does both for each session.
///
/// It also skips the login checks, and runs as `role_oid` in `database_oid`, whatever they are named by now.
/// For 0 it uses the name in its start-up packet.
void init_pooled_backend(uint32_t role_oid, uint32_t database_oid);

/// These two work in every process that has a PGPROC, including the gateway. allocate_session()
/// returns kInvalid if memory is exhausted. No live backend may have a freed session attached.
SessionHandle allocate_session(uint64_t session_key);
void free_session(SessionHandle session);
/// Makes a session that has moved here visible to the others before a backend opens it. For the gateway.
void reserve_moved_session(SessionHandle session, std::span<const Entry> moved_entries, uint32_t role_oid,
                           uint32_t database_oid);
/// Call it when a proxy first uses this compute, whose predecessor may have left sessions that will move
/// here.
void expect_moved_sessions();
/// Returns whether `moved_entries` belong to an existing session that no channel or setting pins.
bool is_moved_and_unpinned(std::span<const Entry> moved_entries);
/// Returns the text of the prepared statement `name` of `session`, which no backend has attached, or an empty
/// string. The gateway may call it.
std::string_view find_statement_text(SessionHandle session, std::string_view name);
/// Erases the unnamed statement of `session`, which no backend has attached. The gateway may call it.
void drop_unnamed_statement(SessionHandle session, ChangeVisitor visit_change);

/// Returns whether this backend must exit instead of attaching `session`, because it may have cached a
/// function, a cast or an operator that has changed. Can raise an error.
bool is_backend_outdated(SessionHandle session);

/// Replaces the settings of the backend's previous session, if any, with the server's defaults. Call it
/// before the login checks, while no session is attached.
void clear_previous_settings();

/// Initializes and attaches `session`, outside a transaction and after the login checks.
/// `startup_parameters` are those of the client's start-up packet, including `options`.
///
/// For a new session `moved_entries` is empty: this applies the settings of the role, the database and
/// the client, and fires login triggers. Otherwise it restores the entries that the proxy has stored.
/// Afterwards the caller sends the ParameterStatus messages with BeginReportingGUCOptions() and calls
/// collect_state_changes(). Can raise an error, which must end the session but not the backend. Call it after
/// lock_database_for_login(), whose lock it releases.
void open_session(SessionHandle session, std::span<const Entry> startup_parameters,
                  std::span<const Entry> moved_entries, const ClientTls& tls);

/// Attaches an open session, outside a transaction. Sends ParameterStatus messages only if the server's
/// configuration has changed. Can raise an error, which must end the session but not the backend.
void attach_session(SessionHandle session);

/// Returns the attached session's process id, for BackendKeyData. It is no process id of the kernel.
int get_session_pid();

/// Saves what has changed since the last call and passes it to `visit_change`. Call it before every
/// ReadyForQuery and after every Flush message, inside a transaction too, because prepared statements
/// and currval() are not transactional. Only state that would survive a rollback is reported.
void collect_state_changes(ChangeVisitor visit_change);

/// Reports the committed settings, statements, sequence values and random state that a part of a reply may
/// show, because the session can continue after that part. It saves nothing, so it may be called in the
/// middle of a statement.
void collect_partial_state_changes(ChangeVisitor visit_change);

/// Passes to `visit_change` what collect_state_changes() would report if the current transaction
/// committed now, without saving it, for the request's commit record. The changes are short for an
/// ordinary write: about 20 bytes for each sequence that it used. Returns false if they cannot be
/// described, in which case the session must be disconnected if the request's reply is lost.
/// Call it outside a critical section.
[[nodiscard]] bool peek_state_changes(ChangeVisitor visit_change);
/// Passes further changes for that record, of which the caller may omit any. The next compute then converts
/// those literals again.
void peek_literal_records(ChangeVisitor visit_change);
/// Passes the body of each ParameterStatus message that would follow that commit, except that of
/// is_superuser. The bodies are in the database's encoding.
void predict_parameter_reports(absl::FunctionRef<void(std::string_view body)> visit_report);

/// Returns the attached session's pin. Inside a transaction, it counts only state that would survive
/// a rollback. When a pinned session closes, its backend must exit.
Pin get_pin();

/// Ends the attachment, after collect_state_changes(), outside a transaction and with Pin::kNone.
/// Also call it after open_session() or attach_session() raised an error. A login trigger may have left
/// a pin by then, in which case the backend must exit.
void detach_session();
/// A session that continues on another backend expects its counters to have been published, as does
/// a program that has closed its connection. A busy backend publishes them at PostgreSQL's own interval.
void flush_statistics_within_budget();

}  // namespace baton::compute::session
