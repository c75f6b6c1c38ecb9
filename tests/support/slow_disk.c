/*
 * Preloaded into nodes. If a file's directory has a file "slow-disk", each pwrite waits for the milliseconds in that
 * file, or until it is removed. A negative number fails the call with EIO.
 * If SLOW_DISK_SYNC_LATENCY is set, each sync and each synchronous pwrite also has the latency of a busy disk.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int read_delay_ms(const char *path) {
  int delay_ms = 0;
  FILE *file = fopen(path, "re");
  if (file == NULL) return 0;
  if (fscanf(file, "%d", &delay_ms) != 1) delay_ms = 0;
  fclose(file);
  return delay_ms;
}

/* The values are the percentiles 50, 90, 99 and 99.9 in journal/test-storage.md. */
static long add_sync_latency(long result) {
  if (result < 0 || getenv("SLOW_DISK_SYNC_LATENCY") == NULL) return result;
  const unsigned rank = arc4random_uniform(1000);
  usleep(rank < 900 ? 440 : rank < 990 ? 1700 : rank < 999 ? 16000 : 390000);
  return result;
}

int fsync(int descriptor) { return add_sync_latency(syscall(SYS_fsync, descriptor)); }

int fdatasync(int descriptor) { return add_sync_latency(syscall(SYS_fdatasync, descriptor)); }

ssize_t pwrite(int descriptor, const void *buffer, size_t size_bytes, off_t offset) {
  char link_path[64], path[PATH_MAX] = "";
  snprintf(link_path, sizeof(link_path), "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof(path) - 16) > 0 && path[0] == '/') {
    strcpy(strrchr(path, '/'), "/slow-disk");
    if (read_delay_ms(path) < 0) {
      errno = EIO;
      return -1;
    }
    for (int elapsed_ms = 0, remaining_ms; (remaining_ms = read_delay_ms(path) - elapsed_ms) > 0; elapsed_ms += 100)
      usleep(1000 * (remaining_ms < 100 ? remaining_ms : 100));
  }
  const int flags = fcntl(descriptor, F_GETFL);
  const long result = syscall(SYS_pwrite64, descriptor, buffer, size_bytes, offset);
  return flags & O_DSYNC ? add_sync_latency(result) : result;
}
