#include <absl/container/flat_hash_set.h>

#include "compute/session/named_statements.h"
#include "compute/session/plan_cache.h"
#include "compute/session/statement_definition.h"

extern "C" {
#include "commands/prepare.h"
#include "parser/parser.h"
#include "tcop/tcopprot.h"
}

namespace baton::compute::session {
namespace {

absl::flat_hash_set<std::string> changed_names;

/// The statement whose counters PostgreSQL currently updates in `counted_source`. Each session has
/// its own, so that no other session's parameters decide between its custom and generic plans.
StoredStatement* counted_statement = nullptr;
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

std::string_view get_definition(const StoredStatement& statement) {
  return std::string_view(statement.entry).substr(sizeof(TimestampTz));
}

StoredStatement make_stored_statement(std::string_view entry) {
  EntryReader reader(entry);
  reader.read_value<TimestampTz>();
  attached_session->statement_bytes += entry.size();
  return {.number = ++attached_session->last_statement_number,
          .digest = compute_statement_digest(reader.get_remaining()),
          .entry = SharedString(entry)};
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

void restore_named_statement(std::string_view name, std::string_view entry) {
  attached_session->statements.emplace(SharedString(name), make_stored_statement(entry));
}

void attach_named_statements() { had_standard_strings_at_request_start = standard_conforming_strings; }

void report_named_statements(ChangeVisitor visit_change, ReportMode mode) {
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
}

}  // namespace baton::compute::session
