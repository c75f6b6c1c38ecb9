#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace baton::compute {

/// Reads the first `size_bytes` of the WAL page at `page_lsn`, which are committed, for decoding the record
/// at `record_lsn`. The bytes before that record are replaced by a page header and zeros, because they may
/// be deleted or belong to a branch's source. Raises an error if no keeper supplies the WAL.
void read_slot_wal(char* output, uint64_t page_lsn, size_t size_bytes, uint64_t record_lsn);

/// Reads a record of an earlier term that a slot retains.
void read_inherited_record(uint64_t record_lsn, absl::FunctionRef<void(std::string_view)> use_main_data);

}  // namespace baton::compute
