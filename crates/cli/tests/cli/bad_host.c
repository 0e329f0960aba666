// Preloaded into a node. Its kernel refuses BBR and large buffers, it may open few files, and while
// the file `bad-host` exists its clock is 90 s fast and its disk takes 400 ms to sync a block.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

__attribute__((constructor)) static void limit_files(void) {
    if (setrlimit(RLIMIT_NOFILE, &(struct rlimit){1024, 1024})) _exit(99);
}

int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    static const int small = 100000;
    if (level == IPPROTO_TCP && name == TCP_CONGESTION) return errno = EPERM, -1;
    if (level == SOL_SOCKET && name == SO_RCVBUF) value = &small;
    return REAL(setsockopt)(socket, level, name, value, length);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = REAL(clock_gettime)(clock, now);
    if (!failed && clock == CLOCK_REALTIME && !access("bad-host", F_OK)) now->tv_sec += 90;
    return failed;
}

int fdatasync(int file) {
    if (!access("bad-host", F_OK)) usleep(400000);
    return REAL(fdatasync)(file);
}
