#include "compute/session/login.h"

#include <unistd.h>

#include <array>

#include "common/ids.h"
#include "compute/session/collation_versions.h"

// It includes PostgreSQL's headers.
#include "compute/session/stored_session.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xlog.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_database.h"
#include "catalog/pg_db_role_setting.h"
#include "commands/event_trigger.h"
#include "libpq/crypt.h"
#include "libpq/libpq-be.h"
#include "pgstat.h"
#include "postmaster/postmaster.h"
#include "storage/lmgr.h"
#include "storage/procarray.h"
#include "utils/acl.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/memutils.h"
#include "utils/relcache.h"
#include "utils/syscache.h"
}

namespace baton::compute::session {
namespace {

char* copy_text(std::string_view text) {
  return text.empty() ? pstrdup("") : pnstrdup(text.data(), text.size());
}

Port* make_port(std::span<const Entry> startup_parameters) {
  auto* port = palloc0_object(Port);
  for (const auto& [name, value] : startup_parameters) {
    if (name == "user" || name == "database" || name == "replication" || name.starts_with("_pq_.")) continue;
    if (name == "options") {
      port->cmdline_options = copy_text(value);
    } else {
      port->guc_options = lappend(lappend(port->guc_options, copy_text(name)), copy_text(value));
    }
  }
  return port;
}

/// The results of these two are valid until the transaction ends.
const FormData_pg_database& read_database() {
  HeapTuple tuple = SearchSysCacheCopy1(DATABASEOID, ObjectIdGetDatum(MyDatabaseId));
  if (tuple == nullptr) elog(ERROR, "cache lookup failed for database %u", MyDatabaseId);
  return *reinterpret_cast<Form_pg_database>(GETSTRUCT(tuple));
}

const FormData_pg_authid& read_role(Oid role) {
  HeapTuple tuple = SearchSysCacheCopy1(AUTHOID, ObjectIdGetDatum(role));
  if (tuple == nullptr) {
    ereport(ERROR, errcode(ERRCODE_INVALID_AUTHORIZATION_SPECIFICATION),
            errmsg("role with OID %u does not exist", role));
  }
  return *reinterpret_cast<Form_pg_authid>(GETSTRUCT(tuple));
}

/// Unlike get_database_oid(), this works in a backend without a database, which may be unable to open an
/// index.
Oid find_database(const char* name) {
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_database_datname, BTEqualStrategyNumber, F_NAMEEQ, CStringGetDatum(name));
  Relation databases = table_open(DatabaseRelationId, AccessShareLock);
  SysScanDesc scan =
      systable_beginscan(databases, DatabaseNameIndexId, criticalSharedRelcachesBuilt, nullptr, 1, &key);
  HeapTuple tuple = systable_getnext(scan);
  const Oid database =
      tuple != nullptr ? reinterpret_cast<Form_pg_database>(GETSTRUCT(tuple))->oid : InvalidOid;
  systable_endscan(scan);
  table_close(databases, AccessShareLock);
  return database;
}

/// `setting` is NAME=VALUE, as ALTER DATABASE ... SET stores it.
bool has_database_setting(const char* setting) {
  std::array<ScanKeyData, 2> keys;
  ScanKeyInit(&keys.front(), Anum_pg_db_role_setting_setdatabase, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(MyDatabaseId));
  ScanKeyInit(&keys.back(), Anum_pg_db_role_setting_setrole, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(InvalidOid));
  Relation settings = table_open(DbRoleSettingRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(settings, DbRoleSettingDatidRolidIndexId, /*indexOK=*/true, nullptr,
                                        keys.size(), keys.data());
  bool is_found = false;
  bool is_null = true;
  HeapTuple tuple = systable_getnext(scan);
  Datum value = tuple != nullptr ? heap_getattr(tuple, Anum_pg_db_role_setting_setconfig,
                                                RelationGetDescr(settings), &is_null)
                                 : 0;
  if (!is_null) {
    ArrayIterator iterator = array_create_iterator(DatumGetArrayTypeP(value), 0, nullptr);
    while (!is_found && array_iterate(iterator, &value, &is_null))
      is_found = !is_null && strcmp(TextDatumGetCString(value), setting) == 0;
  }
  systable_endscan(scan);
  table_close(settings, AccessShareLock);
  return is_found;
}

LOCKTAG make_database_lock_tag() {
  LOCKTAG tag;
  SET_LOCKTAG_OBJECT(tag, InvalidOid, DatabaseRelationId, MyDatabaseId, 0);
  return tag;
}

/// The counts include the attached session.
void check_connection_limits() {
  const FormData_pg_authid& role = read_role(GetAuthenticatedUserId());
  if (role.rolsuper) return;
  if (role.rolconnlimit >= 0 && CountUserBackends(role.oid) > role.rolconnlimit) {
    ereport(ERROR, errcode(ERRCODE_TOO_MANY_CONNECTIONS),
            errmsg("too many connections for role \"%s\"", NameStr(role.rolname)));
  }
  const FormData_pg_database& database = read_database();
  if (database.datconnlimit >= 0 && CountDBConnections(MyDatabaseId) > database.datconnlimit) {
    ereport(ERROR, errcode(ERRCODE_TOO_MANY_CONNECTIONS),
            errmsg("too many connections for database \"%s\"", NameStr(database.datname)));
  }
}

}  // namespace

std::vector<Entry> view_entries(const google::protobuf::RepeatedPtrField<proto::link::Entry>& entries) {
  std::vector<Entry> views;
  for (const proto::link::Entry& entry : entries) views.push_back({entry.key(), entry.value()});
  return views;
}

proto::link::Login read_login(const proto::link::GetLogin& request) {
  Oid role = InvalidOid;
  Oid database = InvalidOid;
  const char* verifier = "";
  const MemoryContext caller_context = CurrentMemoryContext;
  run_in_transaction([&] {
    // PostgreSQL truncates the names of a start-up packet in the same way.
    database = find_database(pnstrdup(request.database_name().c_str(), NAMEDATALEN - 1));
    const char* name = pnstrdup(request.role_name().c_str(), NAMEDATALEN - 1);
    if (name == kAgentRole) return;
    role = get_role_oid(name, /*missing_ok=*/true);
    const char* reason = nullptr;
    if (const char* stored = get_role_password(name, &reason))
      verifier = MemoryContextStrdup(caller_context, stored);
  });
  proto::link::Login login;
  login.set_role_oid(role);
  login.set_database_oid(database);
  login.set_verifier(verifier);
  return login;
}

bool lock_database_for_login() {
  // Replay, which the login may wait for, needs the lock itself.
  if (RecoveryInProgress()) return true;
  const LOCKTAG tag = make_database_lock_tag();
  // A wait in the lock manager would report the termination to the client.
  while (LockAcquire(&tag, RowExclusiveLock, /*sessionLock=*/true, /*dontWait=*/true) ==
         LOCKACQUIRE_NOT_AVAIL) {
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, /*timeout=*/10,
              PG_WAIT_LOCK | LOCKTAG_OBJECT);
    ResetLatch(MyLatch);
    if (ProcDiePending) return false;
    CHECK_FOR_INTERRUPTS();
  }
  return true;
}

void unlock_database_for_login() {
  const LOCKTAG tag = make_database_lock_tag();
  if (!RecoveryInProgress()) LockRelease(&tag, RowExclusiveLock, /*sessionLock=*/true);
}

void check_login(uint32_t role_oid, const char* database_name) {
  run_in_transaction([&] {
    // This waits for a command that drops, renames or copies the database.
    LockSharedObject(DatabaseRelationId, MyDatabaseId, 0, RowExclusiveLock);
    const FormData_pg_authid& role = read_role(role_oid);
    if (!role.rolcanlogin || NameStr(role.rolname) == kAgentRole || role_oid != GetAuthenticatedUserId()) {
      ereport(ERROR, errcode(ERRCODE_INVALID_AUTHORIZATION_SPECIFICATION),
              errmsg("role \"%s\" is not permitted to log in", NameStr(role.rolname)));
    }
    check_no_environment_upgrade(role.rolsuper);
    const FormData_pg_database& database = read_database();
    if (database_name != nullptr && strncmp(NameStr(database.datname), database_name, NAMEDATALEN - 1) != 0) {
      ereport(ERROR, errcode(ERRCODE_UNDEFINED_DATABASE),
              errmsg("database \"%s\" does not exist", database_name),
              errdetail("It seems to have just been dropped or renamed."));
    }
    if (!database.datallowconn) {
      ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
              errmsg("database \"%s\" is not currently accepting connections", NameStr(database.datname)));
    }
    if (object_aclcheck(DatabaseRelationId, MyDatabaseId, role_oid, ACL_CONNECT) != ACLCHECK_OK) {
      ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
              errmsg("permission denied for database \"%s\"", NameStr(database.datname)),
              errdetail("User does not have CONNECT privilege."));
    }
  });
}

void check_database_is_not_closed() {
  if (RecoveryInProgress()) return;
  run_in_transaction([] {
    const FormData_pg_database& database = read_database();
    if (database.datconnlimit != 0 || !has_database_setting("default_transaction_read_only=on")) return;
    ereport(ERROR, errcode(ERRCODE_ADMIN_SHUTDOWN),
            errmsg("terminating connection because database \"%s\" is closed", NameStr(database.datname)),
            errdetail("It has CONNECTION LIMIT 0 and default_transaction_read_only = on."));
  });
}

void set_system_user() {
  if (GetSystemUser() != nullptr) return;
  MyClientConnectionInfo = {
      .authn_id = MemoryContextStrdup(TopMemoryContext, GetConfigOptionResetString("session_authorization")),
      .auth_method = uaSCRAM};
  InitializeSystemUser(MyClientConnectionInfo.authn_id, hba_authname(uaSCRAM));
}

void run_login(std::span<const Entry> startup_parameters) {
  SetCurrentStatementStartTimestamp();
  run_in_transaction([&] {
    if (Log_connections) {
      ereport(LOG, errmsg("connection authorized: user=%s database=%s",
                          GetUserNameFromId(GetAuthenticatedUserId(), /*noerr=*/false),
                          NameStr(read_database().datname)));
    }
    check_connection_limits();
    check_database_collation_version();
    // The role may have been renamed or altered since this backend started.
    SetConfigOption("session_authorization", GetUserNameFromId(GetAuthenticatedUserId(), /*noerr=*/false),
                    PGC_BACKEND, PGC_S_OVERRIDE);
    // An error in an earlier session's options leaves getopt() in the middle of them. 0 resets it.
    optind = 0;
    ProcessLoginSettings(make_port(startup_parameters), superuser());
    process_session_preload_libraries();
    MyDatabaseHasLoginEventTriggers = read_database().dathasloginevt;
  });
  pgstat_report_connect(MyDatabaseId);
  const MemoryContext caller_context = CurrentMemoryContext;
  EventTriggerOnLogin();
  MemoryContextSwitchTo(caller_context);
}

}  // namespace baton::compute::session
