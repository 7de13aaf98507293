// The least that a synchronous erasure-coded write asks of machines: no checksum, cipher, index or mount.
//
//   rounds serve ADDRESS PORT [FILE]
//   rounds write PORT RANKS CALLS HOST...
//
// For each call a rank sends 64 KiB to 20 hosts, and waits for 18 short answers. It prints the seconds that all took.
// With FILE, a server appends as many bytes to that new file, and syncs it, before it answers.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { FRAGMENT = 65536, MEMBERS = 20, QUORUM = 18, MAX_BEHIND = 2, CALLS_PER_CHUNK = 16 };
enum { BATCH = 64, MAX_DESCRIPTORS = 65536 };

static char **hosts, *port;
static int host_count, calls;
static const int on = 1;
static pthread_barrier_t connected;

static int open_socket(const char *host, int (*attach)(int, const struct sockaddr *, socklen_t)) {
    struct addrinfo *address;
    int failure = getaddrinfo(host, port, &(struct addrinfo){.ai_socktype = SOCK_STREAM}, &address);
    if (failure) errx(1, "%s: %s", host, gai_strerror(failure));
    int link = socket(address->ai_family, SOCK_STREAM, 0);
    setsockopt(link, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    setsockopt(link, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    if (attach(link, address->ai_addr, address->ai_addrlen)) err(1, "%s", host);
    freeaddrinfo(address);
    return link;
}

static void watch(int events, int link) {
    epoll_ctl(events, EPOLL_CTL_ADD, link, &(struct epoll_event){EPOLLIN, {.fd = link}});
}

static _Noreturn void serve(const char *host, const char *path) {
    static _Alignas(4096) char bytes[BATCH * MAX_BEHIND * FRAGMENT];
    static long received[MAX_DESCRIPTORS];
    int log = path ? open(path, O_WRONLY | O_CREAT | O_EXCL | O_DIRECT, 0600) : -1;
    if (path && log < 0) err(1, "%s", path);
    int listener = open_socket(host, bind), events = epoll_create1(0);
    listen(listener, SOMAXCONN);
    watch(events, listener);
    for (;;) {
        struct epoll_event ready[BATCH];
        int senders[BATCH * MAX_BEHIND], whole = 0;
        for (int count = epoll_wait(events, ready, BATCH, -1), nth = 0; nth < count; nth++) {
            int link = ready[nth].data.fd;
            if (link == listener) {
                link = accept(listener, NULL, NULL);
                if (link < 0 || link >= MAX_DESCRIPTORS) errx(1, "cannot take another connection");
                received[link] = 0;
                watch(events, link);
                continue;
            }
            long length = read(link, bytes + whole * FRAGMENT, MAX_BEHIND * FRAGMENT);
            if (length <= 0) close(link);
            else for (received[link] += length; received[link] >= FRAGMENT; received[link] -= FRAGMENT)
                senders[whole++] = link;
        }
        if (path && whole && (write(log, bytes, whole * FRAGMENT) < 0 || fdatasync(log))) err(1, "%s", path);
        for (int nth = 0; nth < whole; nth++) send(senders[nth], ".", 1, MSG_NOSIGNAL);
    }
}

static int take_answers(int link) {
    char answers[MAX_BEHIND];
    long count = read(link, answers, sizeof answers);
    if (count <= 0) errx(1, "a server hung up");
    return count;
}

static void *rank(void *unused) {
    char fragment[FRAGMENT];
    arc4random_buf(fragment, FRAGMENT);
    int links[host_count], owed[host_count], first = 0;
    for (int host = 0; host < host_count; host++) links[host] = open_socket(hosts[host], connect), owed[host] = 0;
    pthread_barrier_wait(&connected);
    for (int call = 0; call < calls; call++) {
        if (call % CALLS_PER_CHUNK == 0) first = arc4random_uniform(host_count);
        struct pollfd members[MEMBERS];
        int is_sent[MEMBERS] = {0};
        for (int seat = 0; seat < MEMBERS; seat++)
            members[seat] = (struct pollfd){.fd = links[(first + seat) % host_count], .events = POLLIN};
        for (int holders = 0;; poll(members, MEMBERS, -1)) {
            for (int seat = 0; seat < MEMBERS; seat++) {
                int host = (first + seat) % host_count;
                if (members[seat].revents && !(owed[host] -= take_answers(links[host]))) holders += is_sent[seat];
                if (is_sent[seat] || owed[host] >= MAX_BEHIND) continue;
                if (write(links[host], fragment, FRAGMENT) != FRAGMENT) err(1, "%s", hosts[host]);
                is_sent[seat] = 1, owed[host]++;
            }
            if (holders >= QUORUM) break;
        }
    }
    return unused;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int count, char **words) {
    if (count >= 4 && !strcmp(words[1], "serve")) port = words[3], serve(words[2], words[4]);
    if (count < 5 + MEMBERS || strcmp(words[1], "write") || atoi(words[3]) < 1)
        errx(2, "usage: serve ADDRESS PORT [FILE], or write PORT RANKS CALLS HOST..., with at least %d hosts", MEMBERS);
    int ranks = atoi(words[3]);
    port = words[2], calls = atoi(words[4]), hosts = words + 5, host_count = count - 5;
    pthread_t threads[ranks];
    pthread_barrier_init(&connected, NULL, ranks + 1);
    for (int nth = 0; nth < ranks; nth++) pthread_create(&threads[nth], NULL, rank, NULL);
    pthread_barrier_wait(&connected);
    double start = now();
    for (int nth = 0; nth < ranks; nth++) pthread_join(threads[nth], NULL);
    printf("%.1f\n", now() - start);
}
