/* random_calls SEED SOURCE FULL: makes random calls on files in the working directory, and prints all that it is told.
 * SOURCE is a file to copy from. FULL is a name in a full account, where writes fail. Calls that race are chosen so that every
 * legal order has the same result. */
#include "expect.h"

#include <pthread.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <sys/wait.h>

enum { STEPS = 120, FIRST_SLOT = 20, SLOTS = 4, MOST = 3 * MIB, TURNS = 4 };

static const char *names[] = {"a", "b", "a", "b", NULL};
static unsigned char buffer[MOST];
static uint64_t state;
static int source;

static size_t below(size_t bound) {
    state = state * 6364136223846793005u + 1442695040888963407u;
    return (state >> 33) % bound;
}

/* On both sides of the least sizes for the direct path, and of stdio's buffers. */
static size_t any_length(void) {
    size_t bounds[] = {100, 9 * KIB, 130 * KIB, 130 * KIB, MIB, MOST};
    return below(bounds[below(6)]);
}

static uint64_t digest(void) {
    uint64_t sum = 0, word;
    for (size_t at = 0; at < MOST; at += sizeof word) memcpy(&word, buffer + at, sizeof word), sum = (sum ^ word) * 1099511628211u;
    return sum;
}

static void tell(const char *call, int fd, long result) {
    int error = result < 0 ? errno : 0;
    dprintf(1, "%s on %d: %ld, errno %d, position %ld, memory %lx\n", call, fd, result, error, lseek(fd, 0, SEEK_CUR), digest());
}

#define TELL(call) tell(#call, fd, call)

static int reopen(int fd) {
    int flags[] = {O_RDWR, O_RDWR, O_RDWR, O_RDWR | O_TRUNC, O_RDWR | O_APPEND, O_WRONLY, O_RDONLY};
    const char *name = names[below(5)];
    int opened = open(name, flags[below(7)] | O_CREAT, 0600);
    EXPECT(opened >= 0 && dup2(opened, fd) == fd && close(opened) == 0);
    return opened;
}

static int through_stdio(int fd, size_t length) {
    int copy = dup(fd);
    FILE *stream = fdopen(copy, "w");
    if (!stream) return close(copy);
    TELL(fwrite(buffer, 1, length, stream));
    return fclose(stream);
}

struct racer {
    int fd;
    size_t length;
};

/* Returns how many of its writes were whole. */
static void *write_in_turns(void *given) {
    struct racer *racer = given;
    intptr_t whole = 0;
    for (int turn = 0; turn < TURNS; turn++) whole += write(racer->fd, buffer, racer->length) == (ssize_t)racer->length;
    return (void *)whole;
}

static long joined(pthread_t thread) {
    void *result;
    EXPECT(pthread_join(thread, &result) == 0);
    return (intptr_t)result;
}

static int reaped(pid_t child) {
    int status;
    EXPECT(waitpid(child, &status, 0) == child && WIFEXITED(status));
    return WEXITSTATUS(status);
}

/* Two threads and a child write one letter at one position. */
static long share_position(int fd) {
    struct racer large = {fd, 64 * KIB + below(100 * KIB)}, small = {fd, 1 + below(100)};
    pthread_t thread;
    memset(buffer, 'a' + below(26), MOST);
    EXPECT(pthread_create(&thread, NULL, write_in_turns, &large) == 0);
    pid_t child = fork();
    if (child == 0) _exit((intptr_t)write_in_turns(below(2) ? &large : &small));
    return (intptr_t)write_in_turns(below(2) ? &large : &small) + joined(thread) + reaped(child);
}

/* A writer's descriptor is switched between two files. Returns their total size, once it has found no hole in them. */
static long switch_files(void) {
    int files[] = {open("x", O_RDWR | O_CREAT | O_TRUNC, 0600), open("y", O_RDWR | O_CREAT | O_TRUNC, 0600)};
    struct racer writer = {dup(files[0]), 64 * KIB + below(100 * KIB)};
    pthread_t thread;
    long total = 0;
    memset(buffer, 1, MOST);
    EXPECT(pthread_create(&thread, NULL, write_in_turns, &writer) == 0);
    for (size_t turn = 0, pause = below(3000); pthread_tryjoin_np(thread, NULL) != 0; usleep(pause))
        EXPECT(dup2(files[++turn % 2], writer.fd) == writer.fd);
    for (int each = 0; each < 2; each++) {
        total += pread(files[each], buffer, MOST, 0);
        EXPECT(!memchr(buffer, 0, MOST) && close(files[each]) == 0);
    }
    EXPECT(close(writer.fd) == 0);
    return total;
}

/* Returns the kind of lock that is left after a read through another descriptor. */
static int read_under_lock(int fd, int other, size_t length) {
    struct flock lock = {.l_type = F_RDLCK}, found = {.l_type = F_WRLCK};
    if (fcntl(fd, F_SETLK, &lock) != 0) return -1;
    TELL(pread(other, buffer, length, 0));
    lock.l_type = F_UNLCK;
    EXPECT(fcntl(fd, F_OFD_GETLK, &found) == 0 && fcntl(fd, F_SETLK, &lock) == 0);
    return found.l_type;
}

static void *take_steps(void *count);

static long in_thread(void) {
    pthread_t thread;
    EXPECT(pthread_create(&thread, NULL, take_steps, (void *)4) == 0);
    return joined(thread);
}

static int in_child(void) {
    pid_t child = fork();
    if (child == 0) state = ~state, take_steps((void *)4), exit(0);
    EXPECT(reaped(child) == 0);
    return 0;
}

static void *take_steps(void *count) {
    for (intptr_t left = (intptr_t)count; left > 0; left--) {
        int fd = FIRST_SLOT + below(SLOTS), other = FIRST_SLOT + below(SLOTS);
        size_t length = any_length(), cut = below(length + 1), salt = below(MIB);
        off_t offset = any_length();
        struct iovec parts[] = {{buffer + length - cut, cut}, {buffer, length - cut}};
        for (size_t at = 0; at < length; at++) buffer[at] = byte_at(salt + at);
        switch (below(22)) {
        case 0 ... 1: TELL(reopen(fd)); break;
        case 2: TELL(below(3) ? dup2(other, fd) : close(fd)); break;
        case 3: TELL(lseek(fd, offset, SEEK_SET)); break;
        case 4: TELL(lseek(fd, -offset, SEEK_END)); break;
        case 5 ... 6: TELL(write(fd, buffer, length)); break;
        case 7: TELL(pwrite(fd, buffer, length, offset)); break;
        case 8: TELL(writev(fd, parts, 2)); break;
        case 9: TELL(read(fd, buffer, length)); break;
        case 10: TELL(pread(fd, buffer, length, offset)); break;
        case 11: TELL(preadv2(fd, parts, 2, below(2) ? offset : -1, 0)); break;
        case 12: TELL(sendfile(fd, source, &offset, length)); break;
        case 13: TELL(ftruncate(fd, offset)); break;
        case 14 ... 15: TELL(fsync(fd)); break;
        case 16: TELL(through_stdio(fd, length)); break;
        case 17: TELL(share_position(fd)); break;
        case 18: TELL(switch_files()); break;
        case 19: TELL(read_under_lock(fd, other, length)); break;
        case 20: TELL(in_thread()); break;
        case 21: TELL(in_child());
        }
    }
    return NULL;
}

int main(int count, char **given) {
    EXPECT(count == 4 && (source = open(given[2], O_RDONLY)) >= 0);
    state = strtoull(given[1], NULL, 10), names[4] = given[3];
    for (int fd = FIRST_SLOT; fd < FIRST_SLOT + SLOTS; fd++) TELL(reopen(fd));
    take_steps((void *)STEPS);
    return 0;
}
