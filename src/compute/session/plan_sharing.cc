#include "compute/session/plan_sharing.h"

#include <algorithm>
#include <vector>

#include "compute/session/literal_environment.h"
#include "compute/session/session_registry.h"
#include "compute/session/setting_records.h"

extern "C" {
#include "access/genam.h"
#include "access/table.h"
#include "catalog/namespace.h"
#include "catalog/objectaccess.h"
#include "catalog/objectaddress.h"
#include "catalog/pg_class_d.h"
#include "catalog/pg_collation_d.h"
#include "catalog/pg_namespace_d.h"
#include "catalog/pg_proc_d.h"
#include "catalog/pg_ts_config_d.h"
#include "catalog/pg_ts_dict_d.h"
#include "catalog/pg_type_d.h"
#include "tcop/utility.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/plancache.h"
#include "utils/syscache.h"
}

namespace baton::compute::session {
namespace {

/// In addition to the groups in affects_plans().
constexpr std::string_view kPlanSettingNames[] = {"bytea_output",
                                                  "debug_parallel_query",
                                                  "hash_mem_multiplier",
                                                  "max_parallel_workers_per_gather",
                                                  "restrict_nonsystem_relation_kind",
                                                  "work_mem",
                                                  "xmlbinary",
                                                  "xmloption"};

/// An index whose first column is the name of an object in a schema.
struct NameIndex {
  Oid catalog;
  Oid index;
};

/// PostgreSQL itself invalidates all plans when an operator changes.
constexpr NameIndex kNameIndexes[] = {
    {RelationRelationId, ClassNameNspIndexId},          {TypeRelationId, TypeNameNspIndexId},
    {ProcedureRelationId, ProcedureNameArgsNspIndexId}, {CollationRelationId, CollationNameEncNspIndexId},
    {TSConfigRelationId, TSConfigNameNspIndexId},       {TSDictionaryRelationId, TSDictionaryNameNspIndexId}};

struct NamedObject {
  NameIndex name_index;
  Oid oid;
};

struct WatchedSetting {
  config_generic* setting;
  uint64_t initial_hash;
};

/// The settings that affect plans and have ever changed in this backend.
std::vector<WatchedSetting> watched_settings;
uint64_t hashed_change_count = 0;
uint64_t settings_hash = 1;

/// The objects that the current transaction has created or renamed.
std::vector<NamedObject> named_objects;
object_access_hook_type previous_object_access_hook = nullptr;
bool is_object_access_hook_installed = false;
ProcessUtility_hook_type previous_utility_hook = nullptr;

bool affects_plans(const config_generic* setting) {
  switch (setting->group) {
    case QUERY_TUNING_METHOD:
    case QUERY_TUNING_COST:
    case QUERY_TUNING_GEQO:
    case QUERY_TUNING_OTHER:
    case CLIENT_CONN_LOCALE:
    case COMPAT_OPTIONS_PREVIOUS:
    case COMPAT_OPTIONS_OTHER:
      return true;
    case CLIENT_CONN_STATEMENT:
    case DEVELOPER_OPTIONS:
    case RESOURCES_ASYNCHRONOUS:
    case RESOURCES_MEM:
      return std::ranges::count(kPlanSettingNames, std::string_view(setting->name)) != 0;
    default:
      return false;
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

uint64_t get_plan_owner_id() { return attached_session != nullptr ? attached_session->plan_owner_id : 0; }

void stamp_plan(CachedPlanSource* source) {
  SearchPathMatcher* matcher = source->search_path;
  matcher->source = source;
  matcher->session_id = get_plan_owner_id();
  source->has_dependent_literal = source->literal_count != DependentLiteralCount;
  // A literal such as 'today' has become a constant, which would be stale for a later session.
  source->has_relative_time = std::exchange(RelativeTimeDecoded, false) && source->has_dependent_literal;
  record_literal_environment(source, source->statement_key);
  // A later session gets the same temporary schema, with other objects in it.
  const bool is_private = source->has_relative_time || OidIsValid(MyProc->tempNamespaceId);
  matcher->settings_hash = is_private ? 0 : get_plan_settings_hash();
}

bool check_plan(SearchPathMatcher* matcher) {
  if (matcher->session_id != get_plan_owner_id() && !named_objects.empty()) return false;
  if (matcher->source != nullptr && !matches_literal_environment(*matcher->source)) return false;
  if (matcher->settings_hash == get_plan_settings_hash()) {
    matcher->session_id = get_plan_owner_id();
    return true;
  }
  if (matcher->session_id != get_plan_owner_id()) return false;
  // A session keeps its plans when it changes a setting. It may now plan them under the new value.
  matcher->settings_hash = 0;
  return true;
}

void record_named_object(ObjectAccessType access, Oid catalog, Oid object, int column, void* argument) {
  if (previous_object_access_hook != nullptr)
    previous_object_access_hook(access, catalog, object, column, argument);
  if ((access != OAT_POST_CREATE && access != OAT_POST_ALTER) || column != 0) return;
  const auto* index = std::ranges::find(kNameIndexes, catalog, &NameIndex::catalog);
  if (index != std::end(kNameIndexes)) named_objects.push_back({*index, object});
}

/// Returns whether other sessions can see `object`, and another object of its kind has the same name.
bool may_hide_other_object(const NamedObject& object) {
  const Oid catalog = object.name_index.catalog;
  const int cache_id = get_object_catcache_oid(catalog);
  HeapTuple tuple = SearchSysCacheCopy1(cache_id, ObjectIdGetDatum(object.oid));
  if (tuple == nullptr) return false;
  const Datum schema = SysCacheGetAttrNotNull(cache_id, tuple, get_object_attnum_namespace(catalog));
  if (isTempOrTempToastNamespace(DatumGetObjectId(schema))) return false;

  const AttrNumber name_column = get_object_attnum_name(catalog);
  ScanKeyData key;
  ScanKeyInit(&key, name_column, BTEqualStrategyNumber, F_NAMEEQ,
              SysCacheGetAttrNotNull(cache_id, tuple, name_column));
  Relation table = table_open(catalog, AccessShareLock);
  SysScanDesc scan = systable_beginscan(table, object.name_index.index, true, nullptr, 1, &key);
  int match_count = 0;
  while (match_count < 2 && systable_getnext(scan) != nullptr) ++match_count;
  systable_endscan(scan);
  table_close(table, AccessShareLock);
  return match_count == 2;
}

/// PostgreSQL keeps a plan when a new object hides one that the plan uses, or is a better match for a
/// call. A later session must resolve the name again. Any change of a schema invalidates all plans,
/// on replicas too.
void invalidate_all_plans() {
  Relation schemas = table_open(NamespaceRelationId, AccessShareLock);
  HeapTuple tuple = SearchSysCache1(NAMESPACEOID, ObjectIdGetDatum(PG_CATALOG_NAMESPACE));
  CacheInvalidateHeapTuple(schemas, tuple, nullptr);
  ReleaseSysCache(tuple);
  table_close(schemas, AccessShareLock);
}

/// PostgreSQL discards the plans of this backend. With a new id, the session also stops using those that
/// other backends have made for it alone.
void discard_session_plans(DiscardMode target) {
  if (attached_session == nullptr || (target != DISCARD_PLANS && target != DISCARD_ALL)) return;
  clear_literal_environments();
  attached_session->plan_owner_id = allocate_session_id();
}

/// An object access hook slows down every function call and disables the cache of search paths, so it
/// is installed only from a utility statement until the end of its transaction.
void process_utility(PlannedStmt* statement, const char* text, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  const Node* tree = statement->utilityStmt;
  std::optional<DiscardMode> discard_target;
  if (IsA(tree, DiscardStmt)) discard_target = castNode(DiscardStmt, tree)->target;
  if (!IsA(tree, TransactionStmt) && !IsA(tree, VariableSetStmt) &&
      !std::exchange(is_object_access_hook_installed, true)) {
    previous_object_access_hook = std::exchange(object_access_hook, record_named_object);
  }
  (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
      statement, text, is_tree_read_only, context, parameters, environment, destination, completion);
  if (discard_target) discard_session_plans(*discard_target);
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (object_access_hook == record_named_object) {
    object_access_hook = previous_object_access_hook;
    is_object_access_hook_installed = false;
  }
  if (named_objects.empty()) return;
  if (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) {
    CommandCounterIncrement();
    if (std::ranges::any_of(named_objects, may_hide_other_object)) invalidate_all_plans();
  }
  named_objects.clear();
}

}  // namespace

void init_plan_sharing() {
  previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility);
  RegisterXactCallback(handle_transaction_event, nullptr);
}

void install_plan_hooks() {
  session_hooks.stamp_plan = stamp_plan;
  session_hooks.check_plan = check_plan;
}

void watch_plan_setting(config_generic* setting) {
  if (!affects_plans(setting) || std::ranges::count(watched_settings, setting, &WatchedSetting::setting) != 0)
    return;
  watched_settings.push_back({setting, hash_setting(setting)});
}

uint64_t get_plan_settings_hash() {
  if (hashed_change_count == SettingChangeCount) return settings_hash;
  // A setting that has its initial value contributes 0, so the sum does not depend on what is watched.
  uint64_t sum = 0;
  for (const auto& [setting, initial_hash] : watched_settings) sum += hash_setting(setting) - initial_hash;
  hashed_change_count = SettingChangeCount;
  return settings_hash = sum | 1;
}

}  // namespace baton::compute::session
