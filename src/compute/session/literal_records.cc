#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <span>

#include "compute/session/converted_literals.h"
#include "compute/session/literal_records.h"
#include "compute/session/named_statements.h"
#include "compute/session/statement_fingerprint.h"

extern "C" {
#include "catalog/pg_type_d.h"
#include "common/hashfn.h"
#include "nodes/nodeFuncs.h"
#include "tcop/tcopprot.h"
#include "utils/reanalysis_hook.h"
}

namespace baton::compute::session {
namespace {

constexpr uint64_t kUnnamedRecordKey = 0;
/// Includes the overhead of an entry in the proxy.
constexpr size_t kEntryOverheadBytes = 64;
/// An unnamed statement with a longer record is too long for the proxy's copy itself.
constexpr size_t kMaxReportedRecordBytes = 8 << 20;

/// The low bits of a record's key.
enum class RecordKind : uint8_t { kStatement, kGenericPlan, kPlanCounters };
constexpr uint64_t kKeysPerStatement = 4;
/// No statement has this key. Its record exists once the session has had a temporary schema.
constexpr uint64_t kTemporarySchemaKey = kKeysPerStatement - 1;

/// It omits the count of generic plans, which changes with every execution and affects no choice.
struct CounterRecord {
  uint64_t function_version = 0;
  double generic_cost = -1;
  double total_custom_cost = 0;
  int64_t custom_plan_count = 0;
};

absl::flat_hash_set<uint64_t> changed_keys;
/// Those of `changed_keys` whose named statement was deallocated.
absl::flat_hash_set<uint64_t> deallocated_keys;

uint64_t make_record_key(uint64_t statement_key, RecordKind kind) {
  return statement_key * kKeysPerStatement + static_cast<uint64_t>(kind);
}

/// Returns 0 for a record that the proxy does not get.
size_t get_entry_bytes(std::string_view record) {
  return record.empty() || record.size() > kMaxReportedRecordBytes ? 0 : record.size() + kEntryOverheadBytes;
}

std::string_view get_record(uint64_t key) {
  const auto found = attached_session->literal_records.find(key);
  return found != attached_session->literal_records.end() ? found->second : std::string_view();
}

void store_record(uint64_t key, std::string_view record) {
  attached_session->literal_record_bytes += get_entry_bytes(record) - get_entry_bytes(get_record(key));
  if (record.empty()) {
    attached_session->literal_records.erase(key);
  } else {
    attached_session->literal_records.insert_or_assign(key, SharedString(record));
  }
}

void update_record(uint64_t key, std::string_view record) {
  if (record == get_record(key)) return;
  store_record(key, record);
  changed_keys.insert(key);
}

bool has_insertion_from_query(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  if (!IsA(node, InsertStmt) && !IsA(node, SelectStmt) && !IsA(node, UpdateStmt) && !IsA(node, DeleteStmt) &&
      !IsA(node, MergeStmt) && !IsA(node, WithClause) && !IsA(node, CommonTableExpr) && !IsA(node, List))
    return false;
  const Node* source = IsA(node, InsertStmt) ? castNode(InsertStmt, node)->selectStmt : nullptr;
  return (source != nullptr && castNode(SelectStmt, source)->valuesLists == NIL) ||
         raw_expression_tree_walker_impl(node, has_insertion_from_query, nullptr);
}

/// Returns the queries that any later analysis of `source` builds. Sends no notice a second time.
List* analyze_with_inferred_types(const CachedPlanSource& source, const Oid* types, int type_count) {
  const int message_level = std::exchange(client_min_messages, ERROR);
  List* volatile queries = NIL;
  PG_TRY();
  queries = pg_analyze_and_rewrite_fixedparams(static_cast<RawStmt*>(copyObjectImpl(source.raw_parse_tree)),
                                               source.query_string, types, type_count, nullptr);
  PG_FINALLY();
  client_min_messages = message_level;
  PG_END_TRY();
  return queries;
}

List* analyze_new_statement(CachedPlanSource* source, RawStmt* statement, Oid** types, int* type_count) {
  const RecordedAnalysis analysis = analyze_with_record(
      AnalysisKind::kStatement, {}, statement,
      [&](void*) {
        return pg_analyze_and_rewrite_varparams(statement, source->query_string, types, type_count, nullptr);
      },
      [&](List* queries) {
        // INSERT moves a parameter out of its SELECT only while that parameter's type is unknown.
        if (*type_count > 0 && has_insertion_from_query(source->raw_parse_tree->stmt, nullptr) &&
            std::ranges::count(std::span(*types, *type_count), UNKNOWNOID) == 0)
          queries = analyze_with_inferred_types(*source, *types, *type_count);
        return compute_fingerprint(*source, queries, NIL, /*version=*/0);
      });
  source->literals.first_record = analysis.record.data();
  source->literals.first_record_bytes = analysis.record.size();
  return analysis.queries;
}

List* analyze_without_record(const CachedPlanSource& source, RawStmt* statement,
                             QueryEnvironment* environment) {
  if (source.parserSetup != nullptr) {
    return pg_analyze_and_rewrite_withcb(statement, source.query_string, source.parserSetup,
                                         source.parserSetupArg, environment);
  }
  return pg_analyze_and_rewrite_fixedparams(statement, source.query_string, source.param_types,
                                            source.num_params, environment);
}

void record_unnamed_statement(CachedPlanSource* source) {
  if (attached_session == nullptr) return;
  update_record(make_record_key(kUnnamedRecordKey, RecordKind::kStatement), get_first_record(*source));
  discard_plan_records(kUnnamedRecordKey);
}

bool identify_unnamed_source(const CachedPlanSource* source, ExpressionIdentity* identity) {
  *identity = {.key = kUnnamedRecordKey};
  return source == unnamed_stmt_psrc ||
         (identify_expression_hook != nullptr && identify_expression_hook(source, identity));
}

bool identify_source(const CachedPlanSource* source, ExpressionIdentity* identity) {
  return identify_unnamed_source(source, identity) || identify_named_statement(source, identity);
}

void save_plan_counters(CachedPlanSource* source) {
  ExpressionIdentity identity = {};
  if (attached_session == nullptr || !identify_source(source, &identity)) return;
  const CounterRecord counters = {identity.function_version, source->generic_cost, source->total_custom_cost,
                                  source->num_custom_plans};
  if (counters.custom_plan_count != 0)
    update_record(make_record_key(identity.key, RecordKind::kPlanCounters), view_bytes(counters));
}

/// Call it when `source` becomes the session's own.
void load_plan_counters(CachedPlanSource* source, ExpressionIdentity identity, bool is_named) {
  const std::string_view record = get_record(make_record_key(identity.key, RecordKind::kPlanCounters));
  CounterRecord counters;
  if (!record.empty() && EntryReader(record).read_value<uint64_t>() == identity.function_version) {
    counters = EntryReader(record).read_value<CounterRecord>();
    source->literals.has_planned_literals = true;
  } else if (is_named || !source->literals.has_planned_literals) {
    return;
  }
  source->generic_cost = counters.generic_cost;
  source->total_custom_cost = counters.total_custom_cost;
  source->num_custom_plans = counters.custom_plan_count;
}

/// Allows the session to use another session's plan only if that has the session's own values.
bool try_adopt_plan(CachedPlanSource* source) {
  const CachedLiterals& literals = source->literals;
  const bool has_literals = literals.statement_record_hash != 0 || literals.has_planned_literals;
  if (attached_session == nullptr || (!has_literals && attached_session->literal_records.empty()))
    return true;
  ExpressionIdentity identity = {};
  const auto has_record = [&](RecordKind kind, uint64_t hash) {
    return hash_literal_record(get_record(make_record_key(identity.key, kind))) == hash;
  };
  const bool is_named = identify_named_statement(source, &identity);
  bool is_adopted = !has_literals;
  if (is_named || identify_unnamed_source(source, &identity)) {
    load_plan_counters(source, identity, is_named);
    // get_cached_statement() has compared the record of a named statement.
    is_adopted =
        (is_named || has_record(RecordKind::kStatement, literals.statement_record_hash)) &&
        (source->gplan == nullptr || has_record(RecordKind::kGenericPlan, literals.plan_record_hash));
  }
  if (!is_adopted) source->stamp.owner_id = 0;
  return is_adopted;
}

List* analyze_for_session(CachedPlanSource* source, RawStmt* statement, QueryEnvironment* environment,
                          bool was_owned) {
  ExpressionIdentity identity = {};
  const bool is_named = identify_named_statement(source, &identity);
  if (!is_named && !identify_unnamed_source(source, &identity))
    return analyze_without_record(*source, statement, environment);
  // The session's own plan becomes invalid exactly when that of a dedicated backend would.
  if (was_owned) update_record(make_record_key(identity.key, RecordKind::kGenericPlan), {});
  if (!was_owned) load_plan_counters(source, identity, is_named);
  if (is_named) return analyze_named_statement(source, statement, environment, was_owned);
  const uint64_t key = make_record_key(identity.key, RecordKind::kStatement);
  const RecordedAnalysis analysis = analyze_statement(
      *source, statement, environment, was_owned ? "" : get_record(key), identity.function_version);
  update_record(key, analysis.record);
  source->literals.statement_record_hash = hash_literal_record(analysis.record);
  return analysis.queries;
}

List* analyze_cached_statement(CachedPlanSource* source, RawStmt* statement, QueryEnvironment* environment,
                               bool was_owned) {
  if (attached_session == nullptr) return analyze_without_record(*source, statement, environment);
  // After an error, such as a lock timeout, the session still lacks its own plan.
  if (!was_owned) source->stamp.owner_id = 0;
  List* queries = analyze_for_session(source, statement, environment, was_owned);
  source->stamp.owner_id = CacheOwnerId;
  return queries;
}

List* build_plan(CachedPlanSource* source, List* queries, ParamListInfo parameters) {
  const auto plan_queries = [&](void* input) {
    return pg_plan_queries(static_cast<List*>(input), source->query_string, source->cursor_options,
                           parameters);
  };
  ExpressionIdentity identity = {};
  const auto is_identified = [&] {
    return attached_session != nullptr && identify_source(source, &identity);
  };
  if (parameters != nullptr || !is_identified()) {
    const uint64_t initial_count = get_conversion_count();
    List* plans = plan_queries(queries);
    source->literals.has_planned_literals |= get_conversion_count() != initial_count && is_identified();
    return plans;
  }
  const uint64_t key = make_record_key(identity.key, RecordKind::kGenericPlan);
  uint64_t initial_xmin_sum = InlinedXminSum;
  const RecordedAnalysis analysis = analyze_with_record(
      AnalysisKind::kGenericPlan, get_record(key), queries, plan_queries, [&](List* plans) {
        const uint64_t xmin_sum = InlinedXminSum - std::exchange(initial_xmin_sum, InlinedXminSum);
        return compute_fingerprint(*source, source->query_list, plans,
                                   hash_combine64(identity.function_version, xmin_sum));
      });
  update_record(key, analysis.record);
  source->literals.plan_record_hash = hash_literal_record(analysis.record);
  source->literals.is_plan_replayed = analysis.is_replayed;
  source->literals.has_planned_literals |= !analysis.record.empty();
  return analysis.queries;
}

}  // namespace

void install_literal_record_hooks() {
  install_literal_hooks();
  install_fingerprint_callbacks();
  first_analysis_hook = analyze_new_statement;
  reanalysis_hook = analyze_cached_statement;
  cached_plan_hook = build_plan;
  plan_counters_hook = save_plan_counters;
  plan_adoption_hook = try_adopt_plan;
  unnamed_statement_hook = record_unnamed_statement;
}

std::string_view get_first_record(const CachedPlanSource& source) {
  return {source.literals.first_record, source.literals.first_record_bytes};
}

RecordedAnalysis analyze_statement(const CachedPlanSource& source, RawStmt* statement,
                                   QueryEnvironment* environment, std::string_view record,
                                   uint64_t function_version) {
  return analyze_with_record(
      AnalysisKind::kStatement, record, statement,
      [&](void* input) { return analyze_without_record(source, static_cast<RawStmt*>(input), environment); },
      [&](List* queries) { return compute_fingerprint(source, queries, NIL, function_version); });
}

void restore_literal_record(std::string_view key, std::string_view record) {
  const auto record_key = EntryReader(key).read_value<uint64_t>();
  store_record(record_key, record);
  if (record_key == kTemporarySchemaKey) record_temporary_schema();
}

void record_temporary_schema() {
  SessionHadTempNamespace = attached_session->had_temporary_schema = true;
  update_record(kTemporarySchemaKey, "1");
}

void discard_literal_records() {
  auto& records = attached_session->literal_records;
  for (auto record = records.begin(); record != records.end();) {
    // PostgreSQL keeps the counters too.
    const uint64_t key = (record++)->first;
    if (static_cast<RecordKind>(key % kKeysPerStatement) != RecordKind::kPlanCounters &&
        key != kTemporarySchemaKey)
      update_record(key, {});
  }
  discard_named_literal_records();
}

void discard_plan_records(uint64_t statement_key) {
  for (const RecordKind kind : {RecordKind::kGenericPlan, RecordKind::kPlanCounters}) {
    const uint64_t key = make_record_key(statement_key, kind);
    if (statement_key != kUnnamedRecordKey && !get_record(key).empty()) deallocated_keys.insert(key);
    update_record(key, {});
  }
}

void peek_literal_records(ChangeVisitor visit_change) {
  for (const uint64_t key : changed_keys) {
    // A commit record omits the unnamed statement.
    if (key / kKeysPerStatement == kUnnamedRecordKey) continue;
    const std::string_view record = get_record(key);
    visit_change(make_key(EntryKind::kLiteralRecord, view_bytes(key)),
                 record.empty() ? std::nullopt : std::optional(record));
  }
}

void report_literal_records(ChangeVisitor visit_change, ReportMode mode) {
  if (changed_keys.empty()) return;
  if (mode == ReportMode::kPeek) {
    // With an outdated record, the next compute converts the literals again. But that of a deallocated
    // statement could match a later statement with its name.
    for (const uint64_t key : deallocated_keys)
      visit_change(make_key(EntryKind::kLiteralRecord, view_bytes(key)), std::nullopt);
    return;
  }
  for (const uint64_t key : changed_keys) {
    const std::string_view record = get_record(key);
    visit_change(make_key(EntryKind::kLiteralRecord, view_bytes(key)),
                 get_entry_bytes(record) == 0 ? std::nullopt : std::optional(record));
  }
  detach_literal_records();
}

void detach_literal_records() {
  if (!changed_keys.empty()) changed_keys = deallocated_keys = {};
}

}  // namespace baton::compute::session
