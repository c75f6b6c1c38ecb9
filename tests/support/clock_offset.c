// A preloaded library that adds $CLOCK_OFFSET_SECONDS to the wall clock of a process.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

int clock_gettime(clockid_t clock, struct timespec* result) {
  static int (*read_clock)(clockid_t, struct timespec*);
  if (read_clock == NULL) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int status = read_clock(clock, result);
  const char* offset_seconds = getenv("CLOCK_OFFSET_SECONDS");
  if (status == 0 && clock == CLOCK_REALTIME && offset_seconds != NULL) result->tv_sec += atol(offset_seconds);
  return status;
}
