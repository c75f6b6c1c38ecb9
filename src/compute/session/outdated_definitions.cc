#include "compute/session/outdated_definitions.h"

#include <absl/container/flat_hash_map.h>

#include "compute/session/stored_session.h"

extern "C" {
#include "utils/inval.h"
#include "utils/syscache.h"
}

namespace baton::compute::session {
namespace {

constexpr uint64_t kNoSession = 0;
/// Any change of these catalogs counts, because they change rarely. CLAOID and CASTSOURCETARGET would count
/// each change of a relation, for which plan_sharing.cc calls their callbacks.
constexpr SysCacheIdentifier kDefinitionCaches[] = {AMOPOPID, AMPROCNUM, LANGOID, OPEROID, TRFOID};

/// For each function that this backend has looked up or inlined, by its hash value in the cache PROCOID: the
/// session that did so first.
absl::flat_hash_map<uint32, uint64_t> first_session_ids;
/// After a change: the only session that this backend may still serve, or kNoSession.
std::optional<uint64_t> remaining_session_id;
needs_fmgr_hook_type previous_needs_function_hook = nullptr;
fmgr_hook_type previous_function_hook = nullptr;

void restrict_to_session(uint64_t session_id) {
  remaining_session_id = remaining_session_id.value_or(session_id) == session_id ? session_id : kNoSession;
}

void record_function_use(Oid function_id) {
  first_session_ids.try_emplace(GetSysCacheHashValue1(PROCOID, ObjectIdGetDatum(function_id)),
                                PooledSessionId);
}

bool needs_function_hook(Oid function_id) {
  record_function_use(function_id);
  return previous_needs_function_hook != nullptr && previous_needs_function_hook(function_id);
}

/// A function with SECURITY DEFINER or SET reaches only this hook.
void handle_function_event(FmgrHookEventType event, FmgrInfo* function, Datum* argument) {
  if (event == FHET_START) record_function_use(function->fn_oid);
  if (previous_function_hook != nullptr) previous_function_hook(event, function, argument);
}

void handle_definition_change(Datum /*argument*/, int /*cache_id*/, uint32 /*hash_value*/) {
  restrict_to_session(PooledSessionId);
}

/// For the `hash_value` 0, which stands for all functions, PostgreSQL calls handle_definition_change() too.
void handle_function_change(Datum /*argument*/, int /*cache_id*/, uint32 hash_value) {
  if (const auto found = first_session_ids.find(hash_value); found != first_session_ids.end())
    restrict_to_session(found->second);
}

void handle_cast_change(Datum /*argument*/, int /*cache_id*/, uint32 hash_value) {
  if (hash_value != 0) restrict_to_session(PooledSessionId);
}

}  // namespace

void install_definition_hooks() {
  previous_needs_function_hook = std::exchange(needs_fmgr_hook, needs_function_hook);
  previous_function_hook = std::exchange(fmgr_hook, handle_function_event);
  for (const SysCacheIdentifier cache_id : kDefinitionCaches)
    CacheRegisterSyscacheCallback(cache_id, handle_definition_change, 0);
  CacheRegisterSyscacheCallback(PROCOID, handle_function_change, 0);
  CacheRegisterSyscacheCallback(CASTSOURCETARGET, handle_cast_change, 0);
}

bool has_outdated_definitions(uint64_t session_id) {
  AcceptInvalidationMessages();
  return remaining_session_id.value_or(session_id) != session_id;
}

}  // namespace baton::compute::session
