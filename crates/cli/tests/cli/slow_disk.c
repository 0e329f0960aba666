// Preloaded into a node. Every read of a run of the state waits while the file `read-gate` exists,
// and every write to the state's log while `write-gate` does.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void pass(const char *gate, int file, const char *extension) {
    char link[64], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t end = readlink(link, path, sizeof path - 1);
    if (end < 4) return;
    path[end] = 0;
    if (strstr(path, "/state/") && !strcmp(path + end - 4, extension))
        while (!access(gate, F_OK)) usleep(10000);
}

ssize_t pread64(int file, void *buffer, size_t length, off64_t offset) {
    pass("read-gate", file, ".run");
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    return real(file, buffer, length, offset);
}

ssize_t pwrite64(int file, const void *buffer, size_t length, off64_t offset) {
    pass("write-gate", file, ".log");
    ssize_t (*real)(int, const void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pwrite64");
    return real(file, buffer, length, offset);
}
