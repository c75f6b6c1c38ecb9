// A preloaded library that adds an offset to the wall clock of a process. The offset is $CLOCK_OFFSET_SECONDS, or
// the 64-bit count of seconds in the file OFFSET_PATH, which may change while the process runs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* mapped_offset_seconds;

#ifdef OFFSET_PATH
// A compute can open no such file once it has entered its sandbox.
__attribute__((constructor)) static void map_offset_file(void) {
  const int descriptor = open(OFFSET_PATH, O_RDONLY);
  if (descriptor < 0) return;
  mapped_offset_seconds = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}
#endif

static int64_t get_offset_seconds(void) {
  if (mapped_offset_seconds != NULL) return *mapped_offset_seconds;
  const char* offset_seconds = getenv("CLOCK_OFFSET_SECONDS");
  return offset_seconds != NULL ? atol(offset_seconds) : 0;
}

static int (*read_clock)(clockid_t, struct timespec*);

// clock_gettime must not call dlsym: that calls free, and AddressSanitizer's free calls clock_gettime.
__attribute__((constructor)) static void find_next_clock_gettime(void) {
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec* result) {
  const int status = read_clock != NULL ? read_clock(clock, result) : syscall(SYS_clock_gettime, clock, result);
  if (status == 0 && clock == CLOCK_REALTIME) result->tv_sec += get_offset_seconds();
  return status;
}

#ifdef OFFSET_PATH
// PostgreSQL reads the clock with this function.
int gettimeofday(struct timeval* result, void* zone) {
  struct timespec time;
  const int status = clock_gettime(CLOCK_REALTIME, &time);
  *result = (struct timeval){time.tv_sec, time.tv_nsec / 1000};
  return status;
}
#endif
