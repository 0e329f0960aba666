// Preloaded into a node. While the file `outage` exists, reads fail with EIO in the files of the state
// whose names have the variable ENDING. If FAILURES is set, only the first so many do. No file is changed.
// If BELOW is set, only reads that begin below that offset fail.
// If FROM is set, only reads that reach that offset fail.
// If INODES is set, only the files fail whose numbers it has between commas.
// If CACHED is set, reads through the page cache that end by that offset do not fail.
// If STRANDED is set, such reads of the log give zeros from that offset on, as after a failed sync.
// If NO_MAPS is set, the file system also cannot say where the data of a file is.
// While the file `no-links` exists, no hard link can be made.
//
// The path of each file that the node drops from the page cache is added to the file `uncached`.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdatomic.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#ifdef __x86_64__
#define ARGUMENT(context) (context)->uc_mcontext.gregs[REG_RDI]
#define RESULT(context) (context)->uc_mcontext.gregs[REG_RAX]
#else
#define ARGUMENT(context) (context)->uc_mcontext.regs[0]
#define RESULT(context) (context)->uc_mcontext.regs[0]
#endif

static ssize_t path_of(int file, char *path) {
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, 4095);
}

static void note_uncached(int signal, siginfo_t *info, void *context) {
    char path[4096];
    ssize_t end = path_of(ARGUMENT((ucontext_t *)context), path);
    int list = open("uncached", O_WRONLY | O_APPEND | O_CREAT, 0600);
    if (end < 0 || (path[end] = '\n', write(list, path, end + 1)) < 0) _exit(98);
    close(list);
    RESULT((ucontext_t *)context) = 0;
}

// These three calls would get past this library, so the kernel refuses two and reports the third.
__attribute__((constructor)) static void catch_other_calls(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_setup, 6, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 5, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fadvise64, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[3])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, POSIX_FADV_DONTNEED, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    struct sigaction action = {.sa_sigaction = note_uncached, .sa_flags = SA_SIGINFO};
    if (sigaction(SIGSYS, &action, NULL) || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter))
        _exit(99);
}

__attribute__((constructor)) static void lose_maps(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_lseek, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[2])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SEEK_DATA, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EIO),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (getenv("NO_MAPS") &&
        (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)))
        _exit(99);
}

static int fails(int file) {
    static atomic_int failures;
    char path[4096] = {0};
    if (access("outage", F_OK) || path_of(file, path) < 0) return 0;
    struct stat about = {0};
    char inode[32];
    fstat(file, &about);
    snprintf(inode, sizeof inode, ",%llu,", (unsigned long long)about.st_ino);
    if (getenv("INODES") && !strstr(getenv("INODES"), inode)) return 0;
    const char *name = strstr(path, "/data/state/"), *most = getenv("FAILURES");
    return name && strstr(name, getenv("ENDING")) && (!most || failures++ < atoi(most));
}

ssize_t pread64(int file, void *buffer, size_t length, off64_t offset) {
    const char *below = getenv("BELOW"), *from = getenv("FROM");
    int reaches = !from || offset + (off64_t)length > atol(from);
    int is_direct = fcntl(file, F_GETFL) & O_DIRECT;
    const char *cached = getenv("CACHED");
    if (cached && !is_direct && offset + (off64_t)length <= atol(cached)) reaches = 0;
    if (reaches && (!below || offset < atol(below)) && fails(file)) return errno = EIO, -1;
    ssize_t got = ((typeof(&pread64))dlsym(RTLD_NEXT, "pread64"))(file, buffer, length, offset);
    const char *stranded = getenv("STRANDED");
    char path[4096] = {0};
    if (stranded && is_direct && path_of(file, path) > 0 && strstr(path, ".log"))
        for (ssize_t at = 0; at < got; at++)
            if (offset + at >= atol(stranded)) ((char *)buffer)[at] = 0;
    return got;
}

int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    if (!access("no-links", F_OK)) return errno = EPERM, -1;
    return syscall(SYS_linkat, from_folder, from, to_folder, to, flags);
}
