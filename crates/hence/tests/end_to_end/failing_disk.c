// Preloaded into nodes, to make the files in their `ledger` folders fail. Each fault lasts while a file of its name is
// in the folder that FAULTS names.
//
//   all-reads   Every read fails. The first that does makes `reads-failed`.
//   INODE       Reads of that file's first sector fail.
//   sync        The next sync of a batch with "unlucky" in it fails, in any node, and `sync` becomes `unwritten`, which
//               says where the batch is. As on Linux it can still be read, until the file's cache is dropped.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define NEXT(function) ((typeof(&function))dlsym(RTLD_NEXT, #function))
#define SECTOR 4096

static __thread int next_sync_fails;

static char *fault(const char *name, char *path) {
  snprintf(path, PATH_MAX, "%s/%s", getenv("FAULTS"), name);
  return path;
}

static int is_on(const char *name) { return access(fault(name, (char[PATH_MAX]){0}), F_OK) == 0; }

static void note(const char *name) { close(creat(fault(name, (char[PATH_MAX]){0}), 0600)); }

static int is_a_ledgers(int file, char *path) {
  char link[32];
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  ssize_t length = readlink(link, path, PATH_MAX - 1);
  path[length < 0 ? 0 : length] = 0;
  return strstr(path, "/ledger/") != NULL;
}

static int read_fails(int file, off64_t offset) {
  char path[PATH_MAX], inode[32];
  struct stat about;
  if (!is_a_ledgers(file, path) || fstat(file, &about) != 0) return 0;
  if (is_on("all-reads")) {
    note("reads-failed");
    return 1;
  }
  snprintf(inode, sizeof inode, "%lu", (unsigned long)about.st_ino);
  return offset < SECTOR && is_on(inode);
}

ssize_t read(int file, void *bytes, size_t length) {
  if (!read_fails(file, lseek64(file, 0, SEEK_CUR))) return NEXT(read)(file, bytes, length);
  errno = EIO;
  return -1;
}

ssize_t pread64(int file, void *bytes, size_t length, off64_t offset) {
  if (!read_fails(file, offset)) return NEXT(pread64)(file, bytes, length, offset);
  errno = EIO;
  return -1;
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
  char path[PATH_MAX], armed[PATH_MAX], unwritten[PATH_MAX];
  if (memmem(bytes, length, "unlucky", 7) && is_a_ledgers(file, path) &&
      rename(fault("sync", armed), fault("unwritten", unwritten)) == 0) {
    FILE *where = fopen(unwritten, "w");
    fprintf(where, "%ld %zu %s\n", (long)offset, length, path);
    fclose(where);
    next_sync_fails = 1;
  }
  return NEXT(pwrite64)(file, bytes, length, offset);
}

int fdatasync(int file) {
  if (!next_sync_fails) return NEXT(fdatasync)(file);
  next_sync_fails = 0;
  errno = EIO;
  return -1;
}

int posix_fadvise(int file, off_t offset, off_t length, int advice) {
  char path[PATH_MAX], unwritten[PATH_MAX], its_path[PATH_MAX];
  long start, count;
  FILE *where = advice == POSIX_FADV_DONTNEED ? fopen(fault("unwritten", unwritten), "r") : NULL;
  if (where) {
    if (fscanf(where, "%ld %ld %4095[^\n]", &start, &count, its_path) == 3 && is_a_ledgers(file, path) &&
        strcmp(path, its_path) == 0) {
      int disk = open(path, O_WRONLY);
      void *zeroes = calloc(count, 1);
      NEXT(pwrite64)(disk, zeroes, count, start);
      free(zeroes);
      close(disk);
      unlink(unwritten);
    }
    fclose(where);
  }
  return NEXT(posix_fadvise)(file, offset, length, advice);
}
