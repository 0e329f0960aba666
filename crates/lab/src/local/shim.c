// Preloaded into a node, so that the lab can spoil its disk and its clock while it runs.
//
// The lab writes `struct faults` into the file that KESTREL_LAB_FAULTS names, and every call here
// reads it afresh. See shim.rs for the other end.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

struct faults {
    int64_t skew_ns;
    int64_t sync_ms;       // added to each sync; negative: until the fault ends
    int64_t full;          // writes fail with ENOSPC
    char prefix[PATH_MAX]; // of the paths that the two above apply to
};

static const struct faults none;
static const volatile struct faults *faults = &none;

__attribute__((constructor)) static void attach(void) {
    const char *path = getenv("KESTREL_LAB_FAULTS");
    int file = path ? open(path, O_RDONLY) : -1;
    void *shared = mmap(NULL, sizeof none, PROT_READ, MAP_SHARED, file, 0);
    if (shared == MAP_FAILED) abort(); // A fault that is silently not made would pass its test.
    faults = shared;
    close(file);
}

#define REAL(name)                                                                                 \
    ({                                                                                             \
        static __typeof__(name) *real;                                                             \
        real ? real : (real = dlsym(RTLD_NEXT, #name));                                            \
    })

static int is_affected(int file) {
    char link[32], path[PATH_MAX] = {0};
    const char *prefix = (const char *)faults->prefix;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, prefix, strlen(prefix));
}

static void delay_sync(int file) {
    if (!faults->sync_ms || !is_affected(file)) return;
    for (int64_t waited = 0; faults->sync_ms < 0 || waited < faults->sync_ms; waited += 5)
        usleep(5000);
}

static int is_full(int file) {
    if (!faults->full || !is_affected(file)) return 0;
    errno = ENOSPC;
    return 1;
}

int fsync(int file) { return delay_sync(file), REAL(fsync)(file); }
int fdatasync(int file) { return delay_sync(file), REAL(fdatasync)(file); }

ssize_t write(int file, const void *bytes, size_t count) {
    return is_full(file) ? -1 : REAL(write)(file, bytes, count);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    return is_full(file) ? -1 : REAL(writev)(file, parts, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    return is_full(file) ? -1 : REAL(pwrite64)(file, bytes, count, offset);
}

ssize_t pwritev2(int file, const struct iovec *parts, int count, off_t offset, int flags) {
    if (flags & (RWF_SYNC | RWF_DSYNC)) delay_sync(file);
    return is_full(file) ? -1 : REAL(pwritev2)(file, parts, count, offset, flags);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = REAL(clock_gettime)(clock, now);
    if (!failed && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        int64_t ns = now->tv_sec * 1000000000LL + now->tv_nsec + faults->skew_ns;
        *now = (struct timespec){ns / 1000000000, ns % 1000000000};
    }
    return failed;
}
