// Preloaded into a node, this gives it a wall clock and a disk that the check can tamper with.
// `hardware.rs` writes the controls, and reads the list of writes that were not yet synced.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timex.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

struct controls { int64_t clock_ahead_s, sync_us, write_us_per_kib, hangs, sync_error, lists_writes, failing_reads_percent, fails_ledger, stalls_followers, stalls_senders, stalls_gateway, slept_s, is_synchronised; };
// A write is followed by the bytes that it replaced. A sync covers the first `offset` bytes of the list.
struct entry { uint64_t is_sync, inode, offset, old_size, replaced; };

static const struct controls untouched;
static const volatile struct controls *controls = &untouched;
static int (*true_clock)(clockid_t, struct timespec *);
static int list = -1;

__attribute__((constructor)) static void attach(void) {
    const char *path = getenv("HENCE_CHECK_CONTROLS"), *list_path = getenv("HENCE_CHECK_UNSYNCED");
    if (!path || !list_path) return;
    int file = open(path, O_RDONLY);
    controls = mmap(NULL, sizeof *controls, PROT_READ, MAP_SHARED, file, 0);
    list = open(list_path, O_WRONLY | O_APPEND | O_CLOEXEC);
    if (controls == MAP_FAILED || list < 0) abort();
    close(file);
}

// On few cores the two share a thread.
static int is_follower(void) {
    char name[16];
    return !prctl(PR_GET_NAME, name) && (!strcmp(name, "relay") || !strcmp(name, "store") || !strcmp(name, "relay+store"));
}

// The kernel cuts a long name short, to something like "gateway+cache-s".
static int is_sender(void) {
    char name[16];
    return !prctl(PR_GET_NAME, name) && strstr(name, "-s") && (strstr(name, "relay") || strstr(name, "cache") || strstr(name, "store"));
}

static int is_gateway(void) {
    char name[16];
    return !prctl(PR_GET_NAME, name) && !strcmp(name, "gateway");
}

// Every role reads the clock in each turn.
int clock_gettime(clockid_t clock, struct timespec *time) {
    while (controls->stalls_followers && is_follower()) usleep(1000);
    while (controls->stalls_senders && is_sender()) usleep(1000);
    while (controls->stalls_gateway && is_gateway()) usleep(1000);
    if (!true_clock) true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int result = true_clock(clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += controls->clock_ahead_s;
    if (clock == CLOCK_BOOTTIME) time->tv_sec += controls->slept_s;
    return result;
}

int adjtimex(struct timex *state) {
    (void)state;
    return controls->is_synchronised ? TIME_OK : TIME_ERROR;
}

static void add(struct entry entry, void *bytes) {
    struct iovec parts[] = {{&entry, sizeof entry}, {bytes, entry.replaced}};
    syscall(SYS_writev, list, parts, 2);
}

// An offset of -1 is wherever the file's own position is.
static void before_writing(int file, off_t offset, size_t length) {
    struct stat status;
    if (file <= STDERR_FILENO || !(controls->write_us_per_kib || controls->lists_writes)) return;
    if (fstat(file, &status) || !S_ISREG(status.st_mode)) return;
    for (size_t kib = length / 1024; kib > 0 && controls->write_us_per_kib; kib--) usleep(controls->write_us_per_kib);
    int flags = fcntl(file, F_GETFL);
    if (!controls->lists_writes || (flags & O_DSYNC)) return;
    if (offset < 0) offset = flags & O_APPEND ? status.st_size : lseek(file, 0, SEEK_CUR);
    char path[32], *old = malloc(length);
    snprintf(path, sizeof path, "/proc/self/fd/%d", file);
    int readable = open(path, O_RDONLY | O_CLOEXEC);
    ssize_t replaced = pread(readable, old, length, offset);
    if (replaced >= 0) add((struct entry){0, status.st_ino, offset, status.st_size, replaced}, old);
    close(readable);
    free(old);
}

ssize_t write(int file, const void *bytes, size_t length) {
    before_writing(file, -1, length);
    return syscall(SYS_write, file, bytes, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off_t offset) {
    before_writing(file, offset, length);
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}

// Only a store's reads fail, or only a ledger's, and nothing on the disk changes.
static int fails_to_read(int file) {
    if (!controls->failing_reads_percent || random() % 100 >= controls->failing_reads_percent) return 0;
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, controls->fails_ledger ? "/ledger/" : "/store/");
}

ssize_t pread64(int file, void *bytes, size_t length, off_t offset) {
    if (fails_to_read(file)) return errno = EIO, -1;
    return syscall(SYS_pread64, file, bytes, length, offset);
}

ssize_t read(int file, void *bytes, size_t length) {
    if (controls->fails_ledger && fails_to_read(file)) return errno = EIO, -1;
    return syscall(SYS_read, file, bytes, length);
}

static int sync_by(long call, int file) {
    struct stat status;
    off_t covered = lseek(list, 0, SEEK_END);
    if (controls->sync_us) usleep(controls->sync_us);
    while (controls->hangs) usleep(2000);
    if (controls->sync_error) return errno = controls->sync_error, -1;
    int result = syscall(call, file);
    if (controls->lists_writes && !result && !fstat(file, &status)) add((struct entry){1, status.st_ino, covered, 0, 0}, NULL);
    return result;
}

int fsync(int file) { return sync_by(SYS_fsync, file); }
int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }
