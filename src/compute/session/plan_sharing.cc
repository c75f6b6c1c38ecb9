#include "compute/session/plan_sharing.h"

#include <algorithm>
#include <vector>

#include "compute/session/literal_records.h"
#include "compute/session/session_registry.h"
#include "compute/session/setting_records.h"

extern "C" {
#include "catalog/namespace.h"
#include "catalog/pg_class_d.h"
#include "catalog/pg_inherits.h"
#include "tcop/utility.h"
#include "utils/guc_hooks.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/relcache.h"
#include "utils/syscache.h"
}

namespace baton::compute::session {
namespace {

/// In addition to the groups in affects_plans(): settings that no analysis or planning reads.
constexpr std::string_view kExecutionSettingNames[] = {"client_min_messages",
                                                       "default_transaction_deferrable",
                                                       "default_transaction_isolation",
                                                       "default_transaction_read_only",
                                                       "idle_in_transaction_session_timeout",
                                                       "idle_session_timeout",
                                                       "lock_timeout",
                                                       "statement_timeout",
                                                       "transaction_deferrable",
                                                       "transaction_isolation",
                                                       "transaction_read_only",
                                                       "transaction_timeout"};
/// hash_environment() covers the objects that these name.
constexpr std::string_view kResolvedSettingNames[] = {"role", "search_path", "session_authorization"};

struct WatchedSetting {
  config_generic* setting;
  uint64_t initial_hash;
};

/// The settings that affect plans and have ever changed in this backend.
std::vector<WatchedSetting> watched_settings;
uint64_t hashed_change_count = 0;
uint64_t settings_hash = 0;

/// The relations whose cache entries only the last session may use. InvalidOid stands for all domains.
std::vector<Oid> private_relations;
bool has_private_partition_key = false;
/// A private relation has changed, so it may have partitions that private_relations lacks.
bool may_lack_partitions = false;
/// How often a session has discarded this backend's plans.
uint64_t discard_count = 0;
ProcessUtility_hook_type previous_utility_hook = nullptr;

/// Returns false only for listed settings, so an omission costs only speed.
bool affects_plans(const config_generic* setting) {
  // Only a function that is not built in can fold a placeholder, and that makes the plan private.
  if (setting->context <= PGC_SIGHUP || (setting->flags & GUC_CUSTOM_PLACEHOLDER) != 0) return false;
  switch (setting->group) {
    case CONN_AUTH_TCP:
    case LOCK_MANAGEMENT:
    case LOGGING_WHAT:
    case LOGGING_WHEN:
    case WAL_SETTINGS:
      return false;
    default:
      const std::string_view name = setting->name;
      return !name.starts_with("baton.") && std::ranges::count(kExecutionSettingNames, name) == 0 &&
             std::ranges::count(kResolvedSettingNames, name) == 0;
  }
}

uint64_t hash_setting(config_generic* setting) {
  const config_var_val value = get_current_value(setting);
  switch (setting->vartype) {
    case PGC_BOOL:
      return absl::HashOf(setting, value.boolval);
    case PGC_INT:
      return absl::HashOf(setting, value.intval);
    case PGC_REAL:
      return absl::HashOf(setting, value.realval);
    case PGC_STRING:
      return absl::HashOf(setting, std::string_view(value.stringval != nullptr ? value.stringval : ""));
    case PGC_ENUM:
      return absl::HashOf(setting, value.enumval);
  }
  pg_unreachable();
}

uint64_t hash_plan_settings() {
  if (hashed_change_count == SettingChangeCount) return settings_hash;
  // A setting that has its initial value contributes 0, so the sum does not depend on what is watched.
  settings_hash = 0;
  for (const auto& [setting, initial_hash] : watched_settings)
    settings_hash += hash_setting(setting) - initial_hash;
  hashed_change_count = SettingChangeCount;
  return settings_hash;
}

uint64 hash_environment() {
  // A later session gets the same temporary schema, with other objects in it.
  if (OidIsValid(MyProc->tempNamespaceId)) return 0;
  static std::vector<Oid> schemas;
  schemas.resize(fetch_search_path_array(nullptr, 0));
  fetch_search_path_array(schemas.data(), static_cast<int>(schemas.size()));
  Oid user_id = InvalidOid;
  // A foreign key's action is exempt from FORCE ROW LEVEL SECURITY.
  int security_context = 0;
  GetUserIdAndSecContext(&user_id, &security_context);
  return absl::HashOf(user_id, security_context, schemas, hash_plan_settings()) | 1;
}

void add_private_entry(Oid relation) {
  if (std::ranges::count(private_relations, relation) != 0) return;
  private_relations.push_back(relation);
  if (!OidIsValid(relation) || get_rel_relkind(relation) != RELKIND_PARTITIONED_TABLE) return;
  // The constraint of each partition has a copy of the key.
  has_private_partition_key = true;
  const List* family = find_all_inheritors(relation, NoLock, nullptr);
  for (int index = 1; index < list_length(family); ++index)
    private_relations.push_back(list_nth_oid(family, index));
}

/// PostgreSQL keeps the operators that it has found for a type that contains an altered row type, and for a
/// table whose parents have changed.
void reset_operator_caches(Datum /*argument*/, Oid /*relation*/) {
  CallSyscacheCallbacks(CLAOID, /*hashvalue=*/0);
  CallSyscacheCallbacks(CASTSOURCETARGET, /*hashvalue=*/0);
}

void detect_new_partitions(Datum /*argument*/, Oid relation) {
  may_lack_partitions |= has_private_partition_key &&
                         (!OidIsValid(relation) || std::ranges::count(private_relations, relation) != 0);
}

void drop_private_entries() {
  has_private_partition_key = false;
  if (std::exchange(may_lack_partitions, false)) RelationCacheInvalidate(/*debug_discard=*/false);
  for (; !private_relations.empty(); private_relations.pop_back()) {
    if (OidIsValid(private_relations.back())) {
      RelationCacheInvalidateEntry(private_relations.back());
    } else {
      CallSyscacheCallbacks(CONSTROID, /*hashvalue=*/0);
    }
  }
}

void process_utility(PlannedStmt* statement, const char* text, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  const Node* tree = statement->utilityStmt;
  const bool discards_plans =
      IsA(tree, DiscardStmt) && (castNode(DiscardStmt, tree)->target == DISCARD_PLANS ||
                                 castNode(DiscardStmt, tree)->target == DISCARD_ALL);
  (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
      statement, text, is_tree_read_only, context, parameters, environment, destination, completion);
  if (discards_plans) record_plan_discard(/*is_session_change=*/false);
}

}  // namespace

void init_plan_sharing() { previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility); }

void install_plan_hooks() {
  session_hooks.hash_environment = hash_environment;
  session_hooks.add_private_entry = add_private_entry;
  CacheRegisterRelcacheCallback(reset_operator_caches, 0);
  CacheRegisterRelcacheCallback(detect_new_partitions, 0);
}

void attach_caches() {
  StoredSession& session = *attached_session;
  // Another session's DISCARD is no invalidation of its plans, so it must not convert their literals again.
  const bool lost_plans = std::exchange(session.last_discard_count, discard_count) != discard_count;
  // Its entries here may be older than those that it has used on another backend since.
  if (std::exchange(session.last_backend_pid, MyProcPid) != MyProcPid || lost_plans)
    session.cache_owner_id = allocate_session_id();
  if (std::exchange(CacheOwnerId, session.cache_owner_id) == session.cache_owner_id) return;
  drop_private_entries();
  // PostgreSQL caches the OID that the previous session's search_path gave this setting's name.
  assign_default_text_search_config(/*newval=*/nullptr, /*extra=*/nullptr);
}

void record_plan_discard(bool is_session_change) {
  ++discard_count;
  if (attached_session == nullptr) return;
  attached_session->last_discard_count = discard_count;
  if (is_session_change) {
    CacheOwnerId = attached_session->cache_owner_id = allocate_session_id();
  } else {
    // attach_caches() gives up the plans of other backends.
    discard_literal_records();
  }
}

void watch_plan_setting(config_generic* setting) {
  if (!affects_plans(setting) || std::ranges::count(watched_settings, setting, &WatchedSetting::setting) != 0)
    return;
  watched_settings.push_back({setting, hash_setting(setting)});
}

}  // namespace baton::compute::session
