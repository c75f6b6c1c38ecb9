#pragma once

namespace baton::compute {

/// Inserts the rows of the current transaction's tokens. Call it once, when its commit begins.
void insert_tagged_tokens();

}  // namespace baton::compute
