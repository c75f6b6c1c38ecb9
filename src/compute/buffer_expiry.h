#pragma once

// Makes the memory of shared buffers follow the working set. PostgreSQL takes a free buffer before it evicts
// a page, so the pool grows at the first miss. A worker evicts each page that was not used for
// baton.working_set_window, returns its memory to the kernel and frees its buffer.
//
// Invariant: the worker discards a buffer's memory only while it holds the only pin and the buffer has no
// tag, so that no other process can reach it.

#include <cstdint>

namespace baton::compute {

/// Call it from _PG_init.
void init_buffer_expiry();

/// Returns whether baton.min_buffers is set.
bool is_buffer_expiry_enabled();

/// Returns the memory of the buffers at the worker's last pass; 0 without a worker.
uint64_t get_used_buffers_bytes();

}  // namespace baton::compute
