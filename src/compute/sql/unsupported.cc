#include "compute/sql/unsupported.h"

#include <string_view>

#include "compute/postgres_api.h"

extern "C" {
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "commands/defrem.h"
#include "storage/lock.h"
#include "tcop/utility.h"
#include "utils/fmgroids.h"
}

namespace baton::compute {
namespace {

constexpr char kReplicationHint[] =
    "Add read replicas with \"baton tenant create --replicas\", and copy data with pg_dump or \"baton tenant "
    "import\".";

ProcessUtility_hook_type previous_utility_hook = nullptr;
object_access_hook_type previous_access_hook = nullptr;

[[noreturn]] void reject_feature(const char* feature, const char* hint) {
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("Baton does not support %s", feature),
          errhint("%s", hint));
  pg_unreachable();
}

void require_logical_wal(const char* feature) {
  if (RecoveryInProgress()) reject_feature(psprintf("%s on a replica", feature), "Connect to the primary.");
  if (XLogLogicalInfoActive()) return;
  reject_feature(psprintf("%s with wal_level=replica", feature),
                 "Run \"baton tenant set NAME wal_level=logical\".");
}

bool get_boolean_option(const List* options, std::string_view name, bool default_value) {
  for (int index = 0; index < list_length(options); ++index) {
    auto* option = static_cast<DefElem*>(list_nth(options, index));
    if (option->defname == name) return defGetBoolean(option);
  }
  return default_value;
}

/// A disabled subscription is only a catalog entry, which pg_restore must be able to create.
bool starts_subscription(const Node* node) {
  if (IsA(node, CreateSubscriptionStmt)) {
    return get_boolean_option(reinterpret_cast<const CreateSubscriptionStmt*>(node)->options, "connect",
                              true);
  }
  return IsA(node, AlterSubscriptionStmt) &&
         get_boolean_option(reinterpret_cast<const AlterSubscriptionStmt*>(node)->options, "enabled", false);
}

void check_statement(const Node* node) {
  if (IsA(node, AlterSystemStmt)) {
    reject_feature("ALTER SYSTEM: use \"baton tenant set NAME PARAMETER=VALUE\"",
                   "A compute's configuration files are discarded at every swap.");
  }
  if (starts_subscription(node)) require_logical_wal("logical replication");
  if (IsA(node, CreateExtensionStmt) &&
      reinterpret_cast<const CreateExtensionStmt*>(node)->extname == std::string_view("pg_walinspect")) {
    reject_feature("pg_walinspect", "A primary has no WAL files.");
  }
}

void check_function(Oid function_id) {
  switch (function_id) {
    case F_PG_CREATE_PHYSICAL_REPLICATION_SLOT:
      reject_feature("physical replication slots", kReplicationHint);
    case F_PG_CREATE_LOGICAL_REPLICATION_SLOT:
      return require_logical_wal("logical replication slots");
    case F_PG_BACKUP_START:
      reject_feature("file system backups", "Use \"baton tenant branch\" or pg_dump.");
    case F_PG_PROMOTE:
      reject_feature("promoting a replica", "Use \"baton tenant swap\" to replace the primary.");
    default:
      break;
  }
}

void process_utility(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  check_statement(statement->utilityStmt);
  (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
      statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
}

void handle_object_access(ObjectAccessType access, Oid class_id, Oid object_id, int sub_id, void* argument) {
  if (access == OAT_FUNCTION_EXECUTE) check_function(object_id);
  if (previous_access_hook != nullptr) previous_access_hook(access, class_id, object_id, sub_id, argument);
}

/// Such a lock outlives every swap and can block all logins, including the one that could release it.
void check_prepared_locks(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_PRE_PREPARE || (MyXactFlags & XACT_FLAGS_ACQUIREDACCESSEXCLUSIVELOCK) == 0) return;
  const LockData* locks = GetLockStatusData();
  for (int index = 0; index < locks->nelements; ++index) {
    const LockInstanceData& lock = locks->locks[index];
    if (lock.vxid.procNumber == MyProcNumber && lock.locktag.locktag_type == LOCKTAG_RELATION &&
        lock.locktag.locktag_field2 < FirstUnpinnedObjectId &&
        (lock.holdMask & LOCKBIT_ON(AccessExclusiveLock)) != 0) {
      reject_feature("PREPARE TRANSACTION with an ACCESS EXCLUSIVE lock on a system catalog",
                     "Lock or reindex system catalogs in an ordinary transaction.");
    }
  }
}

}  // namespace

void init_unsupported_checks() {
  RegisterXactCallback(check_prepared_locks, nullptr);
  previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility);
  previous_access_hook = std::exchange(object_access_hook, handle_object_access);
}

}  // namespace baton::compute
