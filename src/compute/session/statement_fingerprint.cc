#include "compute/session/statement_fingerprint.h"

#include "compute/session/stored_session.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/relation.h"
#include "catalog/namespace.h"
#include "catalog/objectaddress.h"
#include "catalog/pg_amop_d.h"
#include "catalog/pg_foreign_data_wrapper_d.h"
#include "catalog/pg_foreign_server_d.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_operator_d.h"
#include "common/hashfn.h"
#include "nodes/nodeFuncs.h"
#include "nodes/plannodes.h"
#include "optimizer/optimizer.h"
#include "storage/lmgr.h"
#include "tcop/utility.h"
#include "utils/datum.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/plancache.h"
#include "utils/rel.h"
#include "utils/rls.h"
#include "utils/syscache.h"
}

namespace baton::compute::session {
namespace {

/// The text of a longer statement's query tree could exceed the 1 GB of a string.
constexpr size_t kMaxStatementBytes = 4 << 20;

/// Any change of these catalogs invalidates all plans. Each has the system cache that reports it.
constexpr std::pair<Oid, SysCacheIdentifier> kGlobalCatalogs[] = {
    {NamespaceRelationId, NAMESPACEOID},
    {OperatorRelationId, OPEROID},
    {AccessMethodOperatorRelationId, AMOPOPID},
    {ForeignServerRelationId, FOREIGNSERVEROID},
    {ForeignDataWrapperRelationId, FOREIGNDATAWRAPPEROID}};

uint64_t global_change_count = 1;

/// Omits the built-in operators, and the temporary schemas, which pooled backends create at other times.
uint64_t hash_catalog_rows(Oid catalog_id) {
  const bool has_schemas = catalog_id == NamespaceRelationId;
  ScanKeyData key;
  ScanKeyInit(&key, get_object_attnum_oid(catalog_id), BTGreaterEqualStrategyNumber, F_OIDGE,
              ObjectIdGetDatum(has_schemas ? InvalidOid : FirstNormalObjectId));
  Relation catalog = relation_open(catalog_id, AccessShareLock);
  SysScanDesc scan = systable_beginscan(catalog, get_object_oid_index(catalog_id), true, nullptr, 1, &key);
  uint64_t hash = 0;
  while (HeapTuple row = systable_getnext(scan)) {
    // Only temporary and built-in schemas can have this prefix.
    if (has_schemas &&
        strncmp(NameStr(reinterpret_cast<Form_pg_namespace>(GETSTRUCT(row))->nspname), "pg_", 3) == 0)
      continue;
    hash += hash_bytes_extended(reinterpret_cast<unsigned char*>(GETSTRUCT(row)),
                                static_cast<int>(row->t_len - row->t_data->t_hoff),
                                HeapTupleHeaderGetRawXmin(row->t_data));
  }
  systable_endscan(scan);
  relation_close(catalog, AccessShareLock);
  return hash;
}

uint64_t hash_global_catalogs() {
  static uint64_t hashed_change_count = 0;
  static uint64_t hash = 0;
  if (const uint64_t change_count = global_change_count; hashed_change_count != change_count) {
    hash = 0;
    for (const auto& [catalog_id, cache_id] : kGlobalCatalogs) hash += hash_catalog_rows(catalog_id);
    hashed_change_count = change_count;
  }
  return hash;
}

/// Calls `Visit` for each node of a query tree.
template <void (*Visit)(Node*, void*)>
bool walk_queries(Node* node, void* context) {
  if (node == nullptr) return false;
  if (IsA(node, Query))
    return query_tree_walker_impl(castNode(Query, node), walk_queries<Visit>, context,
                                  QTW_EXAMINE_RTES_BEFORE);
  Visit(node, context);
  return !IsA(node, RangeTblEntry) && expression_tree_walker_impl(node, walk_queries<Visit>, context);
}

/// Appends the id of the transaction that wrote `row`, a row of the system cache or null, and releases it.
void append_row_version(StringInfo description, HeapTuple row) {
  if (!HeapTupleIsValid(row)) return;
  appendStringInfo(description, " %u", HeapTupleHeaderGetRawXmin(row->t_data));
  ReleaseSysCache(row);
}

void append_function_versions(Node* node, void* description) {
  const auto append_version = [](Oid function_id, void* output) {
    if (function_id >= FirstUnpinnedObjectId)
      append_row_version(static_cast<StringInfo>(output), SearchSysCache1(PROCOID, function_id));
    return false;
  };
  check_functions_in_node(node, append_version, description);
}

void collect_range_relation(Node* node, void* relation_ids) {
  if (!IsA(node, RangeTblEntry)) return;
  List*& ids = *static_cast<List**>(relation_ids);
  ids = lappend_oid(ids, castNode(RangeTblEntry, node)->relid);
}

/// Returns the relations that analysis and planning have locked. A constant of the type
/// regclass takes no lock, although the transaction may have one for another reason.
List* list_range_relations(List* queries, List* plans) {
  List* relation_ids = NIL;
  for (int index = 0; index < list_length(queries); ++index) {
    Query* query = list_nth_node(Query, queries, index);
    if (query->utilityStmt != nullptr) query = UtilityContainsQuery(query->utilityStmt);
    walk_queries<collect_range_relation>(reinterpret_cast<Node*>(query), static_cast<void*>(&relation_ids));
  }
  for (int plan_index = 0; plan_index < list_length(plans); ++plan_index) {
    const List* entries = list_nth_node(PlannedStmt, plans, plan_index)->rtable;
    for (int index = 0; index < list_length(entries); ++index)
      collect_range_relation(static_cast<Node*>(list_nth(entries, index)), static_cast<void*>(&relation_ids));
  }
  return relation_ids;
}

void append_relation_version(StringInfo description, Oid relation_id, bool is_in_range_table) {
  HeapTuple row = SearchSysCache1(RELOID, relation_id);
  if (!HeapTupleIsValid(row)) return;
  // VACUUM and ANALYZE update the row in place.
  appendBinaryStringInfo(description, GETSTRUCT(row), CLASS_TUPLE_SIZE);
  append_row_version(description, row);
  if (!is_in_range_table || !CheckRelationOidLockedByMe(relation_id, AccessShareLock, /*orstronger=*/true))
    return;
  Relation relation = relation_open(relation_id, NoLock);
  for (int number = 1; number <= RelationGetNumberOfAttributes(relation); ++number)
    append_row_version(description, SearchSysCache2(ATTNUM, relation_id, number));
  appendStringInfo(description, " %s %s %s", nodeToString(RelationGetIndexList(relation)),
                   nodeToString(RelationGetStatExtList(relation)),
                   nodeToString(find_inheritance_children(relation_id, NoLock)));
  for (int index = 0; relation->trigdesc != nullptr && index < relation->trigdesc->numtriggers; ++index) {
    const Trigger& trigger = relation->trigdesc->triggers[index];
    appendStringInfo(description, " %u%c", trigger.tgoid, trigger.tgenabled);
  }
  relation_close(relation, NoLock);
}

void clear_transition_table_size(Node* node, void* /*context*/) {
  if (IsA(node, RangeTblEntry)) castNode(RangeTblEntry, node)->enrtuples = 0;
}

void append_node_summary(Node* node, void* description) {
  uint32_t summary = nodeTag(node);
  if (IsA(node, Const)) {
    const Const* constant = castNode(Const, node);
    summary = constant->consttype;
    if (!constant->constisnull)
      summary ^= datum_image_hash(constant->constvalue, constant->constbyval, constant->constlen);
  }
  appendBinaryStringInfo(static_cast<StringInfo>(description), &summary, sizeof(summary));
}

void append_queries(StringInfo description, const CachedPlanSource& source, List* queries) {
  if (strnlen(source.query_string, kMaxStatementBytes) == kMaxStatementBytes) {
    walk_queries<append_node_summary>(reinterpret_cast<Node*>(queries), description);
    return;
  }
  auto* copy = static_cast<Node*>(copyObjectImpl(queries));
  walk_queries<clear_transition_table_size>(copy, nullptr);
  appendStringInfoString(description, nodeToString(copy));
}

/// Omits the oid of the temporary schema, which a session releases whenever that schema is empty.
void append_search_path(StringInfo description) {
  const List* schema_ids = GetSearchPathMatcher(CurrentMemoryContext)->schemas;
  for (int index = 0; index < list_length(schema_ids); ++index) {
    if (const Oid schema_id = list_nth_oid(schema_ids, index); !isTempNamespace(schema_id))
      appendStringInfo(description, " %u", schema_id);
  }
  if (SessionHadTempNamespace || OidIsValid(MyProc->tempNamespaceId)) {
    appendStringInfo(description, " temporary %s",
                     strcasestr(namespace_search_path, "pg_temp") != nullptr ? namespace_search_path : "");
  }
}

}  // namespace

void install_fingerprint_callbacks() {
  for (const auto& [catalog_id, cache_id] : kGlobalCatalogs)
    CacheRegisterSyscacheCallback(cache_id, [](Datum, int, uint32) { ++global_change_count; }, 0);
}

uint64_t compute_fingerprint(const CachedPlanSource& source, List* queries, List* plans, uint64_t version) {
  List* relation_ids = NIL;
  List* other_dependencies = NIL;
  bool depends_on_role = false;
  extract_query_dependencies(reinterpret_cast<Node*>(queries), &relation_ids, &other_dependencies,
                             &depends_on_role);
  for (int index = 0; index < list_length(plans); ++index)
    relation_ids = list_concat(relation_ids, list_nth_node(PlannedStmt, plans, index)->relationOids);
  list_sort(relation_ids, list_oid_cmp);
  list_deduplicate_oid(relation_ids);
  StringInfo description = makeStringInfo();
  append_queries(description, source, queries);
  append_search_path(description);
  if (depends_on_role) appendStringInfo(description, " %u %d", GetUserId(), row_security);
  const List* range_relation_ids = list_range_relations(queries, plans);
  for (int index = 0; index < list_length(relation_ids); ++index) {
    const Oid relation_id = list_nth_oid(relation_ids, index);
    append_relation_version(description, relation_id, list_member_oid(range_relation_ids, relation_id));
  }
  walk_queries<append_function_versions>(reinterpret_cast<Node*>(queries), description);
  return hash_bytes_extended(reinterpret_cast<unsigned char*>(description->data), description->len,
                             version + hash_global_catalogs());
}

}  // namespace baton::compute::session
