/* A client of NFS, as far as nfs(5) describes its cache of names: a name that it has missed stays
 * missing until the process opens that name's own folder. This one has missed the names that contain MISSED. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

static ino_t opened[1024];
static int count;

static int is_fresh(const char *path) {
    char folder[4096];
    struct stat it;
    strcpy(folder, path);
    *strrchr(folder, '/') = 0;
    for (int at = 0; at < count && !stat(folder, &it); at++)
        if (opened[at] == it.st_ino) return 1;
    return 0;
}

int open64(const char *path, int flags, ...) {
    int (*real)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    const char *name = strrchr(path, '/'), *missed = getenv("MISSED");
    if (missed && name && strstr(name, missed) && !is_fresh(path)) return errno = ENOENT, -1;
    struct stat it;
    int file = real(path, flags, mode);
    if (file >= 0 && !fstat(file, &it) && S_ISDIR(it.st_mode) && count < 1024) opened[count++] = it.st_ino;
    return file;
}
