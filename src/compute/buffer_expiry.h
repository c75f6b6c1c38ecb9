#pragma once

// Makes the memory of shared buffers follow the working set. PostgreSQL takes a free buffer before it evicts
// a page, so the pool grows at the first miss. A worker evicts each page that was not used for
// baton.working_set_window, returns its memory to the kernel and frees its buffer. The window does not
// advance while statements wait for reads, since more memory may shorten that wait.
//
// Invariant: the worker discards a buffer's memory only while it holds the only pin and the buffer has no
// tag, so that no other process can reach it.

#include <cstdint>

#include "common/units.h"

namespace baton::compute {

/// Call it from _PG_init.
void init_buffer_expiry();

/// Returns whether baton.min_buffers is set.
bool is_buffer_expiry_enabled();

/// Call it after a read into shared buffers, if is_buffer_expiry_enabled.
void record_read_wait(Duration duration);

/// Returns the memory of the buffers that had a page at the worker's last count; 0 without a worker.
uint64_t get_used_buffers_bytes();

}  // namespace baton::compute
