#pragma once

namespace baton::compute {

/// Terminates a backend with 57P01 if the local disk has no space for the compute's own files. The agent
/// is then moving the compute, so the client should reconnect; 53100 would tell it that the log quota is
/// exhausted. Files whose size a client chooses, such as temporary tables, keep PostgreSQL's error, and
/// temporary ones get it while baton.reserved_disk is still free.
void init_full_disk_handling();

}  // namespace baton::compute
