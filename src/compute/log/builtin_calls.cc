#include "compute/log/builtin_calls.h"

#include <bitset>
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
std::vector<std::pair<Oid, BuiltinCallback>> callbacks;

Datum call_watched_function(FunctionCallInfo call) {
  const Oid called_id = call->flinfo->fn_oid;
  for (const auto& [function_id, callback] : callbacks) {
    if (function_id == called_id) callback(call);
  }
  return fmgr_builtins[fmgr_builtin_oid_index[called_id]].func(call);
}

void redirect_watched_function(FmgrInfo* function) {
  if (watched_functions[function->fn_oid]) function->fn_addr = call_watched_function;
}

}  // namespace

void watch_builtin_calls(std::initializer_list<uint32_t> function_ids, BuiltinCallback callback) {
  builtin_lookup_hook = redirect_watched_function;
  for (const Oid function_id : function_ids) {
    watched_functions.set(function_id);
    callbacks.emplace_back(function_id, callback);
  }
}

}  // namespace baton::compute
