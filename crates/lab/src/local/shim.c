// Preloaded into a node, so that the lab can spoil its disk and its clock while it runs.
//
// The lab writes `struct faults` into the file that KESTREL_LAB_FAULTS names, and every call here
// reads it afresh. See shim.rs for the other end. If KESTREL_LAB_SYNCED names a folder, what each
// sync has made durable is kept there, as power.rs describes.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

struct faults {
    int64_t skew_ns;
    int64_t sync_ms;       // added to each sync; negative: until the fault ends
    int64_t full;          // writes fail with ENOSPC
    int64_t operations;    // a second, for reads and syncs together; 0: no limit
    char prefix[PATH_MAX]; // of the paths that the three above apply to
    char unreadable[PATH_MAX]; // of those whose plain `read` fails with EIO; empty: none
};

static const struct faults none;
static const volatile struct faults *faults = &none;
static int synced_folder = -1, sync_log = -1;
static pthread_mutex_t sync_log_lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_mutex_t mirror_lock = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void attach(void) {
    const char *path = getenv("KESTREL_LAB_FAULTS");
    int file = path ? open(path, O_RDONLY) : -1;
    void *shared = mmap(NULL, sizeof none, PROT_READ, MAP_SHARED, file, 0);
    if (shared == MAP_FAILED) abort(); // A fault that is silently not made would pass its test.
    faults = shared;
    close(file);
    if (!(path = getenv("KESTREL_LAB_SYNCED"))) return;
    synced_folder = open(path, O_RDONLY | O_DIRECTORY);
    if ((sync_log = openat(synced_folder, "log", O_WRONLY | O_APPEND | O_CREAT, 0600)) < 0) abort();
}

#define REAL(name)                                                                                 \
    ({                                                                                             \
        static __typeof__(name) *real;                                                             \
        real ? real : (real = dlsym(RTLD_NEXT, #name));                                            \
    })

static int is_under(int file, const char *prefix) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, prefix, strlen(prefix));
}

static int is_affected(int file) { return is_under(file, (const char *)faults->prefix); }

// Waits for so many operations to pass a disk that does them in turn.
static void queue_for_disk(int64_t count) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static int64_t free_at;
    int64_t rate = faults->operations;
    struct timespec time;
    if (!rate) return;
    REAL(clock_gettime)(CLOCK_MONOTONIC, &time);
    int64_t now = time.tv_sec * 1000000000LL + time.tv_nsec;
    pthread_mutex_lock(&lock);
    int64_t done = free_at = (free_at > now ? free_at : now) + count * 1000000000LL / rate;
    pthread_mutex_unlock(&lock);
    time = (struct timespec){done / 1000000000, done % 1000000000};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) == EINTR) continue;
}

static int is_capped(int file) { return faults->operations && is_affected(file); }

static void delay_sync(int file) {
    // The data, the journal and its commit each wait for the last.
    for (int turn = 0; turn < 3 && is_capped(file); turn++) queue_for_disk(3);
    if (!faults->sync_ms || !is_affected(file)) return;
    for (int64_t waited = 0; faults->sync_ms < 0 || waited < faults->sync_ms; waited += 5)
        usleep(5000);
}

static int is_full(int file) {
    if (!faults->full || !is_affected(file)) return 0;
    errno = ENOSPC;
    return 1;
}

// Whether this is a file whose writes and syncs are logged.
static int is_logged(int file, struct stat *now) {
    return sync_log >= 0 && file > STDERR_FILENO && !fstat(file, now) && S_ISREG(now->st_mode);
}

static void log_length(const char *what, const struct stat *file) {
    char line[64];
    uintmax_t inode = file->st_ino, size = file->st_size;
    int length = snprintf(line, sizeof line, "%s %ju %ju\n", what, inode, size);
    if (REAL(write)(sync_log, line, length) != length) abort();
}

static void log_write(int file) {
    struct stat before;
    if (!is_logged(file, &before)) return;
    // Measured again under the lock, so that no sync of a longer file is logged in between.
    pthread_mutex_lock(&sync_log_lock);
    if (is_logged(file, &before)) log_length("write", &before);
    pthread_mutex_unlock(&sync_log_lock);
}

static void log_sync(const struct stat *synced) {
    pthread_mutex_lock(&sync_log_lock);
    log_length("sync", synced);
    pthread_mutex_unlock(&sync_log_lock);
}

// Calls `visit` for each file in the folder `from` that `to` does not have under the same name.
static void each_difference(int from, int to, void (*visit)(int, const char *, int)) {
    DIR *listing = fdopendir(openat(from, ".", O_RDONLY | O_DIRECTORY));
    if (!listing) abort();
    for (struct dirent *entry; (entry = readdir(listing));) {
        struct stat ours, theirs;
        if (fstatat(from, entry->d_name, &ours, 0) || !S_ISREG(ours.st_mode)) continue;
        if (fstatat(to, entry->d_name, &theirs, 0) || theirs.st_ino != ours.st_ino)
            visit(from, entry->d_name, to);
    }
    closedir(listing);
}

// By way of a spare name, so that a kill never leaves a replaced name with no file at all.
static void add_name(int folder, const char *name, int mirror) {
    unlinkat(synced_folder, "spare", 0);
    if (linkat(folder, name, synced_folder, "spare", 0)) {
        if (errno != ENOENT) abort();
    } else if (renameat(synced_folder, "spare", mirror, name)) {
        abort();
    }
}

static void drop_name(int mirror, const char *name, int folder) {
    if (faccessat(folder, name, F_OK, 0)) unlinkat(mirror, name, 0);
}

// If this is a folder, its mirror gets the names that it has now.
static void mirror_names(int folder) {
    struct statx about;
    int wanted = STATX_TYPE | STATX_INO | STATX_BTIME;
    if (synced_folder < 0 || statx(folder, "", AT_EMPTY_PATH, wanted, &about)) return;
    if (!S_ISDIR(about.stx_mode)) return;
    char name[64];
    uintmax_t born_ns = about.stx_mask & STATX_BTIME ? about.stx_btime.tv_nsec : 0;
    snprintf(name, sizeof name, "%ju-%ju", (uintmax_t)about.stx_ino, born_ns);
    pthread_mutex_lock(&mirror_lock);
    mkdirat(synced_folder, name, 0700);
    int mirror = openat(synced_folder, name, O_RDONLY | O_DIRECTORY);
    each_difference(folder, mirror, add_name);
    each_difference(mirror, folder, drop_name);
    close(mirror);
    pthread_mutex_unlock(&mirror_lock);
}

static int sync_with(int (*call)(int), int file) {
    struct stat before;
    delay_sync(file);
    mirror_names(file);
    int logged = is_logged(file, &before), failed = call(file);
    if (logged && !failed) log_sync(&before);
    return failed;
}

// A write that syncs its own bytes counts as a sync of the whole file.
static ssize_t after_write(int file, int syncs, ssize_t written) {
    struct stat now;
    if (written >= 0 && is_logged(file, &now) && (syncs || fcntl(file, F_GETFL) & O_DSYNC))
        log_sync(&now);
    return written;
}

#define WRITE(syncs, call) (is_full(file) ? -1 : (log_write(file), after_write(file, syncs, call)))

int fsync(int file) { return sync_with(REAL(fsync), file); }
int fdatasync(int file) { return sync_with(REAL(fdatasync), file); }

// Each node stands for a machine with a disk of its own. The real call would wait for all that other nodes
// and programs have written, and the mirror's links make a node call it at every start. Nor does it count
// as durable in a power cut.
int syncfs(int file) { return delay_sync(file), REAL(fsync)(file); }

ssize_t write(int file, const void *bytes, size_t count) {
    return WRITE(0, REAL(write)(file, bytes, count));
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    return WRITE(0, REAL(writev)(file, parts, count));
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    return WRITE(0, REAL(pwrite64)(file, bytes, count, offset));
}

ssize_t pwritev2(int file, const struct iovec *parts, int count, off_t offset, int flags) {
    int syncs = flags & (RWF_SYNC | RWF_DSYNC);
    if (syncs) delay_sync(file);
    return WRITE(syncs, REAL(pwritev2)(file, parts, count, offset, flags));
}

ssize_t read(int file, void *bytes, size_t count) {
    const char *prefix = (const char *)faults->unreadable;
    if (!*prefix || !is_under(file, prefix)) return REAL(read)(file, bytes, count);
    errno = EIO;
    return -1;
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    if (is_capped(file)) queue_for_disk(1);
    return REAL(pread64)(file, bytes, count, offset);
}

ssize_t preadv2(int file, const struct iovec *parts, int count, off_t offset, int flags) {
    if (!is_capped(file)) return REAL(preadv2)(file, parts, count, offset, flags);
    errno = EAGAIN; // The node calls this only to ask the page cache.
    return -1;
}

// The node gives io_uring nothing but reads of its state.
long syscall(long number, ...) {
    long with[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) with[index] = va_arg(list, long);
    va_end(list);
    if (number == SYS_io_uring_enter && (unsigned)with[1]) queue_for_disk((unsigned)with[1]);
    return REAL(syscall)(number, with[0], with[1], with[2], with[3], with[4], with[5]);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = REAL(clock_gettime)(clock, now);
    if (!failed && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        int64_t ns = now->tv_sec * 1000000000LL + now->tv_nsec + faults->skew_ns;
        *now = (struct timespec){ns / 1000000000, ns % 1000000000};
    }
    return failed;
}

// With KESTREL_LAB_STOCK_HOST, sockets are as on a Linux that nobody has tuned. The kernel's own
// settings for that belong to the whole machine.

int socket(int domain, int type, int protocol) {
    int made = REAL(socket)(domain, type, protocol);
    int is_tcp = (domain == AF_INET || domain == AF_INET6) && (type & 0xf) == SOCK_STREAM;
    if (made >= 0 && is_tcp && getenv("KESTREL_LAB_STOCK_HOST") &&
        REAL(setsockopt)(made, IPPROTO_TCP, TCP_CONGESTION, "cubic", 5)) {
        perror("a stock host needs Cubic");
        abort();
    }
    return made;
}

int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    static const int most = 212992;
    if (getenv("KESTREL_LAB_STOCK_HOST")) {
        if (level == IPPROTO_TCP && name == TCP_CONGESTION) return errno = ENOENT, -1;
        int is_buffer = level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_SNDBUF);
        if (is_buffer && *(const int *)value > most) value = &most;
    }
    return REAL(setsockopt)(socket, level, name, value, length);
}
