#pragma once

namespace baton::compute {

/// Call it from _PG_init.
void init_outcomes();

/// Inserts the rows of the current transaction's tokens. Call it once, when its commit begins.
void insert_tagged_tokens();

}  // namespace baton::compute
