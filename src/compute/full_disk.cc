#include "compute/full_disk.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "common/lost_transaction.h"

#include "compute/postgres_api.h"

namespace baton::compute {
namespace {

/// The sources that write a compute's own files.
constexpr auto kSourceFileNames = std::to_array<std::string_view>(
    {"dbcommands.c", "dsm_impl.c", "omitted_files.cc", "relcache.c", "relmapper.c", "slru.c",
     "slru_segments.cc", "snapmgr.c", "spill_file.cc", "tablespace.c", "twophase.c"});

emit_log_hook_type next_emit_log_hook = nullptr;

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

void init_full_disk_handling() { next_emit_log_hook = std::exchange(emit_log_hook, handle_message); }

}  // namespace baton::compute
