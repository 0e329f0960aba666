// Writes each sync and rename to `steps`, and kills the process before step number KILL_AT.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void step(const char *call, const char *path) {
    static int count;
    if (__sync_add_and_fetch(&count, 1) == atoi(getenv("KILL_AT"))) raise(SIGKILL);
    FILE *steps = fopen("steps", "a");
    fprintf(steps, "%s %s\n", call, path);
    fclose(steps);
}

int fsync(int file) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) step("sync", path);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file);
}

int rename(const char *from, const char *to) {
    step("rename", to);
    return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
}
