#include "compute/session/converted_literals.h"

#include <absl/container/flat_hash_map.h>

#include "compute/session/stored_session.h"

extern "C" {
#include "access/htup_details.h"
#include "access/relation.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_type_d.h"
#include "common/hashfn.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "storage/lmgr.h"
#include "tcop/tcopprot.h"
#include "utils/lsyscache.h"
#include "utils/plancache.h"
#include "utils/rel.h"
#include "utils/resowner.h"
#include "utils/rls.h"
#include "utils/syscache.h"
}

// A record is the fingerprint, then the location and the text of each literal.

namespace baton::compute::session {
namespace {

/// By the literal's location in the statement's text. It omits literals that were converted to several types.
absl::flat_hash_map<int, const Const*> constants;
absl::flat_hash_map<int, const char*> recorded_texts;

/// Calls `Visit` for each node of a query tree.
template <void (*Visit)(Node*, void*)>
bool walk_queries(Node* node, void* context) {
  if (node == nullptr) return false;
  if (IsA(node, Query)) return query_tree_walker_impl(castNode(Query, node), walk_queries<Visit>, context, 0);
  Visit(node, context);
  return expression_tree_walker_impl(node, walk_queries<Visit>, context);
}

/// Calls `Visit` for each string literal of a raw parse tree.
template <void (*Visit)(A_Const*, void*)>
bool walk_literals(Node* node, void* context) {
  if (node == nullptr) return false;
  if (!IsA(node, A_Const)) return raw_expression_tree_walker_impl(node, walk_literals<Visit>, context);
  if (A_Const* literal = castNode(A_Const, node); !literal->isnull && IsA(&literal->val, String))
    Visit(literal, context);
  return false;
}

bool is_temporal_type(Oid type) {
  if (!OidIsValid(type)) return false;
  switch (type = getBaseType(type)) {
    case DATEOID:
    case INTERVALOID:
    case TIMEOID:
    case TIMESTAMPOID:
    case TIMESTAMPTZOID:
    case TIMETZOID:
      return true;
    default:
      break;
  }
  if (const char kind = get_typtype(type); kind == TYPTYPE_RANGE || kind == TYPTYPE_MULTIRANGE)
    return is_temporal_type(kind == TYPTYPE_RANGE ? get_range_subtype(type) : get_multirange_range(type));
  return is_temporal_type(get_element_type(type));
}

void add_constant(Node* node, void* /*context*/) {
  if (!IsA(node, Const)) return;
  const Const* constant = castNode(Const, node);
  if (constant->location < 0 || constant->constisnull || !is_temporal_type(constant->consttype)) return;
  constants.try_emplace(constant->location, constant);
}

void remove_ambiguous_constant(Node* node, void* /*context*/) {
  if (!IsA(node, Const)) return;
  const Const* constant = castNode(Const, node);
  const auto found = constants.find(constant->location);
  if (found != constants.end() && found->second->consttype != constant->consttype) constants.erase(found);
}

const char* format_in_iso_style(const Const& constant) {
  Oid output_function = InvalidOid;
  bool is_varlena = false;
  getTypeOutputInfo(constant.consttype, &output_function, &is_varlena);
  const int date_style = std::exchange(DateStyle, USE_ISO_DATES);
  const int interval_style = std::exchange(IntervalStyle, INTSTYLE_ISO_8601);
  const char* volatile text = nullptr;
  PG_TRY();
  {
    text = OidOutputFunctionCall(output_function, constant.constvalue);
  }
  PG_FINALLY();
  {
    DateStyle = date_style;
    IntervalStyle = interval_style;
  }
  PG_END_TRY();
  return text;
}

void append_literal(A_Const* literal, void* record) {
  const auto found = constants.find(literal->location);
  if (found == constants.end()) return;
  // IntervalStyle affects only the meaning of a minus sign.
  if (found->second->consttype == INTERVALOID && strchr(literal->val.sval.sval, '-') == nullptr) return;
  const char* text = format_in_iso_style(*found->second);
  if (strcmp(text, literal->val.sval.sval) == 0) return;
  appendBinaryStringInfo(static_cast<StringInfo>(record), &literal->location, sizeof(literal->location));
  appendBinaryStringInfo(static_cast<StringInfo>(record), text, static_cast<int>(strlen(text)) + 1);
}

void replace_literal(A_Const* literal, void* /*context*/) {
  if (const auto found = recorded_texts.find(literal->location); found != recorded_texts.end())
    literal->val.sval.sval = pstrdup(found->second);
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

void append_relation_version(StringInfo description, Oid relation_id) {
  HeapTuple row = SearchSysCache1(RELOID, relation_id);
  if (!HeapTupleIsValid(row)) return;
  // VACUUM and ANALYZE update the row in place.
  appendBinaryStringInfo(description, GETSTRUCT(row), CLASS_TUPLE_SIZE);
  append_row_version(description, row);
  // A constant of the type regclass takes no lock.
  if (!CheckRelationOidLockedByMe(relation_id, AccessShareLock, /*orstronger=*/true)) return;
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

/// The result is equal in all processes, and changes when PostgreSQL would invalidate the plan of `queries`
/// for their own objects or for the search path.
uint64_t compute_fingerprint(List* queries) {
  List* relation_ids = NIL;
  List* other_dependencies = NIL;
  bool depends_on_role = false;
  extract_query_dependencies(reinterpret_cast<Node*>(queries), &relation_ids, &other_dependencies,
                             &depends_on_role);
  StringInfo description = makeStringInfo();
  appendStringInfo(description, "%s %s %d", nodeToString(queries),
                   nodeToString(GetSearchPathMatcher(CurrentMemoryContext)->schemas),
                   SessionHadTempNamespace || OidIsValid(MyProc->tempNamespaceId));
  if (depends_on_role) appendStringInfo(description, " %u %d", GetUserId(), row_security);
  for (int index = 0; index < list_length(relation_ids); ++index)
    append_relation_version(description, list_nth_oid(relation_ids, index));
  walk_queries<append_function_versions>(reinterpret_cast<Node*>(queries), description);
  return hash_bytes_extended(reinterpret_cast<unsigned char*>(description->data), description->len, 0);
}

/// Returns nothing if `statement` is invalid, as it can be when DDL has changed the type of a replaced
/// literal.
std::optional<List*> try_analyze_statement(RawStmt* statement, const CachedPlanSource& source,
                                           QueryEnvironment* environment) {
  MemoryContext memory_context = CurrentMemoryContext;
  ResourceOwner resource_owner = CurrentResourceOwner;
  List* volatile queries = NIL;
  ErrorData* volatile error = nullptr;
  BeginInternalSubTransaction(nullptr);
  MemoryContextSwitchTo(memory_context);
  // With exit_on_error, an error would be fatal instead of being caught.
  const bool exits_on_error = std::exchange(ExitOnAnyError, false);
  PG_TRY();
  {
    queries = pg_analyze_and_rewrite_fixedparams(statement, source.query_string, source.param_types,
                                                 source.num_params, environment);
    ReleaseCurrentSubTransaction();
  }
  PG_CATCH();
  {
    MemoryContextSwitchTo(memory_context);
    error = CopyErrorData();
    FlushErrorState();
    RollbackAndReleaseCurrentSubTransaction();
  }
  PG_END_TRY();
  MemoryContextSwitchTo(memory_context);
  CurrentResourceOwner = resource_owner;
  ExitOnAnyError = exits_on_error;
  if (error == nullptr) return static_cast<List*>(queries);
  // Cancellations, timeouts and deadlocks do not depend on the literals.
  const int category = ERRCODE_TO_CATEGORY(error->sqlerrcode);
  if (category == ERRCODE_DATA_EXCEPTION || category == ERRCODE_SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION)
    return std::nullopt;
  if (exits_on_error) ThrowErrorData(error);
  ReThrowError(error);
}

}  // namespace

std::string_view make_literal_record(RawStmt* statement, List* queries) {
  // PostgreSQL can walk the raw parse trees of only these statements.
  if (statement == nullptr || !(IsA(statement->stmt, SelectStmt) || IsA(statement->stmt, InsertStmt) ||
                                IsA(statement->stmt, UpdateStmt) || IsA(statement->stmt, DeleteStmt) ||
                                IsA(statement->stmt, MergeStmt)))
    return {};
  constants.clear();
  walk_queries<add_constant>(reinterpret_cast<Node*>(queries), nullptr);
  if (constants.empty()) return {};
  walk_queries<remove_ambiguous_constant>(reinterpret_cast<Node*>(queries), nullptr);
  StringInfo record = makeStringInfo();
  appendStringInfoSpaces(record, sizeof(uint64_t));
  walk_literals<append_literal>(statement->stmt, record);
  if (record->len == sizeof(uint64_t)) return {};
  const uint64_t fingerprint = compute_fingerprint(queries);
  std::memcpy(record->data, &fingerprint, sizeof(fingerprint));
  return {record->data, static_cast<size_t>(record->len)};
}

std::optional<List*> analyze_with_literal_record(const CachedPlanSource& source, std::string_view record,
                                                 QueryEnvironment* environment) {
  EntryReader reader(record);
  const auto fingerprint = reader.read_value<uint64_t>();
  recorded_texts.clear();
  while (!reader.is_at_end()) {
    const int location = reader.read_value<int>();
    recorded_texts[location] = reader.read_text();
  }
  auto* statement = static_cast<RawStmt*>(copyObjectImpl(source.raw_parse_tree));
  walk_literals<replace_literal>(statement->stmt, nullptr);
  const std::optional<List*> queries = try_analyze_statement(statement, source, environment);
  return queries && compute_fingerprint(*queries) == fingerprint ? queries : std::nullopt;
}

}  // namespace baton::compute::session
