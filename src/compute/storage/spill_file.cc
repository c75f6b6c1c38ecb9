#include "compute/storage/spill_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/bytes.h"
#include "compute/storage/sequence_page.h"
#include "compute/storage/shared_state.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "access/gist.h"
#include "catalog/pg_tablespace_d.h"
#include "common/relpath.h"
#include "storage/fd.h"
}

namespace baton::compute {
namespace {

constexpr size_t kLockCount = 16;
constexpr size_t kFileCounterCount = 16384;

LWLockPadded* locks = nullptr;
/// The number of spill files, by relation hash.
std::atomic<uint32_t>* file_counts = nullptr;

/// One relation's spill file, locked and opened. Error recovery releases the lock.
class SpillFile {
 public:
  static std::atomic<uint32_t>& get_file_count(const ForkId& fork) {
    return file_counts[fork.compute_hash() % kFileCounterCount];
  }
  static bool may_exist(const ForkId& fork) { return fork.fork == MAIN_FORKNUM && get_file_count(fork) > 0; }

  SpillFile(const ForkId& fork, LWLockMode mode) : lock_(&locks[fork.compute_hash() % kLockCount].lock) {
    // relpath() allocates, which a truncation's critical section forbids.
    if (fork.tablespace == GLOBALTABLESPACE_OID) {
      snprintf(path_.data(), path_.size(), "global/%u.spill", fork.relation);
    } else if (fork.tablespace == DEFAULTTABLESPACE_OID) {
      snprintf(path_.data(), path_.size(), "base/%u/%u.spill", fork.database, fork.relation);
    } else {
      snprintf(path_.data(), path_.size(), "pg_tblspc/%u/%s/%u/%u.spill", fork.tablespace,
               TABLESPACE_VERSION_DIRECTORY, fork.database, fork.relation);
    }
    LWLockAcquire(lock_, mode);
    open_file(0);
  }

  void open_file(int flags) { descriptor_ = BasicOpenFile(path_.data(), O_RDWR | O_CLOEXEC | flags); }
  /// Valid directly after opening. Any other failure makes the next operation fail.
  [[nodiscard]] bool is_missing() const { return descriptor_ < 0 && errno == ENOENT; }
  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  [[nodiscard]] const char* get_path() const { return path_.data(); }

  /// Unlocks the file. Unless `has_succeeded`, reports errno for `operation`.
  void close_file(bool has_succeeded, const char* operation, int error_level) {
    const int error_number = errno;
    if (descriptor_ >= 0) close(descriptor_);
    LWLockRelease(lock_);
    if (has_succeeded) return;
    errno = error_number;
    ereport(error_level, errcode_for_file_access(), errmsg("cannot %s \"%s\": %m", operation, get_path()));
  }

 private:
  LWLock* lock_;
  std::array<char, 128> path_;
  int descriptor_ = -1;
};

off_t get_offset(uint32_t block) { return off_t{block} * BLCKSZ; }

bool write_page(int descriptor, uint32_t block, const void* page) {
  const ssize_t written_bytes = pwrite(descriptor, page, BLCKSZ, get_offset(block));
  if (written_bytes >= 0) errno = ENOSPC;
  return written_bytes == BLCKSZ;
}

bool remove_blocks(const SpillFile& file, const ForkId& fork, uint32_t first_block, uint32_t end_block) {
  const int descriptor = file.get_descriptor();
  struct stat attributes = {};
  if (fstat(descriptor, &attributes) != 0) return false;
  const off_t start = get_offset(first_block);
  const off_t length = std::min(get_offset(end_block), attributes.st_size) - start;
  if (start > 0 || length < attributes.st_size) {
    if (length <= 0) return true;
    if (fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, length) != 0) return false;
    const bool is_empty = lseek(descriptor, 0, SEEK_DATA) < 0 && errno == ENXIO;
    if (!is_empty) return true;
  }
  if (unlink(file.get_path()) != 0) return false;
  --SpillFile::get_file_count(fork);
  return true;
}

}  // namespace

void init_spill_files() {
  register_zeroed_memory("baton spill file counts", &file_counts, kFileCounterCount);
  register_locks("BatonSpill", &locks, kLockCount);
}

bool needs_spill(const ForkId& fork, const void* content) {
  auto* page = static_cast<Page>(const_cast<void*>(content));
  if (storage.is_replica || fork.fork != MAIN_FORKNUM || PageIsNew(page)) return false;
  if (PageGetLSN(page) > GistBuildLSN) return is_sequence_page(page);
  // An empty heap page may come back as zeros.
  return PageGetSpecialSize(page) > 0 || !PageIsEmpty(page);
}

void spill_page(const ForkId& fork, uint32_t block, const void* page) {
  SpillFile file(fork, LW_EXCLUSIVE);
  if (file.is_missing()) {
    file.open_file(O_CREAT);
    if (file.get_descriptor() >= 0) ++SpillFile::get_file_count(fork);
  }
  file.close_file(file.get_descriptor() >= 0 && write_page(file.get_descriptor(), block, page), "write",
                  ERROR);
  ++storage.shared->counters.pages_spilled;
}

bool has_spilled_pages(const ForkId& fork) {
  if (!SpillFile::may_exist(fork)) return false;
  SpillFile file(fork, LW_SHARED);
  const bool exists = !file.is_missing();
  file.close_file(true, "open", ERROR);
  return exists;
}

bool read_spilled_page(const ForkId& fork, uint32_t block, void* page) {
  if (!SpillFile::may_exist(fork)) return false;
  SpillFile file(fork, LW_SHARED);
  ssize_t read_bytes = file.is_missing() ? 0 : -1;
  if (file.get_descriptor() >= 0) read_bytes = pread(file.get_descriptor(), page, BLCKSZ, get_offset(block));
  file.close_file(read_bytes >= 0, "read", ERROR);
  return read_bytes == BLCKSZ && !PageIsNew(static_cast<Page>(page));
}

void remove_spilled_pages(const ForkId& fork, uint32_t first_block, uint32_t end_block, int error_level) {
  if (!SpillFile::may_exist(fork)) return;
  SpillFile file(fork, LW_EXCLUSIVE);
  const bool has_succeeded =
      file.is_missing() || (file.get_descriptor() >= 0 && remove_blocks(file, fork, first_block, end_block));
  file.close_file(has_succeeded, "remove pages from", error_level);
}

}  // namespace baton::compute
