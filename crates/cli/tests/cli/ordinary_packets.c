// Preloaded into a node. Its TCP segments on loopback are as small as on the internet.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

int socket(int domain, int type, int protocol) {
    int made = ((typeof(&socket))dlsym(RTLD_NEXT, "socket"))(domain, type, protocol);
    setsockopt(made, IPPROTO_TCP, TCP_MAXSEG, &(int){1400}, sizeof(int));
    return made;
}
