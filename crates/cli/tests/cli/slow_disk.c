// Preloaded into a node: every read of a run of the state waits while the file `gate` exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

ssize_t pread64(int file, void *buffer, size_t length, off64_t offset) {
    char link[64], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t end = readlink(link, path, sizeof path);
    if (end > 4 && !memcmp(path + end - 4, ".run", 4))
        while (!access("gate", F_OK)) usleep(10000);
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    return real(file, buffer, length, offset);
}
