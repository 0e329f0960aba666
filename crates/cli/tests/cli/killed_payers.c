// Kills the process at step $KILL_AT. A step is the moment before a file's sync, a request or a printed line,
// or the moment after one of the last two. Each rename of a payer's file lies between two steps.
// With $AT_FOLDERS, the moment before a folder's sync is a step too.
#include <signal.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static void step(void) {
    static int steps;
    const char *last = getenv("KILL_AT");
    if (last && steps++ == atoi(last)) raise(SIGKILL);
}

// No power is cut, so nothing need reach the disk.
int fsync(int fd) {
    struct stat it;
    if (getenv("AT_FOLDERS") || (fstat(fd, &it) == 0 && S_ISREG(it.st_mode))) step();
    return 0;
}

ssize_t write(int fd, const void *bytes, size_t count) {
    if (fd <= 2) step();
    ssize_t written = syscall(SYS_write, fd, bytes, count);
    if (fd <= 2) step();
    return written;
}

// Only a request with a body changes the chain.
ssize_t writev(int fd, const struct iovec *parts, int count) {
    if (count > 1) step();
    ssize_t written = syscall(SYS_writev, fd, parts, count);
    if (count > 1) step();
    return written;
}
