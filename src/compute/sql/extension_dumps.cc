#include "compute/sql/extension_dumps.h"

#include <absl/functional/function_ref.h>

#include <utility>

#include "compute/sql/extension_privileges.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/namespace.h"
#include "catalog/pg_class_d.h"
#include "tcop/utility.h"
#include "utils/acl.h"
}

namespace baton::compute {
namespace {

ProcessUtility_hook_type previous_utility_hook = nullptr;

/// A dump repeats the grants of init_extension_privileges, whose grantee then runs them.
bool is_grant_to_current_user(const GrantStmt& grant) {
  if (!grant.is_grant || !grant.grant_option || grant.targtype != ACL_TARGET_OBJECT ||
      list_length(grant.grantees) != 1 || list_length(grant.objects) != 1)
    return false;
  const RoleSpec* grantee = linitial_node(RoleSpec, grant.grantees);
  return grantee->roletype == ROLESPEC_CSTRING &&
         get_role_oid(grantee->rolename, /*missing_ok=*/true) == GetUserId();
}

bool is_on_bundled_object(const GrantStmt& grant) {
  Node* name = static_cast<Node*>(linitial(grant.objects));
  ObjectAddress object;
  if (IsA(name, RangeVar)) {
    ObjectAddressSet(object, RelationRelationId, RangeVarGetRelid(castNode(RangeVar, name), NoLock, false));
  } else if (grant.objtype == OBJECT_SCHEMA || grant.objtype == OBJECT_FUNCTION) {
    Relation relation = nullptr;
    object = get_object_address(grant.objtype, name, &relation, AccessShareLock, /*missing_ok=*/false);
  } else {
    return false;
  }
  return grants_privileges_to_creator(getExtensionOfObject(object.classId, object.objectId));
}

/// PostgreSQL raises this error only if the role already has the grant options.
void ignore_circular_grant(absl::FunctionRef<void()> run_statement) {
  const MemoryContext caller_context = CurrentMemoryContext;
  const ResourceOwner caller_owner = CurrentResourceOwner;
  ErrorData* volatile error = nullptr;
  BeginInternalSubTransaction(nullptr);
  MemoryContextSwitchTo(caller_context);
  PG_TRY();
  {
    run_statement();
    ReleaseCurrentSubTransaction();
  }
  PG_CATCH();
  {
    MemoryContextSwitchTo(caller_context);
    error = CopyErrorData();
    FlushErrorState();
    RollbackAndReleaseCurrentSubTransaction();
  }
  PG_END_TRY();
  MemoryContextSwitchTo(caller_context);
  CurrentResourceOwner = caller_owner;
  if (error != nullptr &&
      (error->message_id == nullptr ||
       strcmp(error->message_id, "grant options cannot be granted back to your own grantor") != 0))
    ReThrowError(error);
}

void process_utility(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  const auto run_statement = [&] {
    (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
        statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
  };
  Node* node = statement->utilityStmt;
  if (IsInParallelMode() || XactReadOnly) return run_statement();
  if (IsA(node, GrantStmt) && !superuser() && is_grant_to_current_user(*castNode(GrantStmt, node)) &&
      is_on_bundled_object(*castNode(GrantStmt, node)))
    return ignore_circular_grant(run_statement);
  run_statement();
}

}  // namespace

void init_extension_dumps() { previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility); }

}  // namespace baton::compute
