// Preloaded into a benchmark's servers: adds SYNC_DELAY_US microseconds to each sync and synchronous write.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

namespace {

void delay_sync() {
  static const long delay_us = std::strtol(std::getenv("SYNC_DELAY_US"), nullptr, 10);
  usleep(delay_us);
}

}  // namespace

extern "C" int fsync(int descriptor) {
  delay_sync();
  return syscall(SYS_fsync, descriptor);
}

extern "C" int fdatasync(int descriptor) {
  delay_sync();
  return syscall(SYS_fdatasync, descriptor);
}

extern "C" ssize_t pwrite(int descriptor, const void* buffer, size_t size_bytes, off_t offset) {
  if ((fcntl(descriptor, F_GETFL) & O_DSYNC) != 0) delay_sync();
  return syscall(SYS_pwrite64, descriptor, buffer, size_bytes, offset);
}
