// Preloaded into a process, to add the path of all that it syncs to the file that SYNCS names.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int fsync(int file) {
  char link[32], path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  int notes = open(getenv("SYNCS"), O_WRONLY | O_APPEND | O_CREAT, 0600);
  if (readlink(link, path, PATH_MAX - 1) > 0) dprintf(notes, "%s\n", path);
  close(notes);
  return ((typeof(&fsync))dlsym(RTLD_NEXT, "fsync"))(file);
}
