#pragma once

#include <cstdint>

#include "common/page_key.h"

// Between a page server and its redo processes, which come from the same build. The stream is the process's
// standard input and output; its end terminates the process.
namespace baton::wal {

/// Followed by the page and `records_size_bytes` bytes of records.
struct RedoRequest {
  PageKey key;
  uint32_t records_size_bytes = 0;
};

/// Followed by the WAL record, padded to a multiple of 8 bytes.
struct RedoRecordHeader {
  uint64_t end_lsn = 0;
};

/// Followed by kPageSize bytes: the page, or a null-terminated message if the process failed and exits.
struct RedoReply {
  uint64_t has_failed = 0;
};

}  // namespace baton::wal
