#pragma once

namespace baton::wal {

/// Limits this process to its open descriptors and a bounded heap: PostgreSQL's redo routines trust their
/// records, and a tenant's compute wrote those. Other system calls fail with EPERM. Exits on failure.
void enter_sandbox();

}  // namespace baton::wal
