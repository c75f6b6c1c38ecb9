#include <absl/container/flat_hash_set.h>

#include <cfloat>

#include "compute/session/literal_environment.h"

extern "C" {
#include "common/hashfn.h"
#include "utils/plancache.h"
}

namespace baton::compute::session {
namespace {

/// The time is a setting too, so that an error during the analysis restores it.
constexpr char kTimeSettingName[] = "baton.literal_time";

/// An environment is the time or 0, followed by the values of these settings.
constexpr const char* kSettingNames[] = {"DateStyle",   "IntervalStyle",          "TimeZone",
                                         "array_nulls", "timezone_abbreviations", "lc_monetary",
                                         "xmloption",   "transform_null_equals"};

absl::flat_hash_set<uint64_t> changed_keys;

/// Returns the hash of the session's environment for `source`, which is the current one at the first call.
uint64_t hash_session_environment(const CachedPlanSource& source) {
  auto& environments = attached_session->literal_environments;
  auto found = environments.find(source.statement_key);
  if (found == environments.end()) {
    static std::string environment;
    environment.clear();
    append_value(environment, source.has_relative_time ? GetCurrentTransactionStartTimestamp() : 0);
    for (const char* name : kSettingNames) append_text(environment, GetConfigOption(name, false, false));
    found = environments.emplace(source.statement_key, SharedString(environment)).first;
    changed_keys.insert(source.statement_key);
  }
  return absl::HashOf(std::string_view(found->second));
}

bool matches_literal_environment(const CachedPlanSource* source) {
  return !source->has_dependent_literal || source->statement_key == 0 || attached_session == nullptr ||
         source->literal_hash == hash_session_environment(*source);
}

void set_until_end_of_analysis(const char* name, const char* value, GucContext context) {
  set_config_option(name, value, context, PGC_S_SESSION, GUC_ACTION_SAVE, /*changeVal=*/true, ERROR, false);
}

int begin_analysis(uint64_t statement_key) {
  if (attached_session == nullptr) return 0;
  const auto found = attached_session->literal_environments.find(statement_key);
  if (found == attached_session->literal_environments.end()) return 0;
  const int nest_level = NewGUCNestLevel();
  EntryReader reader(found->second);
  if (const auto time = reader.read_value<TimestampTz>(); time != 0)
    set_until_end_of_analysis(kTimeSettingName, psprintf(INT64_FORMAT, time), PGC_INTERNAL);
  for (const char* name : kSettingNames) {
    const char* value = reader.read_text();
    if (strcmp(value, GetConfigOption(name, false, false)) != 0)
      set_until_end_of_analysis(name, value, PGC_USERSET);
  }
  return nest_level;
}

void end_analysis(int nest_level) {
  if (nest_level != 0) AtEOXact_GUC(/*isCommit=*/true, nest_level);
}

}  // namespace

void init_literal_environments() {
  DefineCustomRealVariable(kTimeSettingName,
                           "The time of literals such as 'now' while they are analyzed again.", nullptr,
                           &RelativeTimeBase, 0, -DBL_MAX, DBL_MAX, PGC_INTERNAL,
                           GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE, nullptr, nullptr, nullptr);
}

void install_literal_hooks() {
  session_hooks.begin_analysis = begin_analysis;
  session_hooks.end_analysis = end_analysis;
  session_hooks.record_literals = record_literal_environment;
  session_hooks.check_literals = matches_literal_environment;
}

uint64_t compute_statement_key(std::string_view name) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(name.data());
  return hash_bytes_extended(bytes, static_cast<int>(name.size()), 0) | 1;
}

void record_literal_environment(CachedPlanSource* source, uint64_t statement_key) {
  source->statement_key = statement_key;
  if (source->has_dependent_literal && statement_key != 0 && attached_session != nullptr)
    source->literal_hash = hash_session_environment(*source);
}

void erase_literal_environment(uint64_t statement_key) {
  if (attached_session->literal_environments.erase(statement_key) != 0) changed_keys.insert(statement_key);
}

void clear_literal_environments() {
  for (const auto& [key, environment] : attached_session->literal_environments) changed_keys.insert(key);
  attached_session->literal_environments.clear();
}

void report_literal_environments(ChangeVisitor visit_change, ReportMode mode) {
  for (const uint64_t key : changed_keys) {
    const auto found = attached_session->literal_environments.find(key);
    std::optional<std::string_view> environment;
    if (found != attached_session->literal_environments.end()) environment = found->second;
    visit_change(make_key(EntryKind::kLiteralEnvironment, view_bytes(key)), environment);
  }
  if (mode == ReportMode::kCollect) detach_literal_environments();
}

void detach_literal_environments() {
  if (!changed_keys.empty()) changed_keys.clear();
}

}  // namespace baton::compute::session
