#include "compute/log/builtin_calls.h"

#include <bitset>
#include <tuple>
#include <vector>

#include "compute/postgres_api.h"

extern "C" {
#include "access/transam.h"
#include "utils/builtin_hook.h"
#include "utils/fmgrtab.h"
}

namespace baton::compute {
namespace {

std::bitset<FirstGenbkiObjectId> watched_functions;
std::vector<std::tuple<Oid, CallbackTime, BuiltinCallback>> callbacks;

void run_callbacks(FunctionCallInfo call, CallbackTime current_time) {
  for (const auto& [function_id, time, callback] : callbacks) {
    if (function_id == call->flinfo->fn_oid && time == current_time) callback(call);
  }
}

Datum call_watched_function(FunctionCallInfo call) {
  run_callbacks(call, CallbackTime::kBeforeCall);
  const Datum result = fmgr_builtins[fmgr_builtin_oid_index[call->flinfo->fn_oid]].func(call);
  run_callbacks(call, CallbackTime::kAfterCall);
  return result;
}

void redirect_watched_function(FmgrInfo* function) {
  if (watched_functions[function->fn_oid]) function->fn_addr = call_watched_function;
}

}  // namespace

void watch_builtin_calls(std::initializer_list<uint32_t> function_ids, BuiltinCallback callback,
                         CallbackTime time) {
  builtin_lookup_hook = redirect_watched_function;
  for (const Oid function_id : function_ids) {
    watched_functions.set(function_id);
    callbacks.emplace_back(function_id, time, callback);
  }
}

}  // namespace baton::compute
