#include "compute/full_disk.h"

#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "common/lost_transaction.h"
#include "common/units.h"

#include "compute/postgres_api.h"

extern "C" {
#include "common/file_utils.h"
#include "replication/slot.h"
#include "storage/fd.h"
}

namespace baton::compute {
namespace {

/// The sources that write a compute's own files.
constexpr auto kSourceFileNames = std::to_array<std::string_view>(
    {"dbcommands.c", "dsm_impl.c", "omitted_files.cc", "relcache.c", "relmapper.c", "slru.c",
     "slru_segments.cc", "snapmgr.c", "spill_file.cc", "tablespace.c", "twophase.c"});

/// A process checks the free space after writing this much to local files.
constexpr uint64_t kSpaceCheckBytes = 256 * kKiB;
constexpr const char* kSlotDirectory = "pg_replslot";

emit_log_hook_type next_emit_log_hook = nullptr;
int reserved_disk_mb = 0;

bool is_temporary_file(const char* path) {
  const char* separator = std::strrchr(path, '/');
  return std::strstr(path, PG_TEMP_FILES_DIR) != nullptr ||
         (separator != nullptr && looks_like_temp_rel_name(separator + 1));
}

/// Adds `size_bytes` to this process's count, and returns whether a check is due and finds the disk short.
bool exceeds_free_space(size_t size_bytes) {
  static uint64_t unchecked_bytes = 0;
  unchecked_bytes += size_bytes;
  if (unchecked_bytes < kSpaceCheckBytes) return false;
  // The cleanup after the error may flush further buffers.
  unchecked_bytes = 0;
  return is_disk_short();
}

/// PostgreSQL would keep them until the slot is read again.
void remove_decoding_spill_files() {
  const char* directory_path = psprintf("%s/%s", kSlotDirectory, NameStr(MyReplicationSlot->data.name));
  DIR* directory = AllocateDir(directory_path);
  while (const dirent* entry = ReadDir(directory, directory_path)) {
    if (std::string_view(entry->d_name).ends_with(".spill"))
      unlink(psprintf("%s/%s", directory_path, entry->d_name));
  }
  FreeDir(directory);
}

void check_file_write(const char* path, int /*descriptor*/, size_t size_bytes) {
  const bool is_decoding_spill = std::strcmp(path, kSlotDirectory) == 0;
  if (!(is_decoding_spill || is_temporary_file(path)) || !exceeds_free_space(size_bytes)) return;
  if (is_decoding_spill) remove_decoding_spill_files();
  raise_short_disk_error(is_decoding_spill ? "spill the decoded changes of a transaction"
                                           : psprintf("write to temporary file \"%s\"", path));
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

bool is_disk_short() {
  struct statvfs disk{};
  return statvfs(".", &disk) == 0 && disk.f_bavail * disk.f_frsize < reserved_disk_mb * kMiB;
}

void raise_short_disk_error(const char* operation) {
  ereport(ERROR, errcode(ERRCODE_DISK_FULL),
          errmsg("could not %s: less than %d MB of the compute's disk is free", operation, reserved_disk_mb));
}

void check_disk_growth(const char* operation, size_t size_bytes) {
  if (exceeds_free_space(size_bytes)) raise_short_disk_error(operation);
}

void init_full_disk_handling() {
  DefineCustomIntVariable("baton.reserved_disk", "Disk space that statements leave free.", nullptr,
                          &reserved_disk_mb, 0, 0, INT_MAX, PGC_SIGHUP, GUC_UNIT_MB | GUC_NO_SHOW_ALL,
                          nullptr, nullptr, nullptr);
  file_write_hook = check_file_write;
  next_emit_log_hook = std::exchange(emit_log_hook, handle_message);
}

}  // namespace baton::compute
