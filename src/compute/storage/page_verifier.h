#pragma once

#include <cstdint>

#include "compute/storage/fork_id.h"

namespace baton::compute {

/// Implements baton.verify_pages: compares `page`, which is leaving shared buffers, with the page server's
/// version at its LSN, and logs and counts a difference in any byte that can affect a result.
void verify_page(const ForkId& fork, uint32_t block, const void* page);

}  // namespace baton::compute
