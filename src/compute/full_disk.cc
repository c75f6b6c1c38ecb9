#include "compute/full_disk.h"

#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "common/lost_transaction.h"
#include "common/units.h"

#include "compute/postgres_api.h"

extern "C" {
#include "common/file_utils.h"
#include "storage/fd.h"
}

namespace baton::compute {
namespace {

/// The sources that write a compute's own files.
constexpr auto kSourceFileNames = std::to_array<std::string_view>(
    {"dbcommands.c", "dsm_impl.c", "omitted_files.cc", "relcache.c", "relmapper.c", "slru.c",
     "slru_segments.cc", "snapmgr.c", "spill_file.cc", "tablespace.c", "twophase.c"});

/// A process checks the free space after writing this much to temporary files.
constexpr uint64_t kSpaceCheckBytes = 256 * kKiB;

emit_log_hook_type next_emit_log_hook = nullptr;
int reserved_disk_mb = 0;

bool is_temporary_file(const char* path) {
  const char* separator = std::strrchr(path, '/');
  return std::strstr(path, PG_TEMP_FILES_DIR) != nullptr ||
         (separator != nullptr && looks_like_temp_rel_name(separator + 1));
}

void check_temporary_file_space(const char* path, int descriptor, size_t size_bytes) {
  static uint64_t unchecked_bytes = 0;
  if (!is_temporary_file(path)) return;
  unchecked_bytes += size_bytes;
  if (unchecked_bytes < kSpaceCheckBytes) return;
  // The cleanup after the error may flush further buffers.
  unchecked_bytes = 0;
  struct statvfs disk{};
  if (fstatvfs(descriptor, &disk) != 0 || disk.f_bavail * disk.f_frsize >= reserved_disk_mb * kMiB) return;
  ereport(ERROR, errcode(ERRCODE_DISK_FULL),
          errmsg("could not write to temporary file \"%s\": less than %d MB of the compute's disk is free",
                 path, reserved_disk_mb));
}

bool is_own_file_error(const ErrorData& error) {
  return error.sqlerrcode == ERRCODE_DISK_FULL && (error.elevel == ERROR || error.elevel == FATAL) &&
         error.filename != nullptr && std::ranges::count(kSourceFileNames, error.filename) > 0;
}

void handle_message(ErrorData* error) {
  if (MyBackendType == B_BACKEND && !proc_exit_inprogress && is_own_file_error(*error)) {
    ereport(FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN), errmsg("%s", kFullDiskMessage),
            errdetail_internal("%s", error->message), errhint("Reconnect and repeat the transaction."));
  }
  if (next_emit_log_hook != nullptr) next_emit_log_hook(error);
}

}  // namespace

void init_full_disk_handling() {
  DefineCustomIntVariable("baton.reserved_disk", "Disk space that temporary files leave free.", nullptr,
                          &reserved_disk_mb, 0, 0, INT_MAX, PGC_SIGHUP, GUC_UNIT_MB | GUC_NO_SHOW_ALL,
                          nullptr, nullptr, nullptr);
  file_write_hook = check_temporary_file_space;
  next_emit_log_hook = std::exchange(emit_log_hook, handle_message);
}

}  // namespace baton::compute
