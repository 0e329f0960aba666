// Preloaded into a command. What it prints never reaches the disk.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/stat.h>

int fsync(int file) {
    struct stat synced, output;
    if (!fstat(file, &synced) && !fstat(1, &output) && synced.st_ino == output.st_ino) return errno = EIO, -1;
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file);
}
