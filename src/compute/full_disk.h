#pragma once

#include <cstddef>

namespace baton::compute {

/// Terminates a backend with 57P01 if the local disk has no space for the compute's own files. The agent
/// is then moving the compute, so the client should reconnect; 53100 would tell it that the log quota is
/// exhausted. Files whose size a client chooses get 53100 while baton.reserved_disk is still free, so that
/// the statement fails before the agent has to end the compute.
void init_full_disk_handling();

/// Whether less than baton.reserved_disk is free.
bool is_disk_short();
void raise_short_disk_error(const char* operation);

/// Call it before a statement adds `size_bytes` to local files in `operation`. Raises 53100 if the disk is
/// short and this process has added a significant amount since its last check.
void check_disk_growth(const char* operation, size_t size_bytes);

}  // namespace baton::compute
