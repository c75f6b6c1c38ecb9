#include <absl/container/flat_hash_set.h>

#include "compute/session/converted_literals.h"
#include "compute/session/literal_records.h"
#include "compute/session/named_statements.h"

extern "C" {
#include "tcop/tcopprot.h"
#include "utils/reanalysis_hook.h"
}

namespace baton::compute::session {
namespace {

constexpr uint64_t kUnnamedRecordKey = 0;
/// Includes the overhead of an entry in the proxy.
constexpr size_t kEntryOverheadBytes = 64;

absl::flat_hash_set<uint64_t> changed_keys;

size_t get_entry_bytes(std::string_view record) {
  return record.empty() ? 0 : record.size() + kEntryOverheadBytes;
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

void record_unnamed_statement(CachedPlanSource* source) {
  if (attached_session == nullptr) return;
  update_record(kUnnamedRecordKey, make_literal_record(*source));
  discard_plan_record(kUnnamedRecordKey);
}

uint64_t get_plan_key(uint64_t statement_key) { return ~statement_key; }

bool identify_unnamed_source(const CachedPlanSource* source, ExpressionIdentity* identity) {
  *identity = {.key = kUnnamedRecordKey};
  return source == unnamed_stmt_psrc ||
         (identify_expression_hook != nullptr && identify_expression_hook(source, identity));
}

bool identify_source(const CachedPlanSource* source, ExpressionIdentity* identity) {
  return identify_unnamed_source(source, identity) || identify_named_statement(source, identity);
}

List* analyze_for_session(CachedPlanSource* source, RawStmt* statement, QueryEnvironment* environment,
                          bool was_owned) {
  ExpressionIdentity identity = {};
  if (!identify_unnamed_source(source, &identity))
    return analyze_named_statement(source, statement, environment, was_owned);
  // The session's own plan becomes invalid exactly when that of a dedicated backend would.
  const auto [queries, record] = analyze_with_literal_record(
      *source, statement, environment, was_owned ? "" : get_record(identity.key), identity.function_version);
  update_record(identity.key, record);
  // An adoption of the plan would bypass the record of the adopting session.
  if (!record.empty()) ++SessionValueCount;
  return queries;
}

List* analyze_cached_statement(CachedPlanSource* source, RawStmt* statement, QueryEnvironment* environment,
                               bool was_owned) {
  if (attached_session == nullptr) return analyze_statement(*source, statement, environment);
  // After an error, such as a lock timeout, the session still lacks its own plan.
  if (!was_owned) source->stamp.owner_id = 0;
  if (ExpressionIdentity identity = {}; was_owned && identify_source(source, &identity))
    discard_plan_record(identity.key);
  List* queries = analyze_for_session(source, statement, environment, was_owned);
  source->stamp.owner_id = CacheOwnerId;
  return queries;
}

List* build_generic_plan(CachedPlanSource* source, List* queries) {
  ExpressionIdentity identity = {};
  if (attached_session == nullptr || !identify_source(source, &identity))
    return pg_plan_queries(queries, source->query_string, source->cursor_options, nullptr);
  const uint64_t key = get_plan_key(identity.key);
  const auto [plans, record] =
      plan_with_literal_record(*source, queries, get_record(key), identity.function_version);
  update_record(key, record);
  if (!record.empty()) ++SessionValueCount;
  return plans;
}

}  // namespace

void install_literal_record_hooks() {
  install_literal_hook();
  reanalysis_hook = analyze_cached_statement;
  generic_plan_hook = build_generic_plan;
  unnamed_statement_hook = record_unnamed_statement;
}

void restore_literal_record(std::string_view key, std::string_view record) {
  store_record(EntryReader(key).read_value<uint64_t>(), record);
}

void discard_literal_records() {
  for (const auto& [key, record] : attached_session->literal_records) changed_keys.insert(key);
  attached_session->literal_records.clear();
  attached_session->literal_record_bytes = 0;
  discard_named_literal_records();
}

void discard_plan_record(uint64_t statement_key) { update_record(get_plan_key(statement_key), {}); }

void report_literal_records(ChangeVisitor visit_change, ReportMode mode) {
  // With an outdated record, the next compute converts the literals again, so a commit record needs none.
  if (mode == ReportMode::kPeek || changed_keys.empty()) return;
  for (const uint64_t key : changed_keys) {
    const std::string_view record = get_record(key);
    visit_change(make_key(EntryKind::kIdentity, view_bytes(key)),
                 record.empty() ? std::nullopt : std::optional(record));
  }
  changed_keys = {};
}

void detach_literal_records() {
  if (!changed_keys.empty()) changed_keys = {};
}

}  // namespace baton::compute::session
