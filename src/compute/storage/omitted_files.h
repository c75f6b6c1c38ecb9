#pragma once

#include "compute/storage/fork_id.h"
#include "compute/storage/readahead.h"
#include "protocol/wal.pb.h"

// The files that the start-up archive omits, and that the compute downloads when it first uses them.

namespace baton::compute {

/// Call it from _PG_init, after init_start_gate.
void init_omitted_files();

/// Empty after a complete archive.
const proto::OmittedFiles& get_omitted_files();

struct DownloadOptions {
  /// Gets each page before it is written, and may change it.
  void (*process_page)(const ForkId& fork, uint32_t block, char* page) = nullptr;
  /// The caller excludes concurrent downloads of the file, so this one continues where a canceled one
  /// stopped.
  bool is_exclusive = false;
};

/// Creates the file `path` atomically, with `blocks` of `fork` from `offset_bytes` on, unless another process
/// creates it first. The blocks have not changed since the compute's start. May raise an error.
void download_file(const ForkId& fork, BlockRange blocks, const char* path, off_t offset_bytes,
                   DownloadOptions options = {});

}  // namespace baton::compute
