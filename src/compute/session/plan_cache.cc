#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "common/crypto.h"
#include "compute/session/plan_cache.h"
#include "compute/session/statement_definition.h"

extern "C" {
#include "utils/plancache.h"
}

namespace baton::compute::session {
namespace {

/// A plan takes tens of kilobytes.
constexpr size_t kMaxPlanCount = 2048;
constexpr size_t kTrimmedPlanCount = kMaxPlanCount * 3 / 4;

struct CachedStatement {
  CachedPlanSource* source;
  uint64_t last_use_index;
  /// The only session that has used the statement, or 0.
  uint64_t sole_session_id;
  /// The StoredStatement::number of the last use.
  uint64_t statement_number;
  /// The StoredStatement::literal_record_hash of the last use.
  uint64_t literal_record_hash;
};

absl::flat_hash_map<StatementDigest, CachedStatement> cached_statements;
/// An EXECUTE further up the stack may still use a plan that was replaced.
std::vector<CachedPlanSource*> replaced_sources;
uint64_t use_count = 0;

CachedPlanSource* insert_statement(const StoredStatement& statement, CachedPlanSource* source) {
  SaveCachedPlan(source);
  cached_statements.insert_or_assign(
      statement.digest,
      CachedStatement{source, ++use_count, PooledSessionId, statement.number, statement.literal_record_hash});
  return source;
}

bool has_same_meaning(const CachedPlanSource& cached, const CachedPlanSource& analyzed) {
  if (!cached.is_valid || !equal(cached.query_list, analyzed.query_list)) return false;
  return cached.search_path == nullptr ||
         (cached.stamp.environment_hash != 0 &&
          cached.stamp.environment_hash == analyzed.stamp.environment_hash &&
          cached.stamp.invalidation_count == analyzed.stamp.invalidation_count);
}

}  // namespace

StatementDigest compute_statement_digest(std::string_view definition) {
  // A collision would make one session execute another's statement, so the hash is cryptographic.
  return load_value<StatementDigest>(compute_sha256(definition).data());
}

void add_cached_statement(const StoredStatement& statement, CachedPlanSource* source) {
  if (const auto cached = cached_statements.find(statement.digest); cached != cached_statements.end()) {
    if (has_same_meaning(*cached->second.source, *source)) return DropCachedPlan(source);
    replaced_sources.push_back(cached->second.source);
  }
  insert_statement(statement, source);
}

CachedPlanSource* get_cached_statement(const StoredStatement& statement, std::string_view definition) {
  const auto found = cached_statements.find(statement.digest);
  if (found == cached_statements.end()) return insert_statement(statement, rebuild_statement(definition));
  CachedStatement& cached = found->second;
  cached.last_use_index = ++use_count;
  if (cached.sole_session_id != PooledSessionId) cached.sole_session_id = 0;
  // A dedicated backend plans each statement separately, so the plan of an equal one must be adopted too.
  if (std::exchange(cached.statement_number, statement.number) != statement.number)
    cached.source->stamp.owner_id = 0;
  if (std::exchange(cached.literal_record_hash, statement.literal_record_hash) !=
      statement.literal_record_hash)
    cached.source->stamp.owner_id = cached.source->stamp.environment_hash = 0;
  return cached.source;
}

void update_cached_literals(const StoredStatement& statement, const CachedPlanSource* source) {
  const auto cached = cached_statements.find(statement.digest);
  if (cached != cached_statements.end() && cached->second.source == source)
    cached->second.literal_record_hash = statement.literal_record_hash;
}

void release_cached_statement(const StatementDigest& digest) {
  const auto cached = cached_statements.find(digest);
  if (cached == cached_statements.end() || cached->second.sole_session_id != PooledSessionId) return;
  DropCachedPlan(cached->second.source);
  cached_statements.erase(cached);
}

void trim_plan_cache() {
  std::ranges::for_each(replaced_sources, DropCachedPlan);
  replaced_sources.clear();
  if (cached_statements.size() <= kMaxPlanCount) return;

  std::vector<std::pair<uint64_t, StatementDigest>> uses;
  uses.reserve(cached_statements.size());
  for (const auto& [digest, statement] : cached_statements)
    uses.emplace_back(statement.last_use_index, digest);
  std::ranges::sort(uses);
  uses.resize(uses.size() - kTrimmedPlanCount);
  for (const auto& [use_index, digest] : uses)
    DropCachedPlan(cached_statements.extract(digest).mapped().source);
}

}  // namespace baton::compute::session
