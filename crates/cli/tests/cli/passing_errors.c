// Preloaded into a node. The variable FAILING names a kind of call, and FAILURES says how many of the
// first such calls fail on the files of votes. No file is changed.
// If it is `outage`, every read under `data/consensus` fails.
// If it is `folders`, `data/chain` cannot be listed, and no new file be read from the disk.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

static int fails(const char *call, const char *path) {
    static atomic_int failures;
    int is_read = !strcmp(call, "read");
    if (!strcmp(getenv("FAILING"), "outage"))
        return is_read && strstr(path, "/data/consensus/");
    if (!strcmp(getenv("FAILING"), "folders"))
        return is_read ? strstr(path, "/device-check-") != 0 : !strcmp(call, "list") && strstr(path, "data/chain");
    if (strcmp(getenv("FAILING"), call)) return 0;
    return strstr(path, "/votes.") && failures++ < atoi(getenv("FAILURES"));
}

static int fails_on(const char *call, int file) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && fails(call, path);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (fails("open", path)) return errno = ENOMEM, -1;
    return REAL(open64)(path, flags, mode);
}

DIR *opendir(const char *path) {
    if (fails("list", path)) return errno = EIO, NULL;
    return REAL(opendir)(path);
}

ssize_t read(int file, void *buffer, size_t length) {
    if (fails_on("read", file)) return errno = EIO, -1;
    return REAL(read)(file, buffer, length);
}

ssize_t pread64(int file, void *buffer, size_t length, off64_t offset) {
    if (fails_on("read", file)) return errno = EIO, -1;
    return REAL(pread64)(file, buffer, length, offset);
}
