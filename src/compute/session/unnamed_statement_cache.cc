#include "compute/session/unnamed_statement_cache.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>

#include "common/bytes.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "tcop/backend_startup.h"
#include "utils/inval.h"
#include "utils/memutils.h"
#include "utils/reanalysis_hook.h"
#include "utils/rls.h"
#include "utils/snapmgr.h"
#include "utils/statement_reuse.h"
}

namespace baton::compute::session {
namespace {

constexpr size_t kMaxCacheBytes = 2 << 20;
constexpr size_t kMaxStatementBytes = kMaxCacheBytes / 8;
constexpr size_t kMaxTextBytes = 8192;
constexpr size_t kMaxKeyHashCount = 1024;

/// By environment, parameter types and text.
absl::flat_hash_map<std::string, CachedPlanSource*> statements;
size_t cache_bytes = 0;
/// InvalidationCount before the analysis of any of `statements`.
uint64_t cache_invalidation_count = 0;
/// A statement enters the cache at its second analysis, so texts with inlined values evict nothing.
absl::flat_hash_set<size_t> analyzed_key_hashes;
/// Equals unnamed_stmt_psrc if `statements` owns that. `statements` changes only while this is null.
CachedPlanSource* current_statement = nullptr;

/// Of the last Parse message of the unnamed statement, or empty if its statement cannot be cached.
std::string current_key;
uint64_t initial_report_count = 0;
reanalysis_hook_type previous_reanalysis_hook = nullptr;

void clear_cache() {
  for (const auto& [key, source] : statements) DropCachedPlan(source);
  statements.clear();
  cache_bytes = 0;
}

/// Takes the snapshot and the locks that an analysis would. Returns false if the catalog changed meanwhile.
bool lock_statement(const CachedPlanSource& source) {
  MyClientTransport->start_statement(source.commandTag);
  PushActiveSnapshot(GetTransactionSnapshot());
  AcquirePlannerLocks(source.query_list, /*acquire=*/true);
  PopActiveSnapshot();
  CHECK_FOR_INTERRUPTS();
  if (cache_invalidation_count == InvalidationCount) return true;
  AcquirePlannerLocks(source.query_list, /*acquire=*/false);
  return false;
}

/// Leaves no trace of earlier plans, so that Bind plans the statement as after a new analysis.
void adopt_statement(CachedPlanSource& source) {
  if (source.gplan != nullptr) ReleaseCachedPlan(std::exchange(source.gplan, nullptr), nullptr);
  source.stamp.owner_id = CacheOwnerId;
  source.literals = {};
  source.generic_cost = -1;
  source.total_custom_cost = 0;
  source.num_custom_plans = source.num_generic_plans = 0;
  unnamed_statement_hook(&source);
  unnamed_stmt_psrc = current_statement = &source;
}

bool reuse_statement(const char* text, const Oid* types, int type_count) {
  current_key.clear();
  if (IsAbortedTransactionBlockState() || strnlen(text, kMaxTextBytes) == kMaxTextBytes) return false;
  AcceptInvalidationMessages();
  const uint64_t environment_hash = session_hooks.hash_environment();
  if (std::exchange(cache_invalidation_count, InvalidationCount) != InvalidationCount) clear_cache();
  if (environment_hash == 0) return false;
  append_value(current_key, environment_hash);
  append_value(current_key, row_security);
  current_key.append(text).push_back('\0');
  for (int index = 0; index < type_count; ++index) append_value(current_key, types[index]);
  initial_report_count = ReportCount;

  const auto found = statements.find(current_key);
  if (found == statements.end()) return false;
  CachedPlanSource& source = *found->second;
  if (!source.is_valid) {
    clear_cache();
    return false;
  }
  // A later Bind may have planned the statement in another environment, or with a session's own values.
  if (source.stamp.environment_hash != environment_hash || !lock_statement(source)) return false;
  adopt_statement(source);
  return true;
}

/// Returns whether the analysis that has just finished depended only on `current_key` and the catalog, and
/// had no effect but its locks.
bool is_analysis_repeatable(const CachedPlanSource& source) {
  return list_length(source.query_list) == 1 &&
         linitial_node(Query, source.query_list)->commandType != CMD_UTILITY &&
         source.stamp.environment_hash != 0 && source.literals.first_record_bytes == 0 &&
         initial_report_count == ReportCount && cache_invalidation_count == InvalidationCount;
}

void add_statement(CachedPlanSource* source) {
  if (current_key.empty() || !is_analysis_repeatable(*source) || statements.contains(current_key)) return;
  if (analyzed_key_hashes.size() >= kMaxKeyHashCount) analyzed_key_hashes.clear();
  if (analyzed_key_hashes.insert(absl::HashOf(current_key)).second) return;
  const size_t size_bytes = MemoryContextMemAllocated(source->context, /*recurse=*/true);
  if (size_bytes > kMaxStatementBytes) return;
  if (cache_bytes + size_bytes > kMaxCacheBytes) clear_cache();
  cache_bytes += size_bytes;
  statements.emplace(current_key, source);
  current_statement = source;
}

/// A statement that a Bind analyzes again becomes the session's own.
List* analyze_again(CachedPlanSource* source, RawStmt* statement, QueryEnvironment* environment,
                    bool was_owned) {
  if (current_statement == source) {
    current_statement = nullptr;
    statements.erase(current_key);
  }
  return previous_reanalysis_hook(source, statement, environment, was_owned);
}

constexpr StatementReuseHooks kHooks = {.reuse_statement = reuse_statement,
                                        .add_statement = add_statement,
                                        .release_statement = release_unnamed_statement};

}  // namespace

void install_statement_reuse_hooks() {
  statement_reuse_hooks = &kHooks;
  previous_reanalysis_hook = std::exchange(reanalysis_hook, analyze_again);
}

void release_unnamed_statement(CachedPlanSource* source) {
  if (std::exchange(current_statement, nullptr) == nullptr) DropCachedPlan(source);
}

}  // namespace baton::compute::session
