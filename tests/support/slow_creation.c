/*
 * Preloaded into nodes. While the file DELAY_PATH exists, each creation of a file below DIRECTORY waits for the
 * milliseconds in that file.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int read_delay_ms(void) {
  int delay_ms = 0;
  FILE *file = fopen(DELAY_PATH, "re");
  if (file == NULL) return 0;
  if (fscanf(file, "%d", &delay_ms) != 1) delay_ms = 0;
  fclose(file);
  return delay_ms;
}

static void delay_creation(const char *path) {
  if (strncmp(path, DIRECTORY, strlen(DIRECTORY)) != 0) return;
  for (int elapsed_ms = 0; elapsed_ms < read_delay_ms(); elapsed_ms += 20) usleep(20000);
}

int open(const char *path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int mode = va_arg(arguments, int);
  va_end(arguments);
  if ((flags & O_CREAT) != 0) delay_creation(path);
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int mkostemp(char *path_template, int flags) {
  delay_creation(path_template);
  return mkostemps(path_template, 0, flags);
}
