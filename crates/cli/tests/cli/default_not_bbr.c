// Preloaded into a node. Logs each socket that is bound or dialled without having asked for BBR.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <string.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

static __thread int has_asked = -1;

int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    if (level == IPPROTO_TCP && name == TCP_CONGESTION && !strncmp(value, "bbr", 3)) has_asked = socket;
    return REAL(setsockopt)(socket, level, name, value, length);
}

static void check(int socket, const struct sockaddr_in *address) {
    if (socket != has_asked && address->sin_family == AF_INET)
        dprintf(2, "no BBR for port %d\n", ntohs(address->sin_port));
    has_asked = -1;
}

int bind(int socket, const struct sockaddr *address, socklen_t length) {
    check(socket, (const void *)address);
    return REAL(bind)(socket, address, length);
}

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    check(socket, (const void *)address);
    return REAL(connect)(socket, address, length);
}
