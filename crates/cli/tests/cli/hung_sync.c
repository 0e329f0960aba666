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
