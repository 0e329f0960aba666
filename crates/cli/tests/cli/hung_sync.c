// Preloaded into a node. One sync of a file of blocks renames the file `hang` to `hung`, waits until that is gone, and fails.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int fdatasync(int file) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".blocks-v1") && !rename("hang", "hung")) {
        // The limit lets the node of a failed test end.
        for (int waits = 0; waits < 3000 && !access("hung", F_OK); waits++) usleep(100000);
        errno = EIO;
        return -1;
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}

static int is_hit(int file, const char *folder) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return !access("full", F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, folder);
}

// While the file `full` exists, no sync of the state's folder returns, and the votes have no room.
int fsync(int file) {
    for (int waits = 0; waits < 3000 && is_hit(file, "/data/state"); waits++) usleep(100000);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    if (is_hit(file, "/data/consensus")) return errno = ENOSPC, -1;
    return ((typeof(&pwrite64))dlsym(RTLD_NEXT, "pwrite64"))(file, bytes, length, offset);
}
