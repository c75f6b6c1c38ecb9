#include "compute/storage/page_digests.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "common/crypto.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "storage/fd.h"
}

namespace baton::compute {
namespace {

/// A prefix of the page's SHA-256 hash. The file has one at the offset of each block, or zeros.
using Digest = std::array<char, 16>;

std::array<char, MAXPGPATH> get_digest_path(const ForkId& fork) {
  std::array<char, MAXPGPATH> path;
  char* fork_path = get_fork_path(fork);
  snprintf(path.data(), path.size(), "%s_digests", fork_path);
  pfree(fork_path);
  return path;
}

}  // namespace

bool update_page_digest(const ForkId& fork, uint32_t block, const char* page) {
  Digest digest;
  compute_sha256({page, BLCKSZ}).copy(digest.data(), digest.size());
  const int descriptor = BasicOpenFile(get_digest_path(fork).data(), O_RDWR | O_CLOEXEC | O_CREAT);
  const off_t offset = off_t{block} * std::ssize(digest);
  Digest old_digest = {};
  const bool is_unchanged =
      pread(descriptor, old_digest.data(), old_digest.size(), offset) > 0 && old_digest == digest;
  // Without the file, for example on a full disk, all pages are logged.
  if (!is_unchanged && pwrite(descriptor, digest.data(), digest.size(), offset) != std::ssize(digest))
    remove_page_digests(fork);
  if (descriptor >= 0) close(descriptor);
  return !is_unchanged;
}

uint32_t count_page_digests(const ForkId& fork) {
  struct stat attributes = {};
  return stat(get_digest_path(fork).data(), &attributes) == 0 ? attributes.st_size / sizeof(Digest) : 0;
}

void remove_page_digests(const ForkId& fork) {
  const auto path = get_digest_path(fork);
  // An outdated digest could make a clean stop omit a changed page.
  if (unlink(path.data()) != 0 && access(path.data(), F_OK) == 0)
    ereport(PANIC, errmsg("cannot remove \"%s\"", path.data()));
}

}  // namespace baton::compute
