// Preloaded into a node. Each `fsync` of the folder `votes-0` waits until one of a new file in it has begun.
// The process ends if none does.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

int fsync(int file) {
    static atomic_int files, folders;
    char link[64], path[4096] = {0};
    struct stat about;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/consensus/votes-0") && !fstat(file, &about)) {
        // A new file has only its header.
        if (S_ISREG(about.st_mode) && about.st_size == 4096) files++;
        int needed = S_ISDIR(about.st_mode) ? ++folders : 0;
        for (int waits = 0; files < needed; waits++) {
            if (waits == 3000) _exit(99);
            usleep(10000);
        }
    }
    return REAL(fsync)(file);
}
