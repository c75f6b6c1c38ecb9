#include "compute/session/login.h"

#include <unistd.h>

#include "compute/session/stored_session.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/pg_database.h"
#include "commands/event_trigger.h"
#include "libpq/libpq-be.h"
#include "pgstat.h"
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

bool has_login_triggers() {
  HeapTuple tuple = SearchSysCache1(DATABASEOID, ObjectIdGetDatum(MyDatabaseId));
  if (tuple == nullptr) elog(ERROR, "cache lookup failed for database %u", MyDatabaseId);
  const bool has_triggers = reinterpret_cast<Form_pg_database>(GETSTRUCT(tuple))->dathasloginevt;
  ReleaseSysCache(tuple);
  return has_triggers;
}

}  // namespace

void run_login(std::span<const Entry> startup_parameters) {
  SetCurrentStatementStartTimestamp();
  run_in_transaction([&] {
    // The role may have been renamed or altered since this backend started.
    SetConfigOption("session_authorization", GetUserNameFromId(GetAuthenticatedUserId(), /*noerr=*/false),
                    PGC_BACKEND, PGC_S_OVERRIDE);
    // An error in an earlier session's options leaves getopt() in the middle of them. 0 resets it.
    optind = 0;
    ProcessLoginSettings(make_port(startup_parameters), superuser());
    process_session_preload_libraries();
    MyDatabaseHasLoginEventTriggers = has_login_triggers();
  });
  pgstat_report_connect(MyDatabaseId);
  const MemoryContext caller_context = CurrentMemoryContext;
  EventTriggerOnLogin();
  MemoryContextSwitchTo(caller_context);
}

}  // namespace baton::compute::session
