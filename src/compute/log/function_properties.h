#pragma once

#include <cstdint>

// What a call of a function can do, judged from its row in pg_proc. Call these inside a transaction.

namespace baton::compute {

/// Returns whether a call can have an effect outside this compute.
bool can_function_act_outside(uint32_t function_id);

/// Returns whether a call is known to learn of other transactions only through pg_xact, pages, catalog caches
/// and the statements that it runs.
bool is_tracked_function(uint32_t function_id);

/// Returns whether a type's input function is known to read no session state except settings and the time.
bool is_stateless_input_function(uint32_t function_id);

}  // namespace baton::compute
