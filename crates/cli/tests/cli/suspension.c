// Preloaded into a node. The length of the file `slept` is for how many seconds its machine has been suspended.
// As in the kernel, that time counts on the clock since boot, and not on the monotonic one.
// That of `hidden` is for how many it has been paused by a host that hides this from both.
// While `unset` exists, the wall clock has missed that pause too.
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    struct stat slept;
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_BOOTTIME && !stat("slept", &slept)) now->tv_sec += slept.st_size;
    int is_steady = clock == CLOCK_BOOTTIME || clock == CLOCK_MONOTONIC;
    if ((is_steady || (clock == CLOCK_REALTIME && !stat("unset", &slept))) && !stat("hidden", &slept))
        now->tv_sec -= slept.st_size;
    return failed;
}
