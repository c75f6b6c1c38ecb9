#include <absl/container/flat_hash_set.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>

#include "common/crypto.h"
#include "common/lost_transaction.h"
#include "common/units.h"
#include "compute/log/request_log.h"
#include "compute/session/terminated_sessions.h"
#include "compute/shared_memory.h"
#include "compute/spec.h"

// It includes PostgreSQL's headers.
#include "compute/session/session_registry.h"

extern "C" {
#include "access/twophase.h"
#include "libpq/libpq-be.h"
#include "storage/proc.h"
#include "utils/backend_status.h"
#include "utils/memutils.h"
#include "utils/timestamp.h"
}

namespace baton::compute::session {
namespace {

constexpr char kRegistryName[] = "BatonSessionRegistry";

// After a swap, proxies reopen their idle sessions in batches, 100 ms apart. They begin up to 700 ms after
// their first request if the previous primary is frozen.
constexpr Duration kFirstArrivalTimeout = 1s;
constexpr Duration kNextArrivalTimeout = 500ms;
/// From the end of the arrivals. An exhausted pool cannot open the sessions.
constexpr Duration kOpenTimeout = 2s;
constexpr Duration kMaxWaitTime = 10s;

struct Registry {
  std::atomic<uint64_t> last_session_id;
  /// Until then, further sessions may move here. Only the gateway writes it.
  std::atomic<TimePoint> arrival_end_time;
  std::atomic<uint32_t> reserved_count;
  /// Protects the other fields.
  LWLock lock;
  int last_pid;
  SharedMap<int, StoredSession*> sessions_by_pid;
};

struct [[gnu::packed]] IdentityEntry {
  uint8_t version;
  int32_t pid;
  TimestampTz start_time;
};

Registry* registry = nullptr;
SignalSender signal_sender = nullptr;
bool has_identity_changed = false;

void create_registry(std::span<char> memory) {
  registry = new (memory.data()) Registry();
  const int tranche_id = LWLockNewTrancheId();
  LWLockRegisterTranche(tranche_id, kRegistryName);
  LWLockInitialize(&registry->lock, tranche_id);
  // With a random start, the sessions that arrive from earlier computes almost never find their ids taken.
  registry->last_pid = MIN_SESSION_PID + generate_random_id() % (INT_MAX - MIN_SESSION_PID);
}

void extend_arrivals(Duration timeout) {
  // A replica lists only its own sessions, so it has no predecessor whose list it would continue.
  if (get_spec().is_replica()) return;
  registry->arrival_end_time = std::max(registry->arrival_end_time.load(), Clock::now() + timeout);
}

/// Waits until the registry has the previous primary's sessions, then up to `open_timeout` for their opening.
void wait_for_moved_sessions(Duration open_timeout = {}) {
  if (!IsPooledBackend) return;
  for (const TimePoint deadline = Clock::now() + kMaxWaitTime; Clock::now() < deadline;) {
    const Duration timeout = registry->reserved_count > 0 ? open_timeout : Duration();
    if (Clock::now() >= registry->arrival_end_time.load() + timeout) return;
    CHECK_FOR_INTERRUPTS();
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, /*timeout=*/20, PG_WAIT_EXTENSION);
    ResetLatch(MyLatch);
  }
}

std::optional<SessionIdentity> find_identity(int pid) {
  std::optional<SessionIdentity> identity;
  LWLockAcquire(&registry->lock, LW_SHARED);
  const auto found = registry->sessions_by_pid.find(pid);
  if (found != registry->sessions_by_pid.end()) identity = found->second->identity;
  LWLockRelease(&registry->lock);
  return identity;
}

/// Returns the session's identity. No later attachment of that session can open on this compute.
std::optional<SessionIdentity> mark_terminated(int pid) {
  std::optional<SessionIdentity> identity;
  LWLockAcquire(&registry->lock, LW_EXCLUSIVE);
  if (const auto found = registry->sessions_by_pid.find(pid); found != registry->sessions_by_pid.end()) {
    identity = found->second->identity;
    add_terminated_session(pid, identity->start_time);
  }
  LWLockRelease(&registry->lock);
  return identity;
}

/// After a broken link, a session can return before this compute has ended its previous attachment. The
/// OpenSession of that attachment can also arrive last.
void end_previous_attachment(const IdentityEntry& entry) {
  const uint64_t own_key = attached_session->identity.session_key;
  uint64_t signaled_key = 0;
  for (const TimePoint deadline = Clock::now() + kOpenTimeout; Clock::now() < deadline;) {
    const std::optional<SessionIdentity> owner = find_identity(entry.pid);
    if (!owner || owner->start_time != entry.start_time || owner->session_key == own_key) return;
    if (is_later_attachment(owner->session_key, own_key))
      ereport(ERROR, errcode(ERRCODE_ADMIN_SHUTDOWN), errmsg("the session has moved to another link"));
    if (std::exchange(signaled_key, owner->session_key) != owner->session_key)
      signal_sender(signaled_key, SIGTERM);
    CHECK_FOR_INTERRUPTS();
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, /*timeout=*/2, PG_WAIT_EXTENSION);
    ResetLatch(MyLatch);
  }
}

List* list_sessions(Oid database, Oid role) {
  wait_for_moved_sessions();
  List* pids = NIL;
  LWLockAcquire(&registry->lock, LW_SHARED);
  for (const auto& [pid, session] : registry->sessions_by_pid) {
    if ((!OidIsValid(database) || session->identity.database == database) &&
        (!OidIsValid(role) || session->identity.login_role == role)) {
      pids = lappend_int(pids, pid);
    }
  }
  LWLockRelease(&registry->lock);
  return pids;
}

PGPROC* find_session(int pid) {
  std::optional<SessionIdentity> identity = find_identity(pid);
  if (!identity) {
    wait_for_moved_sessions();
    identity = find_identity(pid);
  }
  if (!identity) return nullptr;
  auto* process = palloc0_object(PGPROC);
  process->roleId = identity->login_role;
  process->wait_event_info = WAIT_EVENT_CLIENT_READ;
  return process;
}

/// Only the gateway knows whether a signal would still reach this session rather than its backend's next one.
int signal_session(int pid, int signal_number) {
  const std::optional<SessionIdentity> identity =
      signal_number == SIGTERM ? mark_terminated(pid) : find_identity(pid);
  if (!identity) {
    errno = ESRCH;
    return -1;
  }
  if (pid == MyProc->sessionPid) return kill(MyProcPid, signal_number);
  if (signal_number != 0) signal_sender(identity->session_key, signal_number);
  if (signal_number == SIGTERM) {
    save_terminated_session(pid);
    // The caller's reply waits for this record, and so for both.
    log_termination_record(identity->session_key);
  }
  return 0;
}

void copy_client_address(const SessionIdentity& identity, SockAddr& target) {
  std::memcpy(&target.addr, &identity.client_address, sizeof(identity.client_address));
  target.salen = identity.client_address_bytes;
}

PgBackendStatus make_idle_status(StoredSession& session, MemoryContext context) {
  SpinLockAcquire(&session.activity.lock);
  const IdleActivity activity = session.activity;
  SpinLockRelease(&session.activity.lock);
  PgBackendStatus status = {.st_procpid = session.identity.pid,
                            .st_backendType = B_BACKEND,
                            .st_proc_start_timestamp = session.identity.start_time,
                            .st_activity_start_timestamp = activity.query_start_time,
                            .st_state_start_timestamp = activity.state_change_time,
                            .st_databaseid = session.identity.database,
                            .st_userid = session.identity.login_role,
                            .st_state = STATE_IDLE,
                            .st_appname = MemoryContextStrdup(context, activity.application_name),
                            .st_activity_raw = MemoryContextStrdup(context, activity.query),
                            .st_query_id = activity.query_id};
  copy_client_address(session.identity, status.st_clientaddr);
  return status;
}

/// The caller holds the registry's lock.
void add_tls_status(PgBackendStatus& status, MemoryContext context) {
  const auto found = registry->sessions_by_pid.find(status.st_procpid);
  if (found == registry->sessions_by_pid.end() || found->second->tls.ssl_version[0] == '\0') return;
  status.st_ssl = true;
  status.st_sslstatus =
      new (MemoryContextAlloc(context, sizeof(PgBackendSSLStatus))) PgBackendSSLStatus(found->second->tls);
}

LocalPgBackendStatus* add_idle_sessions(LocalPgBackendStatus* table, int* count) {
  const auto is_unused_backend = [](const LocalPgBackendStatus& status) {
    return status.backendStatus.st_procpid < MIN_SESSION_PID &&
           IsPooledProc(GetPGProcByNumber(status.proc_number));
  };
  *count = static_cast<int>(std::remove_if(table, table + *count, is_unused_backend) - table);
  wait_for_moved_sessions(kOpenTimeout);
  static absl::flat_hash_set<int> attached_pids;
  attached_pids.clear();
  for (int index = 0; index < *count; ++index) attached_pids.insert(table[index].backendStatus.st_procpid);

  LWLockAcquire(&registry->lock, LW_SHARED);
  table = repalloc_array(table, LocalPgBackendStatus, *count + registry->sessions_by_pid.size());
  // The table is sorted by process number.
  auto process_number = static_cast<ProcNumber>(ProcGlobal->allProcCount + max_prepared_xacts);
  for (const auto& [pid, session] : registry->sessions_by_pid) {
    if (attached_pids.contains(pid)) continue;
    table[*count] = {.backendStatus = make_idle_status(*session, GetMemoryChunkContext(table)),
                     .proc_number = process_number++};
    ++*count;
  }
  for (int index = 0; index < *count; ++index)
    add_tls_status(table[index].backendStatus, GetMemoryChunkContext(table));
  LWLockRelease(&registry->lock);
  return table;
}

/// The caller holds the registry's lock.
void erase_session(const StoredSession& session) {
  registry->sessions_by_pid.erase(session.identity.pid);
  if (session.identity.is_reserved) --registry->reserved_count;
}

/// Copies as much of `source` as fits, with a terminating zero byte.
void copy_text(char* target, size_t capacity_bytes, const char* source) {
  const size_t size_bytes = strnlen(source, capacity_bytes - 1);
  std::memcpy(target, source, size_bytes);
  target[size_bytes] = '\0';
}

}  // namespace

void init_session_registry() {
  register_shared_memory(kRegistryName, [] { return sizeof(Registry); }, create_registry);
  init_terminated_sessions();
  session_hooks.list_sessions = list_sessions;
  session_hooks.find_session = find_session;
  session_hooks.signal_session = signal_session;
  session_hooks.add_idle_sessions = add_idle_sessions;
}

void set_signal_sender(SignalSender send_signal) { signal_sender = send_signal; }

uint64_t allocate_session_id() { return ++registry->last_session_id; }

void expect_moved_sessions() {
  if (get_spec().attach().writer().term() > 1) extend_arrivals(kFirstArrivalTimeout);
}

void reserve_session(StoredSession& session, std::string_view moved_entry, Oid role, Oid database) {
  if (moved_entry.size() != sizeof(IdentityEntry) || moved_entry[0] != kEntryFormatVersion) return;
  const auto entry = load_value<IdentityEntry>(moved_entry.data());
  const int pid = entry.pid;
  extend_arrivals(kNextArrivalTimeout);
  LWLockAcquire(&registry->lock, LW_EXCLUSIVE);
  if (pid >= MIN_SESSION_PID && registry->sessions_by_pid.emplace(pid, &session).second) {
    session.identity = {.pid = pid,
                        .is_reserved = true,
                        .database = database,
                        .login_role = role,
                        .start_time = entry.start_time,
                        .session_key = session.identity.session_key};
    ++registry->reserved_count;
  }
  LWLockRelease(&registry->lock);
}

void register_session(std::string_view moved_entry, const ClientTls& tls) {
  IdentityEntry entry = {.start_time = GetCurrentTimestamp()};
  if (!moved_entry.empty()) {
    if (moved_entry[0] != kEntryFormatVersion) {
      ereport(
          ERROR, errcode(ERRCODE_ADMIN_SHUTDOWN),
          errmsg("cannot restore the session: its state has version %d, and this compute reads version %d",
                 moved_entry[0], kEntryFormatVersion));
    }
    entry = EntryReader(moved_entry).read_value<IdentityEntry>();
    end_previous_attachment(entry);
  }
  SessionIdentity& identity = attached_session->identity;
  LWLockAcquire(&registry->lock, LW_EXCLUSIVE);
  if (!moved_entry.empty() && is_session_terminated(entry.pid, entry.start_time)) {
    LWLockRelease(&registry->lock);
    ereport(ERROR, errcode(ERRCODE_ADMIN_SHUTDOWN),
            errmsg("terminating connection due to administrator command"));
  }
  erase_session(*attached_session);
  identity = {.database = MyDatabaseId,
              .login_role = GetAuthenticatedUserId(),
              .client_address_bytes = MyProcPort->raddr.salen,
              .start_time = entry.start_time,
              .session_key = identity.session_key};
  std::memcpy(&identity.client_address, &MyProcPort->raddr.addr, sizeof(identity.client_address));
  tls.version.copy(attached_session->tls.ssl_version, NAMEDATALEN - 1);
  tls.cipher.copy(attached_session->tls.ssl_cipher, NAMEDATALEN - 1);
  attached_session->tls.ssl_bits = static_cast<int>(tls.key_bits);
  int pid = entry.pid;
  while (pid < MIN_SESSION_PID || !registry->sessions_by_pid.emplace(pid, attached_session).second) {
    pid = registry->last_pid = registry->last_pid < INT_MAX ? registry->last_pid + 1 : MIN_SESSION_PID;
  }
  identity.pid = pid;
  LWLockRelease(&registry->lock);
  has_identity_changed = pid != entry.pid;
}

void unregister_session(const StoredSession& session) {
  LWLockAcquire(&registry->lock, LW_EXCLUSIVE);
  erase_session(session);
  LWLockRelease(&registry->lock);
}

void report_identity(ChangeVisitor visit_change, ReportMode mode) {
  if (!has_identity_changed) return;
  if (mode == ReportMode::kCollect) has_identity_changed = false;
  const IdentityEntry entry = {kEntryFormatVersion, attached_session->identity.pid,
                               attached_session->identity.start_time};
  visit_change(make_key(EntryKind::kIdentity), view_bytes(entry));
}

void set_remote_host_and_port() {
  static std::array<char, NI_MAXHOST> host;
  static std::array<char, NI_MAXSERV> port;
  if (getnameinfo(reinterpret_cast<const sockaddr*>(&MyProcPort->raddr.addr), MyProcPort->raddr.salen,
                  host.data(), host.size(), port.data(), port.size(), NI_NUMERICHOST | NI_NUMERICSERV) != 0)
    host.front() = port.front() = '\0';
  MyProcPort->remote_host = host.data();
  MyProcPort->remote_port = port.data();
}

void show_session_activity() {
  const SessionIdentity& identity = attached_session->identity;
  const IdleActivity& activity = attached_session->activity;
  MyProc->sessionPid = identity.pid;
  copy_client_address(identity, MyProcPort->raddr);
  set_remote_host_and_port();

  PgBackendStatus* status = MyBEEntry;
  PGSTAT_BEGIN_WRITE_ACTIVITY(status);
  status->st_procpid = identity.pid;
  status->st_proc_start_timestamp = identity.start_time;
  status->st_activity_start_timestamp = activity.query_start_time;
  status->st_query_id = activity.query_id;
  copy_client_address(identity, status->st_clientaddr);
  copy_text(status->st_activity_raw, pgstat_track_activity_query_size, activity.query);
  PGSTAT_END_WRITE_ACTIVITY(status);
}

void hide_backend_activity() {
  PgBackendStatus* status = MyBEEntry;
  if (MyProc->sessionPid >= MIN_SESSION_PID) {
    IdleActivity& activity = attached_session->activity;
    SpinLockAcquire(&activity.lock);
    activity.query_start_time = status->st_activity_start_timestamp;
    activity.state_change_time = status->st_state_start_timestamp;
    activity.query_id = status->st_query_id;
    copy_text(activity.application_name, sizeof(activity.application_name), status->st_appname);
    copy_text(activity.query, sizeof(activity.query), status->st_activity_raw);
    SpinLockRelease(&activity.lock);
  }
  MyProc->sessionPid = MyProcPid;
  has_identity_changed = false;
  PGSTAT_BEGIN_WRITE_ACTIVITY(status);
  status->st_procpid = 0;
  PGSTAT_END_WRITE_ACTIVITY(status);
}

}  // namespace baton::compute::session
