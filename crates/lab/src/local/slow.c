// Preloaded into the lab and all its nodes, below shim.c: slows time, and gives nodes virtual cores.
//
// Clocks and timeouts are scaled, so the lab's links, load and record are all in modelled time. That
// alone would make a busy leader too fast. So each thread of a node also owes the CPU time that it
// has really used, and sleeps until its node's virtual cores would have done that work. It pays
// before it wakes or writes to anyone, and on a CPU timer, so also while it holds a lock.
//
// See model.rs for the other end:
//   KESTREL_LAB_SLOWDOWN  "FACTOR MONOTONIC_NS REALTIME_NS", at which both times agree
//   KESTREL_LAB_CORES     "CORES SLOWNESS SYNC_NS FILE", for a node. The file is its `struct meter`
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/futex.h>
#include <math.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define REAL(name)                                                                                 \
    ({                                                                                             \
        static __typeof__(name) *real;                                                             \
        real ? real : (real = dlsym(RTLD_NEXT, #name));                                            \
    })

typedef int64_t ns;
#define US 1000LL
#define MS 1000000LL
#define SECOND 1000000000LL
// A thread that the host has woken this late still makes up for it with its next work.
#define SLACK (3 * MS)

// The work that was done, the work that was only paid for, and by how much a busy host made them
// end later than the virtual cores would have.
static struct meter { _Atomic ns done, charged, added; } *meter;
static double factor = 1, slowness = 1;
static ns origin[2], sync_time;
static int cores; // 0 unless this process is a node
static _Atomic int busy_threads, busy_weight;
static __thread __attribute__((tls_model("initial-exec"))) struct {
    ns cpu, looked; // the clocks as of the last look
    ns owed, spent; // work since the last payment, and the time that has passed meanwhile
    volatile int is_waiting;
} me;

// Time

static ns of(const struct timespec *time) {
    return time->tv_sec > 4 * SECOND ? 4 * SECOND * SECOND : time->tv_sec * SECOND + time->tv_nsec;
}

static struct timespec spec(double time) {
    ns whole = fmax(0, fmin(time, 9e18));
    return (struct timespec){whole / SECOND, whole % SECOND};
}

static ns real_time(clockid_t clock) {
    struct timespec now;
    REAL(clock_gettime)(clock, &now);
    return of(&now);
}

static int is_wall(clockid_t clock) {
    return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
}

static struct timespec real_deadline(const struct timespec *time, int wall) {
    return spec(origin[wall] + factor * (of(time) - origin[wall]));
}

static int real_ms(int ms) { return ms <= 0 ? ms : fmin(ceil(ms * factor), INT_MAX); }

// Virtual cores

// Sleeps off what this thread owes. Cores are shared by weight, as the kernel shares them.
static void pay(void) {
    int weight = 1024 / pow(1.25, getpriority(PRIO_PROCESS, 0));
    busy_threads++, busy_weight += weight;
    for (ns passed = me.spent;;) {
        double rate = busy_threads <= cores ? 1 : fmin(1, (double)cores * weight / busy_weight);
        if ((me.owed -= passed * rate) < 20 * US) break;
        struct timespec nap = spec(fmin(me.owed / rate, 8 * MS) * factor);
        REAL(clock_nanosleep)(CLOCK_MONOTONIC, 0, &nap, NULL);
        ns before = me.looked;
        passed = ((me.looked = real_time(CLOCK_MONOTONIC)) - before) / factor;
    }
    busy_threads--, busy_weight -= weight;
    if (me.owed < -SLACK) meter->added += -SLACK - me.owed, me.owed = -SLACK;
    me.spent = 0, me.cpu = real_time(CLOCK_THREAD_CPUTIME_ID);
}

// Returns when the work done so far, and the `charged` that was not really done, would have ended.
static void settle(ns charged) {
    if (!cores || me.is_waiting) return;
    ns now = real_time(CLOCK_MONOTONIC);
    if (!charged && now - me.looked < 100 * US) return;
    me.is_waiting = 1;
    int error = errno;
    ns cpu = real_time(CLOCK_THREAD_CPUTIME_ID), done = (cpu - me.cpu) * slowness;
    meter->done += done, meter->charged += charged *= slowness;
    me.owed += done + charged, me.spent += (now - me.looked) / factor;
    me.cpu = cpu, me.looked = now;
    if (me.owed > 500 * US) pay();
    errno = error, me.is_waiting = 0;
}

#define WAIT(call)                                                                                 \
    ({                                                                                             \
        settle(0);                                                                                 \
        int was_waiting = me.is_waiting;                                                           \
        me.is_waiting = 1;                                                                         \
        __auto_type result = call;                                                                 \
        if (cores) me.looked = real_time(CLOCK_MONOTONIC);                                         \
        me.is_waiting = was_waiting;                                                               \
        result;                                                                                    \
    })

static void on_timer(int signal) { settle(0); }

static timer_t begin_thread(void) {
    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGURG};
    event._sigev_un._tid = gettid();
    me.looked = real_time(CLOCK_MONOTONIC), me.cpu = real_time(CLOCK_THREAD_CPUTIME_ID);
    if (timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer)) abort();
    timer_settime(timer, 0, &(struct itimerspec){spec(MS), spec(MS)}, NULL);
    return timer;
}

struct start { void *(*run)(void *), *with; };

static void *run_thread(void *boxed) {
    struct start start = *(struct start *)boxed;
    free(boxed);
    timer_t timer = begin_thread();
    void *result = start.run(start.with);
    settle(0), timer_delete(timer);
    return result;
}

// The kernel's timers are not slowed. So TCP's least timeout is raised, but only in a network
// namespace that the lab has made for this node.
static void slow_tcp(void) {
    char path[64];
    struct stat ours, labs;
    snprintf(path, sizeof path, "/proc/%d/ns/net", getppid());
    if (stat("/proc/self/ns/net", &ours) || stat(path, &labs) || ours.st_ino == labs.st_ino) return;
    FILE *file = fopen("/proc/sys/net/ipv4/tcp_rto_min_us", "w");
    if (file) fprintf(file, "%d", real_ms(200) * 1000), fclose(file);
}

__attribute__((constructor)) static void attach(void) {
    const char *slowdown = getenv("KESTREL_LAB_SLOWDOWN"), *node = getenv("KESTREL_LAB_CORES");
    if (!slowdown || sscanf(slowdown, "%lf %ld %ld", &factor, origin, origin + 1) != 3) abort();
    if (!node) return;
    int count, path;
    if (sscanf(node, "%d %lf %ld %n", &count, &slowness, &sync_time, &path) != 3) abort();
    int file = open(node + path, O_RDWR);
    meter = mmap(NULL, sizeof *meter, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (meter == MAP_FAILED) abort();
    close(file);
    slow_tcp();
    sigaction(SIGURG, &(struct sigaction){.sa_handler = on_timer, .sa_flags = SA_RESTART}, NULL);
    me.is_waiting = 1;
    begin_thread();
    cores = count, me.is_waiting = 0;
    settle(4 * MS); // Finds its symbols now, which a signal's handler must not do.
}

// What is taken over from the C library

int pthread_create(pthread_t *thread, const pthread_attr_t *how, void *(*run)(void *), void *with) {
    if (!cores) return REAL(pthread_create)(thread, how, run, with);
    struct start *start = malloc(sizeof *start);
    *start = (struct start){run, with};
    settle(0);
    return REAL(pthread_create)(thread, how, run_thread, start);
}

int pthread_join(pthread_t thread, void **value) { return WAIT(REAL(pthread_join)(thread, value)); }

int sched_getaffinity(pid_t process, size_t size, cpu_set_t *set) {
    if (!cores) return REAL(sched_getaffinity)(process, size, set);
    CPU_ZERO_S(size, set);
    for (int core = 0; core < cores; core++) CPU_SET_S(core, size, set);
    return 0;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (clock < 0 || clock == CLOCK_THREAD_CPUTIME_ID || clock == CLOCK_PROCESS_CPUTIME_ID)
        return REAL(clock_gettime)(clock, now);
    settle(0);
    ns from = origin[is_wall(clock)], time = from + (ns)((real_time(clock) - from) / factor);
    *now = (struct timespec){time / SECOND, time % SECOND};
    return 0;
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *_) {
    settle(0);
    struct timespec end = flags & TIMER_ABSTIME ? real_deadline(time, is_wall(clock))
                                                : spec(real_time(clock) + factor * of(time));
    while (WAIT(REAL(clock_nanosleep)(clock, TIMER_ABSTIME, &end, NULL)) == EINTR) continue;
    return 0;
}

int nanosleep(const struct timespec *time, struct timespec *left) {
    return clock_nanosleep(CLOCK_MONOTONIC, 0, time, left);
}

static int sleep_for(ns span) {
    struct timespec time = spec(span);
    return nanosleep(&time, NULL);
}

int usleep(useconds_t us) { return sleep_for(us * US); }

int poll(struct pollfd *files, nfds_t count, int ms) {
    return WAIT(REAL(poll)(files, count, real_ms(ms)));
}

int epoll_wait(int file, struct epoll_event *events, int most, int ms) {
    return WAIT(REAL(epoll_wait)(file, events, most, real_ms(ms)));
}

long syscall(long number, ...) {
    long with[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) with[index] = va_arg(list, long);
    va_end(list);
    int operation = number == SYS_futex ? with[1] & FUTEX_CMD_MASK : -1;
    if (operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET) {
        struct timespec *time = (void *)with[3], scaled;
        if (time) {
            int wall = !!(with[1] & FUTEX_CLOCK_REALTIME);
            scaled = operation == FUTEX_WAIT ? spec(factor * of(time)) : real_deadline(time, wall);
            time = &scaled;
        }
        return WAIT(REAL(syscall)(number, with[0], with[1], with[2], time, with[4], with[5]));
    }
    if (number == SYS_futex) settle(0);
    return REAL(syscall)(number, with[0], with[1], with[2], with[3], with[4], with[5]);
}

ssize_t write(int file, const void *bytes, size_t count) {
    return settle(0), REAL(write)(file, bytes, count);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    return settle(0), REAL(writev)(file, parts, count);
}

ssize_t send(int file, const void *bytes, size_t count, int flags) {
    return settle(0), REAL(send)(file, bytes, count, flags);
}

ssize_t sendmsg(int file, const struct msghdr *message, int flags) {
    return settle(0), REAL(sendmsg)(file, message, flags);
}

// A hollow node charges work by an empty read of /dev/null, at an offset of as many nanoseconds.
ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    struct stat about;
    if (!count && !fstat(file, &about) && S_ISCHR(about.st_mode)) return settle(offset), 0;
    return REAL(pread64)(file, bytes, count, offset);
}

int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    int scaled;
    int is_time = name == TCP_USER_TIMEOUT || name == TCP_KEEPIDLE || name == TCP_KEEPINTVL;
    if (level == IPPROTO_TCP && is_time) scaled = real_ms(*(const int *)value), value = &scaled;
    return REAL(setsockopt)(socket, level, name, value, length);
}

// Hundreds of nodes on one disk would wait for each other's syncs, so a sync only takes its time.
int fsync(int file) { return cores ? sleep_for(sync_time) : REAL(fsync)(file); }
int fdatasync(int file) { return cores ? sleep_for(sync_time) : REAL(fdatasync)(file); }
int syncfs(int file) { return cores ? sleep_for(sync_time) : REAL(syncfs)(file); }
