#include <absl/container/flat_hash_set.h>

#include "compute/session/converted_literals.h"
#include "compute/session/literal_records.h"
#include "compute/session/named_statements.h"
#include "compute/session/plan_cache.h"
#include "compute/session/statement_definition.h"

extern "C" {
#include "commands/prepare.h"
#include "common/hashfn.h"
#include "parser/parser.h"
#include "tcop/tcopprot.h"
#include "utils/plancache.h"
#include "utils/reanalysis_hook.h"
}

namespace baton::compute::session {
namespace {

absl::flat_hash_set<std::string> changed_names;
/// The statements with a new literal record. Commit records and partial replies omit them: with an outdated
/// record, the next compute converts the literals again.
absl::flat_hash_set<std::string> reanalyzed_names;

/// The statement whose counters PostgreSQL currently updates in `counted_source`. Each session has
/// its own, so that no other session's parameters decide between its custom and generic plans.
StoredStatement* counted_statement = nullptr;
const char* counted_name = nullptr;
CachedPlanSource* counted_source = nullptr;

/// A Query message is parsed as a whole, before a SET in it takes effect.
bool had_standard_strings_at_request_start = true;

/// Call it before the map of statements or the plan cache changes.
void save_counters() {
  if (counted_statement == nullptr) return;
  std::exchange(counted_statement, nullptr)->counters = {
      counted_source->generic_cost, counted_source->total_custom_cost, counted_source->num_custom_plans,
      counted_source->num_generic_plans};
}

void load_counters(const PlanCounters& counters, CachedPlanSource* source) {
  source->generic_cost = counters.generic_cost;
  source->total_custom_cost = counters.total_custom_cost;
  source->num_custom_plans = counters.custom_plan_count;
  source->num_generic_plans = counters.generic_plan_count;
}

/// PostgreSQL ignores the rest of a longer name.
std::string_view truncate_name(const char* name) { return {name, strnlen(name, NAMEDATALEN - 1)}; }

/// The result is equal in all processes.
uint64_t compute_statement_key(std::string_view name) {
  return hash_bytes_extended(reinterpret_cast<const unsigned char*>(name.data()),
                             static_cast<int>(name.size()), 0);
}

std::string_view get_definition(const StoredStatement& statement) {
  return std::string_view(statement.entry)
      .substr(0, statement.literal_record_offset)
      .substr(sizeof(TimestampTz));
}

std::string_view get_literal_record(const StoredStatement& statement) {
  return std::string_view(statement.entry).substr(statement.literal_record_offset);
}

StoredStatement make_stored_statement(std::string_view entry) {
  EntryReader reader(entry);
  reader.read_value<TimestampTz>();
  const std::string_view definition = reader.read_bytes(get_definition_size(reader.get_remaining()));
  attached_session->statement_bytes += entry.size();
  return {.number = ++attached_session->last_statement_number,
          .digest = compute_statement_digest(definition),
          .entry = SharedString(entry),
          .literal_record_offset = sizeof(TimestampTz) + definition.size(),
          .literal_record_hash = hash_literal_record(reader.get_remaining())};
}

void set_literal_record(std::string_view name, StoredStatement& statement, std::string_view record) {
  if (record == get_literal_record(statement)) return;
  const size_t previous_bytes = statement.entry.size();
  statement.entry.replace(statement.literal_record_offset, SharedString::npos, record);
  attached_session->statement_bytes += statement.entry.size() - previous_bytes;
  statement.literal_record_hash = hash_literal_record(record);
  reanalyzed_names.emplace(std::string(name));
}

void store_statement(const char* name, CachedPlanSource* source, bool is_from_sql) {
  if (attached_session->statements.contains(truncate_name(name))) {
    ereport(ERROR, errcode(ERRCODE_DUPLICATE_PSTATEMENT),
            errmsg("prepared statement \"%s\" already exists", name));
  }
  const bool is_top_level_prepare =
      is_from_sql && debug_query_string != nullptr && strcmp(debug_query_string, source->query_string) == 0;
  static std::string entry;
  entry.clear();
  append_value(entry, GetCurrentStatementStartTimestamp());
  append_statement_definition(entry, *source,
                              {is_from_sql, is_top_level_prepare ? had_standard_strings_at_request_start
                                                                 : standard_conforming_strings});
  entry.append(get_first_record(*source));
  StoredStatement statement = make_stored_statement(entry);

  save_counters();
  add_cached_statement(statement, source);
  attached_session->statements.emplace(SharedString(truncate_name(name)), std::move(statement));
  changed_names.emplace(std::string(truncate_name(name)));
}

PreparedStatement* make_prepared_statement(std::string_view name, CachedPlanSource* source) {
  auto* statement = palloc0_object(PreparedStatement);
  name.copy(statement->stmt_name, NAMEDATALEN - 1);
  statement->plansource = source;
  return statement;
}

void* fetch_statement(const char* name) {
  const auto stored = attached_session->statements.find(truncate_name(name));
  if (stored == attached_session->statements.end()) return nullptr;
  StoredStatement& statement = stored->second;
  if (counted_statement != &statement) {
    save_counters();
    counted_source = get_cached_statement(statement, get_definition(statement));
    // PostgreSQL computes the cost only when it builds the generic plan.
    if (counted_source->gplan != nullptr) statement.counters.generic_cost = counted_source->generic_cost;
    load_counters(statement.counters, counted_source);
    counted_statement = &statement;
    counted_name = stored->first.c_str();
  }
  return make_prepared_statement(stored->first, counted_source);
}

List* list_statements() {
  save_counters();
  List* statements = NIL;
  for (const auto& [name, stored] : attached_session->statements) {
    CachedPlanSource* source = rebuild_statement(get_definition(stored));
    load_counters(stored.counters, source);
    PreparedStatement* statement = make_prepared_statement(name, source);
    statement->from_sql = get_statement_origin(get_definition(stored)).is_from_sql;
    statement->prepare_time = load_value<TimestampTz>(stored.entry.data());
    statements = lappend(statements, statement);
  }
  // The order of the map differs between computes.
  list_sort(statements, [](const ListCell* left, const ListCell* right) {
    return strcmp(static_cast<PreparedStatement*>(lfirst(left))->stmt_name,
                  static_cast<PreparedStatement*>(lfirst(right))->stmt_name);
  });
  return statements;
}

void drop_statement(const char* name) {
  save_counters();
  auto& statements = attached_session->statements;
  const auto [first, last] = name != nullptr ? statements.equal_range(truncate_name(name))
                                             : std::pair(statements.begin(), statements.end());
  for (auto stored = first; stored != last; ++stored) {
    release_cached_statement(stored->second.digest);
    discard_plan_records(compute_statement_key(stored->first));
    attached_session->statement_bytes -= stored->second.entry.size();
    changed_names.emplace(stored->first.c_str());
  }
  statements.erase(first, last);
}

}  // namespace

void install_named_statement_hooks() {
  session_hooks.store_statement = store_statement;
  session_hooks.fetch_statement = fetch_statement;
  session_hooks.list_statements = list_statements;
  session_hooks.drop_statement = drop_statement;
}

List* analyze_named_statement(CachedPlanSource* source, RawStmt* statement, QueryEnvironment* environment,
                              bool was_owned) {
  const auto [queries, record, is_replayed] = analyze_statement(
      *source, statement, environment, was_owned ? "" : get_literal_record(*counted_statement));
  if (counted_statement == nullptr || counted_source != source) return queries;
  set_literal_record(counted_name, *counted_statement, record);
  update_cached_literals(*counted_statement, source);
  return queries;
}

bool identify_named_statement(const CachedPlanSource* source, ExpressionIdentity* identity) {
  if (counted_statement == nullptr || counted_source != source) return false;
  *identity = {.key = compute_statement_key(counted_name)};
  return true;
}

void discard_named_literal_records() {
  for (auto& [name, statement] : attached_session->statements) set_literal_record(name, statement, {});
}

void restore_named_statement(std::string_view name, std::string_view entry) {
  attached_session->statements.emplace(SharedString(name), make_stored_statement(entry));
}

void attach_named_statements() { had_standard_strings_at_request_start = standard_conforming_strings; }

void report_named_statements(ChangeVisitor visit_change, ReportMode mode) {
  if (mode == ReportMode::kCollect && !reanalyzed_names.empty())
    changed_names.merge(std::exchange(reanalyzed_names, {}));
  for (const std::string_view name : changed_names) {
    const auto stored = attached_session->statements.find(name);
    std::optional<std::string_view> entry;
    if (stored != attached_session->statements.end()) entry = stored->second.entry;
    visit_change(make_key(EntryKind::kNamedStatement, name), entry);
  }
  if (mode == ReportMode::kPeek) return;
  if (!changed_names.empty()) changed_names = {};
  had_standard_strings_at_request_start = standard_conforming_strings;
  save_counters();
  if (!IsTransactionOrTransactionBlock()) trim_plan_cache();
}

void detach_named_statements() {
  counted_statement = nullptr;
  if (!changed_names.empty()) changed_names = {};
  if (!reanalyzed_names.empty()) reanalyzed_names = {};
}

}  // namespace baton::compute::session
