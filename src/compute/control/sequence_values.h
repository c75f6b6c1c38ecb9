#pragma once

namespace baton::compute {

/// nextval logs a value 32 calls ahead. This logs the current value of every sequence that is ahead, so that
/// the next term skips none. A later nextval logs again. Call it in a transaction of a control session.
void log_exact_sequence_values();

}  // namespace baton::compute
