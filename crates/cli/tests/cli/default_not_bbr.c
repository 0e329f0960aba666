// Preloaded into a node. Its kernel grants BBR to a socket that asks, and names Cubic as the default.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <string.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    if (level == IPPROTO_TCP && name == TCP_CONGESTION) return 0;
    return REAL(setsockopt)(socket, level, name, value, length);
}

int getsockopt(int socket, int level, int name, void *value, socklen_t *length) {
    if (level == IPPROTO_TCP && name == TCP_CONGESTION) return strncpy(value, "cubic", *length), 0;
    return REAL(getsockopt)(socket, level, name, value, length);
}
