// Preloaded into a node. It hides birth times, and also generations and file handles unless GENERATIONS or HANDLES is defined.
#include <errno.h>
#include <linux/filter.h>
#include <linux/fs.h>
#include <linux/seccomp.h>
#include <linux/stat.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    int failed = syscall(SYS_statx, folder, path, flags, mask, found);
    if (!failed) found->stx_mask &= ~STATX_BTIME;
    return failed;
}

#ifndef GENERATIONS
// The node asks for them past the C library.
__attribute__((constructor)) static void hide_generations(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_ioctl, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[1])),
        BPF_JUMP(BPF_JMP | BPF_JEQ, FS_IOC_GETVERSION, 0, 1),
        BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | ENOTTY),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) _exit(9);
}
#endif

// A handle has its length, its type and its bytes. Not every file system has one, so the birth time stands in.
int name_to_handle_at(int file, const char *path, unsigned *handle, int *mount, int flags) {
#ifdef HANDLES
    struct statx found;
    int failed = syscall(SYS_statx, file, path, flags, STATX_BTIME, &found);
    handle[0] = 4, handle[1] = 1, handle[2] = found.stx_btime.tv_sec ^ found.stx_btime.tv_nsec;
    return failed;
#endif
    return errno = EOPNOTSUPP, -1;
}
