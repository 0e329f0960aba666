// Preloaded into a node. No file of blocks is ever opened for writing: the call makes the file `stalled`, and hangs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    int (*real)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    if ((flags & O_CREAT) && strstr(path, ".blocks-v1")) {
        close(real("stalled", O_CREAT | O_WRONLY, 0600));
        for (;;) pause();
    }
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    return real(path, flags, mode);
}
