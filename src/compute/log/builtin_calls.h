#pragma once

#include <cstdint>
#include <initializer_list>

struct FunctionCallInfoBaseData;

// Built-in functions bypass fmgr_hook, and object_access_hook runs when an expression is initialized.
// PL/pgSQL and cursors do that once for any number of calls and requests.

namespace baton::compute {

using BuiltinCallback = void (*)(FunctionCallInfoBaseData* call);

enum class CallbackTime : uint8_t { kBeforeCall, kAfterCall };

/// Makes `callback` run at each call of these built-in functions. Call it from _PG_init.
void watch_builtin_calls(std::initializer_list<uint32_t> function_ids, BuiltinCallback callback,
                         CallbackTime time = CallbackTime::kBeforeCall);

}  // namespace baton::compute
