#include "compute/sql/cron_schema.h"

#include <string_view>
#include <utility>

#include "compute/postgres_api.h"

extern "C" {
#include "catalog/pg_authid_d.h"
#include "catalog/pg_extension_d.h"
#include "commands/alter.h"
#include "commands/extension.h"
#include "executor/spi.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
}

namespace baton::compute {
namespace {

constexpr char kExtensionName[] = "pg_cron";

ProcessUtility_hook_type previous_utility_hook = nullptr;

/// The abort of a transaction restores the user after an error.
void assign_privileges() {
  Oid user_id = InvalidOid;
  int security_context = 0;
  GetUserIdAndSecContext(&user_id, &security_context);
  const char* statement = psprintf("GRANT USAGE ON SCHEMA cron TO %s WITH GRANT OPTION",
                                   quote_identifier(GetUserNameFromId(user_id, /*noerr=*/false)));
  SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, security_context | SECURITY_LOCAL_USERID_CHANGE);
  // Event triggers must not find the user's functions.
  const int nest_level = NewGUCNestLevel();
  RestrictSearchPath();
  // pg_cron writes its tables as the extension's owner, and whoever can write them can run jobs as any role.
  CommandCounterIncrement();
  AlterObjectOwner_internal(ExtensionRelationId, get_extension_oid(kExtensionName, /*missing_ok=*/false),
                            BOOTSTRAP_SUPERUSERID);
  SPI_connect();
  SPI_execute(statement, /*read_only=*/false, 0);
  SPI_finish();
  AtEOXact_GUC(/*isCommit=*/false, nest_level);
  SetUserIdAndSecContext(user_id, security_context);
}

void process_utility(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  const Node* node = statement->utilityStmt;
  const bool needs_grant =
      IsA(node, CreateExtensionStmt) &&
      reinterpret_cast<const CreateExtensionStmt*>(node)->extname == std::string_view(kExtensionName) &&
      !OidIsValid(get_extension_oid(kExtensionName, /*missing_ok=*/true)) && !superuser();
  (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
      statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
  if (needs_grant) assign_privileges();
}

}  // namespace

void init_cron_schema() { previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility); }

}  // namespace baton::compute
