#pragma once

#include <span>

#include "runtime/async.h"

namespace baton::pageserver {

struct DiskRead {
  int descriptor = -1;
  uint64_t offset = 0;
  std::span<char> output;
};

/// Performs `reads` concurrently on the io_uring of the calling event loop. A read that fails leaves any
/// bytes in its output, so the caller verifies them. Returns false, having read nothing, if the ring has no
/// room or the process may not create one.
Task<bool> read_from_disk(std::span<const DiskRead> reads);

}  // namespace baton::pageserver
