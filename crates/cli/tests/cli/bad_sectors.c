// Preloaded into a node. The variable BAD_SECTORS lists sectors as "inode:offset inode:offset ...",
// and every read that touches one of them fails with EIO. So does listing the folder whose inode is
// BAD_FOLDER, and, as on ext4, moving it to another parent. A file whose inode BAD_INODE lists can be
// neither opened nor examined. Sectors and inodes work again once there is a file called "recovered".
// No file can be made in a folder called "foreign".
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

// Reads by these calls would get past this library, so the kernel is told to refuse them.
__attribute__((constructor)) static void refuse_other_reads(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_copy_file_range, 4, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sendfile, 3, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_setup, 2, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 1, 0),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter))
        _exit(99);
}

static int has_recovered(void) { return !access("recovered", F_OK); }

// An offset of -1 stands for the file's position.
static int is_bad(int file, off64_t offset, size_t length) {
    struct stat64 about;
    if (fstat64(file, &about) || !S_ISREG(about.st_mode)) return 0;
    if (offset < 0) offset = lseek64(file, 0, SEEK_CUR);
    const char *list = getenv("BAD_SECTORS");
    unsigned long long inode, sector;
    for (int used; list && sscanf(list, "%llu:%llu%n", &inode, &sector, &used) == 2; list += used)
        if (inode == about.st_ino && offset < sector + 512 && offset + length > sector) return !has_recovered();
    return 0;
}

ssize_t read(int file, void *buffer, size_t length) {
    if (is_bad(file, -1, length)) return errno = EIO, -1;
    return REAL(read)(file, buffer, length);
}

ssize_t pread64(int file, void *buffer, size_t length, off64_t offset) {
    if (is_bad(file, offset, length)) return errno = EIO, -1;
    return REAL(pread64)(file, buffer, length, offset);
}

static int has_bad_inode(int folder, const char *path) {
    struct stat64 about;
    char *bad = getenv("BAD_INODE");
    if (!bad || fstatat64(folder, path, &about, 0)) return 0;
    while (*bad)
        if (strtoull(bad, &bad, 10) == about.st_ino) return !has_recovered();
    return 0;
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *about) {
    if (has_bad_inode(folder, path)) return errno = EBADMSG, -1;
    return REAL(statx)(folder, path, flags, mask, about);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    if (has_bad_inode(AT_FDCWD, path)) return errno = EBADMSG, -1;
    if (flags & O_CREAT && strstr(path, "/foreign/")) return errno = EACCES, -1;
    return REAL(open64)(path, flags, mode);
}

int rename(const char *from, const char *to) {
    struct stat64 about;
    const char *bad = getenv("BAD_FOLDER");
    if (bad && !stat64(from, &about) && S_ISDIR(about.st_mode) && strtoull(bad, NULL, 10) == about.st_ino) {
        if (getenv("MOUNT_POINT")) return errno = EBUSY, -1;
        size_t parent = strrchr(from, '/') - from + 1;
        if (strncmp(from, to, parent) || strchr(to + parent, '/')) return errno = EIO, -1;
    }
    return REAL(rename)(from, to);
}

struct dirent64 *readdir64(DIR *folder) {
    struct stat64 about;
    const char *bad = getenv("BAD_FOLDER");
    if (bad && !fstat64(dirfd(folder), &about) && strtoull(bad, NULL, 10) == about.st_ino)
        return errno = EIO, NULL;
    return REAL(readdir64)(folder);
}
