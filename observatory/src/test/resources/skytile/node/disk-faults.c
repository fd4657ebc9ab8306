// Preloaded into a test's nodes, this makes their calls on some files fail. It changes no stored
// byte. DiskFaults.java builds it, and steers it through a file that every node maps.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

// Numbered as in DiskFaults.Call.
enum call { READ, OPEN, SYNC, STAT, WRITE, RENAME, DELETE, MISREAD };

static struct control {
  volatile int calls; // a bit for each call that fails
  int error; // 0 kills the process instead, just before call number one_in
  int one_in;
  int dealt;
  char pattern[PATH_MAX];
} *control;

static const char *folder;

#define REAL(name) \
  static __typeof__(name) *real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void map_control(void) {
  char path[PATH_MAX];
  folder = getenv("SKYTILE_DISK_FAULTS");
  snprintf(path, sizeof path, "%s/control", folder);
  int fd = open(path, O_RDWR);
  void *mapped = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (mapped == MAP_FAILED) abort();
  close(fd);
  control = mapped;
}

static int is_armed(enum call call) { return control && control->calls & 1 << call; }

// Gives the fault's number, from 1, or 0 if this call is to succeed.
static int fails(enum call call, const char *path) {
  if (!is_armed(call) || fnmatch(control->pattern, path, 0)) return 0;
  if (!control->error) {
    if (!__atomic_sub_fetch(&control->one_in, 1, __ATOMIC_RELAXED)) raise(SIGKILL);
    return 0;
  }
  if (random() % control->one_in) return 0;
  errno = control->error;
  return __atomic_add_fetch(&control->dealt, 1, __ATOMIC_RELAXED);
}

static int fails_on(enum call call, int fd) {
  if (!is_armed(call)) return 0;
  char link[32], path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 ? fails(call, path) : 0;
}

// A second name for the file lets the test see whether the node goes on using it.
static int sync_fails(int fd) {
  int number = fails_on(SYNC, fd);
  if (number) {
    char from[32], to[PATH_MAX];
    snprintf(from, sizeof from, "/proc/self/fd/%d", fd);
    snprintf(to, sizeof to, "%s/unsynced/%d", folder, number);
    (void)!linkat(AT_FDCWD, from, AT_FDCWD, to, AT_SYMLINK_FOLLOW); // fails for a folder
    errno = control->error;
  }
  return number;
}

static ssize_t misread(int fd, void *bytes, ssize_t count) {
  if (count > 0 && fails_on(MISREAD, fd)) ((char *)bytes)[random() % count] ^= 1 << random() % 8;
  return count;
}

#define WRAP(type, name, parameters, result) \
  type name parameters { \
    REAL(name); \
    return result; \
  }

#define WRAP_OPEN(name, ...) \
  { \
    REAL(name); \
    va_list rest; \
    va_start(rest, flags); \
    mode_t mode = flags & O_CREAT ? va_arg(rest, mode_t) : 0; \
    va_end(rest); \
    return fails(OPEN, path) ? -1 : real(__VA_ARGS__, mode); \
  }

int open(const char *path, int flags, ...) WRAP_OPEN(open, path, flags)
int open64(const char *path, int flags, ...) WRAP_OPEN(open64, path, flags)
WRAP(DIR *, opendir, (const char *path), fails(OPEN, path) ? NULL : real(path))

WRAP(ssize_t, read, (int fd, void *to, size_t n),
     fails_on(READ, fd) ? -1 : misread(fd, to, real(fd, to, n)))
WRAP(ssize_t, pread, (int fd, void *to, size_t n, off_t at),
     fails_on(READ, fd) ? -1 : misread(fd, to, real(fd, to, n, at)))
WRAP(ssize_t, pread64, (int fd, void *to, size_t n, off64_t at),
     fails_on(READ, fd) ? -1 : misread(fd, to, real(fd, to, n, at)))
WRAP(ssize_t, readv, (int fd, const struct iovec *to, int n),
     fails_on(READ, fd) ? -1 : real(fd, to, n))

WRAP(int, fsync, (int fd), sync_fails(fd) ? -1 : real(fd))
WRAP(int, fdatasync, (int fd), sync_fails(fd) ? -1 : real(fd))

WRAP(int, access, (const char *path, int mode), fails(STAT, path) ? -1 : real(path, mode))
WRAP(int, stat, (const char *path, struct stat *to), fails(STAT, path) ? -1 : real(path, to))
WRAP(int, stat64, (const char *path, struct stat64 *to), fails(STAT, path) ? -1 : real(path, to))
WRAP(int, statx, (int at, const char *path, int flags, unsigned mask, struct statx *to),
     fails(STAT, path) ? -1 : real(at, path, flags, mask, to))

// A runtime that was built against a C library older than 2.33 calls this for stat.
int __xstat64(int version, const char *path, struct stat64 *to) {
  (void)version;
  return stat64(path, to);
}

WRAP(ssize_t, write, (int fd, const void *from, size_t n),
     fails_on(WRITE, fd) ? -1 : real(fd, from, n))
WRAP(ssize_t, pwrite, (int fd, const void *from, size_t n, off_t at),
     fails_on(WRITE, fd) ? -1 : real(fd, from, n, at))
WRAP(ssize_t, pwrite64, (int fd, const void *from, size_t n, off64_t at),
     fails_on(WRITE, fd) ? -1 : real(fd, from, n, at))

WRAP(int, rename, (const char *from, const char *to), fails(RENAME, from) ? -1 : real(from, to))
WRAP(int, link, (const char *from, const char *to), fails(RENAME, from) ? -1 : real(from, to))
WRAP(int, unlink, (const char *path), fails(DELETE, path) ? -1 : real(path))
