#include "compute/session/converted_literals.h"

#include <absl/functional/function_ref.h>

#include "compute/session/stored_session.h"

extern "C" {
#include "access/htup_details.h"
#include "access/relation.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_proc_d.h"
#include "common/hashfn.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "storage/lmgr.h"
#include "tcop/tcopprot.h"
#include "utils/datum.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/reanalysis_hook.h"
#include "utils/rel.h"
#include "utils/resowner.h"
#include "utils/rls.h"
#include "utils/syscache.h"
}

// A record is a RecordHeader, then the value of each setting of kSettingNames with a zero byte.

namespace baton::compute::session {
namespace {

/// The settings that PostgreSQL's input functions and its analysis of `= NULL` read.
constexpr const char* kSettingNames[] = {
    "DateStyle",   "IntervalStyle", "TimeZone",  "timezone_abbreviations",
    "lc_monetary", "array_nulls",   "xmloption", "transform_null_equals"};
/// The text of a longer statement's query tree could exceed the 1 GB of a string.
constexpr size_t kMaxStatementBytes = 4 << 20;

struct RecordHeader {
  uint64_t fingerprint;
  /// 0 if no literal has read the time.
  TimestampTz time;
};

/// Lists the literals that are known to have the same value under all settings.
bool is_independent_of_settings(Oid type, const char* text) {
  Oid input_function = InvalidOid;
  Oid element_type = InvalidOid;
  getTypeInputInfo(type, &input_function, &element_type);
  switch (input_function) {
    case F_ENUM_IN:
    case F_REGCLASSIN:
    case F_REGCONFIGIN:
      return true;
    case F_INTERVAL_IN:
      // IntervalStyle affects only the meaning of a minus sign.
      return strchr(text, '-') == nullptr;
    case F_ARRAY_IN:
      return strcasestr(text, "null") == nullptr && is_independent_of_settings(element_type, text);
    default:
      return func_volatile(input_function) == PROVOLATILE_IMMUTABLE;
  }
}

void count_literal(Oid type, const char* text) {
  if (!is_independent_of_settings(type, text)) ++LiteralInputCount.setting_count;
}

const char* get_setting(const char* name) {
  return GetConfigOption(name, /*missing_ok=*/false, /*restrict_privileged=*/false);
}

bool has_current_settings(EntryReader settings) {
  for (const char* name : kSettingNames) {
    if (strcmp(settings.read_text(), get_setting(name)) != 0) return false;
  }
  return true;
}

/// The changes last until the current nesting level of settings ends.
void apply_settings(EntryReader settings) {
  for (const char* name : kSettingNames) {
    if (const char* value = settings.read_text(); strcmp(value, get_setting(name)) != 0)
      set_config_option(name, value, PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, ERROR, false);
  }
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

/// The result is equal in all processes, and changes when PostgreSQL would invalidate the plan of `queries`
/// for their own objects, for the relations of `plans` or for the search path.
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
  for (int index = 0; index < list_length(relation_ids); ++index)
    append_relation_version(description, list_nth_oid(relation_ids, index));
  walk_queries<append_function_versions>(reinterpret_cast<Node*>(queries), description);
  return hash_bytes_extended(reinterpret_cast<unsigned char*>(description->data), description->len, version);
}

/// Calls `analyze` with `time` and `settings`. Returns nothing if the statement is invalid with them,
/// as it can be when DDL has changed the type of a literal.
std::optional<List*> try_analyze_statement(absl::FunctionRef<List*()> analyze, TimestampTz time,
                                           EntryReader settings) {
  MemoryContext memory_context = CurrentMemoryContext;
  ResourceOwner resource_owner = CurrentResourceOwner;
  List* volatile queries = NIL;
  ErrorData* volatile error = nullptr;
  BeginInternalSubTransaction(nullptr);
  MemoryContextSwitchTo(memory_context);
  // With exit_on_error, an error would be fatal instead of being caught.
  const bool exits_on_error = std::exchange(ExitOnAnyError, false);
  const TimestampTz previous_time = std::exchange(LiteralTime, time);
  PG_TRY();
  {
    const int nesting_level = NewGUCNestLevel();
    apply_settings(settings);
    queries = analyze();
    AtEOXact_GUC(/*isCommit=*/true, nesting_level);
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
  LiteralTime = previous_time;
  if (error == nullptr) return static_cast<List*>(queries);
  // Cancellations, timeouts and deadlocks do not depend on the literals.
  const int category = ERRCODE_TO_CATEGORY(error->sqlerrcode);
  if (category == ERRCODE_DATA_EXCEPTION || category == ERRCODE_SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION)
    return std::nullopt;
  if (exits_on_error) ThrowErrorData(error);
  ReThrowError(error);
}

/// Takes the result of an analysis, and LiteralInputCount from before it.
using FingerprintFunction = absl::FunctionRef<uint64_t(List*, LiteralInputCounts)>;

/// `initial_counts` is LiteralInputCount from before the analysis that gave `queries`.
std::string_view make_record(List* queries, LiteralInputCounts initial_counts,
                             FingerprintFunction get_fingerprint) {
  if (LiteralInputCount.setting_count == initial_counts.setting_count) return {};
  const bool has_read_time = LiteralInputCount.time_count != initial_counts.time_count;
  const RecordHeader header = {.fingerprint = get_fingerprint(queries, initial_counts),
                               .time = has_read_time ? GetCurrentTransactionStartTimestamp() : 0};
  StringInfo record = makeStringInfo();
  appendBinaryStringInfo(record, &header, sizeof(header));
  for (const char* name : kSettingNames) {
    const char* value = get_setting(name);
    appendBinaryStringInfo(record, value, static_cast<int>(strlen(value)) + 1);
  }
  return {record->data, static_cast<size_t>(record->len)};
}

/// `analyze` may modify its argument, which is `input` or a copy.
RecordedAnalysis apply_record(std::string_view record, void* input, absl::FunctionRef<List*(void*)> analyze,
                              FingerprintFunction get_fingerprint) {
  if (!record.empty()) {
    // The analysis can run a domain's check, whose statements may change the stored records.
    record = {static_cast<char*>(memcpy(palloc(record.size()), record.data(), record.size())), record.size()};
    EntryReader reader(record);
    const auto header = reader.read_value<RecordHeader>();
    if (header.time != 0 || !has_current_settings(reader)) {
      const LiteralInputCounts initial_counts = LiteralInputCount;
      const std::optional<List*> queries =
          try_analyze_statement([&] { return analyze(copyObjectImpl(input)); }, header.time, reader);
      if (queries && get_fingerprint(*queries, initial_counts) == header.fingerprint)
        return {*queries, record};
    }
  }
  const LiteralInputCounts initial_counts = LiteralInputCount;
  List* queries = analyze(input);
  return {queries, make_record(queries, initial_counts, get_fingerprint)};
}

}  // namespace

void install_literal_hook() { literal_hook = count_literal; }

std::string_view make_literal_record(const CachedPlanSource& source) {
  return make_record(source.query_list, source.initial_input_counts, [&](List* queries, LiteralInputCounts) {
    return compute_fingerprint(source, queries, NIL, /*version=*/0);
  });
}

List* analyze_statement(const CachedPlanSource& source, RawStmt* statement, QueryEnvironment* environment) {
  if (source.parserSetup != nullptr) {
    return pg_analyze_and_rewrite_withcb(statement, source.query_string, source.parserSetup,
                                         source.parserSetupArg, environment);
  }
  return pg_analyze_and_rewrite_fixedparams(statement, source.query_string, source.param_types,
                                            source.num_params, environment);
}

RecordedAnalysis analyze_with_literal_record(const CachedPlanSource& source, RawStmt* statement,
                                             QueryEnvironment* environment, std::string_view record,
                                             uint64_t function_version) {
  return apply_record(
      record, statement,
      [&](void* input) { return analyze_statement(source, static_cast<RawStmt*>(input), environment); },
      [&](List* queries, LiteralInputCounts) {
        return compute_fingerprint(source, queries, NIL, function_version);
      });
}

RecordedAnalysis plan_with_literal_record(const CachedPlanSource& source, List* queries,
                                          std::string_view record, uint64_t statement_version) {
  return apply_record(
      record, queries,
      [&](void* input) {
        return pg_plan_queries(static_cast<List*>(input), source.query_string, source.cursor_options,
                               nullptr);
      },
      [&](List* plans, LiteralInputCounts initial_counts) {
        const uint64_t inlined_xmin_sum =
            LiteralInputCount.inlined_xmin_sum - initial_counts.inlined_xmin_sum;
        return compute_fingerprint(source, source.query_list, plans,
                                   hash_combine64(statement_version, inlined_xmin_sum));
      });
}

}  // namespace baton::compute::session
