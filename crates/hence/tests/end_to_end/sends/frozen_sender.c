// Preloaded into a process, to freeze it just before it writes a request for the path /freeze.
#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t writev(int file, const struct iovec *parts, int count) {
  if (count > 0 && memmem(parts->iov_base, parts->iov_len, " /freeze HTTP/1.1", 17)) raise(SIGSTOP);
  return syscall(SYS_writev, file, parts, count);
}
