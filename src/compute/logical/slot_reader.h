#pragma once

#include <cstddef>
#include <cstdint>

namespace baton::compute {

/// Reads the first `size_bytes` of the WAL page at `page_lsn`, which are committed, for decoding the record
/// at `record_lsn`. The bytes before that record are replaced by a page header and zeros, because they may
/// be deleted or belong to a branch's source. Raises an error if no keeper supplies the WAL.
void read_slot_wal(char* output, uint64_t page_lsn, size_t size_bytes, uint64_t record_lsn);

}  // namespace baton::compute
