// tunnel NS_A NS_B DELAY_US MIB_S: joins tap "t0" in two network namespaces by a first-in first-out queue each way.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
enum { SLOTS = 1 << 16 };
struct queue { struct { double due; int length; char *bytes; } slot[SLOTS]; unsigned head, tail; double free; } queues[2];
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
static int tap(char *ns) {
    struct ifreq r = {.ifr_name = "t0", .ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR};
    int fd = setns(open(ns, O_RDONLY), CLONE_NEWNET) ? -1 : open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (ioctl(fd, TUNSETIFF, &r) || ioctl(fd, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)) perror("tap"), exit(1);
    return fd;
}
int main(int, char **v) {
    struct pollfd p[2] = {{tap(v[1]), POLLIN}, {tap(v[2]), POLLIN}};
    static char b[70000];
    double delay = atof(v[3]), rate = atof(v[4]) * 1.048576;
    for (;;) {
        double next = now() + 1e5;
        for (int i = 0; i < 2; i++) {
            struct queue *q = &queues[i];
            for (int n; q->tail - q->head < SLOTS && (n = read(p[i].fd, b, sizeof b)) > 0;) {
                double t = now();
                q->free = (q->free > t ? q->free : t) + n / rate;
                typeof(q->slot[0]) *s = &q->slot[q->tail++ % SLOTS];
                s->due = q->free + delay, s->length = n, s->bytes = memcpy(malloc(n), b, n);
            }
            for (; q->head != q->tail; q->head++) {
                typeof(q->slot[0]) *s = &q->slot[q->head % SLOTS];
                if (s->due > now()) { if (s->due < next) next = s->due; break; }
                if (write(p[!i].fd, s->bytes, s->length)) free(s->bytes);
            }
        }
        double wait = next - now();
        if (wait > 0) ppoll(p, 2, &(struct timespec){0, wait * 1e3}, 0);
    }
}
