#pragma once

// Records what the catalogs require from a machine; see src/environment/README.md.

namespace baton::compute {

/// Call it after init_outside_effects, whose commit hook must run last.
void init_requirement_recorder();

}  // namespace baton::compute
