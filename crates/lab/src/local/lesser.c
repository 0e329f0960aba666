// Shows an unchanged program a lesser machine than it has. See lesser.rs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

// Opens the file KESTREL_LAB_MEMINFO in place of the kernel's.
int open64(const char *path, int flags, ...) {
    static int (*next)(const char *, int, ...);
    if (!next) next = dlsym(RTLD_NEXT, "open64");
    va_list rest;
    va_start(rest, flags);
    mode_t mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
    va_end(rest);
    const char *other = strcmp(path, "/proc/meminfo") ? NULL : getenv("KESTREL_LAB_MEMINFO");
    return next(other ? other : path, flags, mode);
}

#ifdef __x86_64__
#include <asm/prctl.h>
#include <cpuid.h>
#include <errno.h>
#include <signal.h>
#include <sys/syscall.h>

#define BIT(n) (1u << (n))

// What leaf 7 of CPUID reports: EBX, ECX and EDX of its first part, and EAX of its second.
struct features {
    unsigned ebx, ecx, edx, second_eax;
};

// Every part of AVX-512, and GFNI, AVX-VNNI and AVX-IFMA, which Zen 2 and 3 lack too.
static const struct features SINCE_ZEN_3 = {
    .ebx = BIT(16) | BIT(17) | BIT(21) | BIT(26) | BIT(27) | BIT(28) | BIT(30) | BIT(31),
    .ecx = BIT(1) | BIT(6) | BIT(8) | BIT(11) | BIT(12) | BIT(14),
    .edx = BIT(2) | BIT(3) | BIT(8) | BIT(23),
    .second_eax = BIT(4) | BIT(5) | BIT(23),
};

static struct features hidden;

static long allow_cpuid(int is_allowed) {
    return syscall(SYS_arch_prctl, ARCH_SET_CPUID, is_allowed);
}

// Carries out a CPUID that the kernel has refused. Any other fault happens again, and ends the program.
static void on_fault(int number, siginfo_t *fault, void *context) {
    static const unsigned char CPUID[] = {0x0f, 0xa2};
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    if (fault->si_code != SI_KERNEL || memcmp((void *)registers[REG_RIP], CPUID, sizeof CPUID)) {
        signal(number, SIG_DFL);
        raise(number);
        return;
    }
    unsigned leaf = registers[REG_RAX], part = registers[REG_RCX], eax, ebx, ecx, edx;
    allow_cpuid(1);
    __cpuid_count(leaf, part, eax, ebx, ecx, edx);
    allow_cpuid(0);
    if (leaf == 7 && part == 0) ebx &= ~hidden.ebx, ecx &= ~hidden.ecx, edx &= ~hidden.edx;
    if (leaf == 7 && part == 1) eax &= ~hidden.second_eax;
    registers[REG_RAX] = eax, registers[REG_RBX] = ebx;
    registers[REG_RCX] = ecx, registers[REG_RDX] = edx;
    registers[REG_RIP] += sizeof CPUID;
}

__attribute__((constructor)) static void hide_instructions(void) {
    const char *processor = getenv("KESTREL_LAB_PROCESSOR");
    if (!processor) return;
    hidden = SINCE_ZEN_3;
    if (!strcmp(processor, "avx2")) {
        hidden.ebx |= bit_SHA;
        hidden.ecx |= bit_VAES | bit_VPCLMULQDQ;
    }
    struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO};
    if (sigaction(SIGSEGV, &action, NULL) || allow_cpuid(0)) {
        fprintf(stderr, "cannot run as an older processor: %s\n", strerror(errno));
        _exit(2);
    }
}
#endif
