#pragma once

namespace baton::compute {

/// Makes the 57P01 of a backend that the agent terminates for its memory name that cause.
void init_memory_limit_error();

}  // namespace baton::compute
