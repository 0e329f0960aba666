// Preloaded into a node. While the file `slow-syncs` exists, each sync takes 250 ms longer.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

static void delay(void) {
    if (!access("slow-syncs", F_OK)) usleep(250000);
}

int fsync(int file) { return delay(), REAL(fsync)(file); }

int fdatasync(int file) { return delay(), REAL(fdatasync)(file); }

ssize_t pwritev2(int file, const struct iovec *parts, int count, off_t offset, int flags) {
    if (flags & (RWF_SYNC | RWF_DSYNC)) delay();
    return REAL(pwritev2)(file, parts, count, offset, flags);
}
