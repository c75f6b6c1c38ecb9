/* Preloaded into an agent: delays each pwrite to a file whose directory has an entry "slow-disk". */
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int descriptor, const void *buffer, size_t size_bytes, off_t offset) {
  char link_path[64], path[PATH_MAX] = "";
  snprintf(link_path, sizeof(link_path), "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof(path) - 16) > 0 && path[0] == '/') {
    strcpy(strrchr(path, '/'), "/slow-disk");
    if (access(path, F_OK) == 0) usleep(1000000 / 15);
  }
  return syscall(SYS_pwrite64, descriptor, buffer, size_bytes, offset);
}
