#include "compute/log/prepared_state_limit.h"

#include <sys/stat.h>
#include <unistd.h>

#include "common/units.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/twophase.h"
#include "storage/fd.h"
}

namespace baton::compute {
namespace {

constexpr char kTwoPhaseDirectory[] = "pg_twophase";
/// An ingest snapshot has up to three copies of this state, and must be smaller than 1 GiB.
constexpr int kMaxPreparedStateKib = 128 * 1024;

int max_prepared_state_kib = kMaxPreparedStateKib;

uint64_t get_prepared_state_bytes() {
  uint64_t total_bytes = 0;
  DIR* directory = AllocateDir(kTwoPhaseDirectory);
  while (const dirent* entry = ReadDir(directory, kTwoPhaseDirectory)) {
    struct stat attributes = {};
    if (fstatat(dirfd(directory), entry->d_name, &attributes, 0) == 0 && S_ISREG(attributes.st_mode))
      total_bytes += attributes.st_size;
  }
  FreeDir(directory);
  return total_bytes;
}

/// The file exists before the check, so of two concurrent transactions at least one counts the other.
void check_prepared_state(const char* path, size_t size_bytes) {
  const uint64_t limit_bytes = max_prepared_state_kib * kKiB;
  // Files within an equal share of the limit skip the directory scan. Together they can double the limit.
  if (size_bytes * max_prepared_xacts <= limit_bytes || get_prepared_state_bytes() <= limit_bytes) return;
  unlink(path);
  ereport(ERROR, errcode(ERRCODE_PROGRAM_LIMIT_EXCEEDED),
          errmsg("the state of all prepared transactions would exceed baton.max_prepared_state=%dkB",
                 max_prepared_state_kib),
          errdetail("This transaction has %zu bytes of state.", size_bytes),
          errhint("Finish other prepared transactions, or use fewer subtransactions and schema changes."));
}

}  // namespace

void init_prepared_state_limit() {
  DefineCustomIntVariable("baton.max_prepared_state", "Total size of the state of prepared transactions.",
                          nullptr, &max_prepared_state_kib, kMaxPreparedStateKib, 64, kMaxPreparedStateKib,
                          PGC_SUSET, GUC_UNIT_KB, nullptr, nullptr, nullptr);
  two_phase_file_hook = check_prepared_state;
}

}  // namespace baton::compute
