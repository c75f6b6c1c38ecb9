#include "compute/sql/extension_privileges.h"

#include <algorithm>
#include <array>
#include <utility>

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "catalog/pg_authid_d.h"
#include "catalog/pg_extension_d.h"
#include "commands/alter.h"
#include "commands/extension.h"
#include "executor/spi.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
}

namespace baton::compute {
namespace {

struct Grant {
  const char* extension;
  const char* privileges;
};

constexpr Grant kGrants[] = {
    {"pg_cron", "USAGE ON SCHEMA cron"},
    // These refuse to give a job to another role.
    {"pg_cron", "EXECUTE ON ALL FUNCTIONS IN SCHEMA cron"},
    {"postgis", "INSERT, UPDATE, DELETE ON spatial_ref_sys"},
    {"postgis_topology", "INSERT, UPDATE, DELETE ON topology.topology, topology.layer"},
    {"postgis_topology", "USAGE, SELECT, UPDATE ON SEQUENCE topology.topology_id_seq"}};

ProcessUtility_hook_type previous_utility_hook = nullptr;

Oid find_extension(const Grant& grant) { return get_extension_oid(grant.extension, /*missing_ok=*/true); }

/// The abort of a transaction restores the user and the settings after an error.
void grant_privileges(const Grant& grant) {
  Oid user_id = InvalidOid;
  int security_context = 0;
  GetUserIdAndSecContext(&user_id, &security_context);
  const char* statement = psprintf("GRANT %s TO %s WITH GRANT OPTION", grant.privileges,
                                   quote_identifier(GetUserNameFromId(user_id, /*noerr=*/false)));
  SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, security_context | SECURITY_LOCAL_USERID_CHANGE);
  const int nest_level = NewGUCNestLevel();
  const char* schema = get_namespace_name(get_extension_schema(find_extension(grant)));
  // Without event triggers, a GRANT calls no function that the user could have put into the schema.
  for (const auto& [name, value] :
       {std::pair("event_triggers", "off"), std::pair("search_path", quote_identifier(schema))})
    set_config_option(name, value, PGC_SUSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
  // pg_cron writes its tables as the extension's owner, and whoever can write them can run jobs as any role.
  if (strcmp(grant.extension, "pg_cron") == 0)
    AlterObjectOwner_internal(ExtensionRelationId, find_extension(grant), BOOTSTRAP_SUPERUSERID);
  SPI_connect();
  SPI_execute(statement, /*read_only=*/false, 0);
  SPI_finish();
  AtEOXact_GUC(/*isCommit=*/false, nest_level);
  SetUserIdAndSecContext(user_id, security_context);
}

void process_utility(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  // With CASCADE, a statement creates further extensions than the one that it names.
  std::array<bool, std::size(kGrants)> was_absent = {};
  if (IsA(statement->utilityStmt, CreateExtensionStmt) && !superuser())
    std::ranges::transform(kGrants, was_absent.begin(),
                           [](const Grant& grant) { return find_extension(grant) == InvalidOid; });
  (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
      statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
  for (size_t index = 0; index < was_absent.size(); ++index) {
    if (!was_absent[index]) continue;
    CommandCounterIncrement();
    if (find_extension(kGrants[index]) != InvalidOid) grant_privileges(kGrants[index]);
  }
}

}  // namespace

bool grants_privileges_to_creator(uint32_t extension_id) {
  return extension_id != InvalidOid && std::ranges::any_of(kGrants, [&](const Grant& grant) {
           return find_extension(grant) == extension_id;
         });
}

void init_extension_privileges() {
  previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility);
}

}  // namespace baton::compute
