/* Writes that the C library or the kernel would cut into small pieces. The first argument names a scene, and the second is
 * this directory on another mount. */
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <malloc.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

enum { MIB = 1 << 20, MOST = 20 * MIB };
static int there;
static char *bytes, found[MOST + 1];

static void expect(const char *name, const char *start, ssize_t length) {
    int fd = openat(there, name, O_RDONLY);
    assert(read(fd, found, sizeof found) == length && memcmp(found, start, length) == 0);
    close(fd);
}

static long write_calls(void) {
    long count;
    FILE *io = fopen("/proc/thread-self/io", "r");
    assert(fscanf(io, "rchar: %*d wchar: %*d syscr: %*d syscw: %ld", &count) == 1);
    fclose(io);
    return count;
}

static void streams(void) {
    FILE *both[] = {fopen("0", "w"), fdopen(creat("1", 0644), "a")};
    for (int which = 0; which < 2; which++) {
        long before = write_calls();
        for (int line = 0; line < 4000; line++) assert(fwrite(bytes + line * 800, 800, 1, both[which]) == 1);
        assert(fflush(both[which]) == 0 && write_calls() - before == 4);
        expect(which ? "1" : "0", bytes, 4000 * 800);
    }
    assert(fclose(freopen("0", "w", both[0])) == 0 && fclose(both[1]) == 0);

    struct mallinfo2 before = mallinfo2();
    for (int round = 0; round < 6; round++) {
        FILE *log = fopen("log", "w");
        int modes[] = {_IOFBF, _IOLBF, _IONBF}, mode = modes[round % 3];
        assert(setvbuf(log, NULL, mode, 0) == 0 && fputs("one\n", log) >= 0);
        expect("log", "one\n", mode == _IOFBF ? 0 : 4);
        assert(fclose(log) == 0);
    }
    assert(mallinfo2().uordblks + mallinfo2().hblkhd < before.uordblks + before.hblkhd + MIB);
}

static void copies(void) {
    int from = open("from", O_CREAT | O_RDWR, 0644), to = creat("to", 0644);
    assert(pwrite(from, bytes, MOST, 0) == MOST);
    off_t start = 7;
    assert(sendfile(to, from, &start, MIB) == MIB && start == MIB + 7 && lseek(from, 0, SEEK_CUR) == 0);
    assert(lseek(from, start, SEEK_SET) == start && sendfile(to, from, NULL, 2 * MOST) == MOST - start);
    assert(sendfile(to, from, NULL, MOST) == 0 && lseek(to, 0, SEEK_CUR) == MOST - 7);
    assert(sendfile(open("to", O_RDONLY), from, &start, MIB) == -1 && errno == EBADF);
    assert(sendfile(open("to", O_WRONLY | O_APPEND), from, &start, MIB) == -1 && errno == EINVAL);
    expect("to", bytes + 7, MOST - 7);
}

static void split_calls(void) {
    int lengths[] = {MIB - 16, MIB, MIB + 1, 3 * MIB + 5, MOST - 16};
    for (int which = 0; which < 5; which++) {
        int fd = creat("file", 0644), length = lengths[which];
        assert(write(fd, bytes, 16) == 16);
        assert((which % 2 ? pwrite(fd, bytes + 16, length, 16) : write(fd, bytes + 16, length)) == length);
        expect("file", bytes, 16 + length);
    }
    /* Every piece now begins like the call. Nothing may land beyond the count of one that is cut short. */
    memset(bytes, 0, MOST);
    assert(mprotect(bytes + 12 * MIB, MIB, PROT_NONE) == 0);
    assert(write(creat("file", 0644), bytes + 16, 14 * MIB) == 12 * MIB - 16);
    expect("file", bytes, 12 * MIB - 16);
    assert(setrlimit(RLIMIT_FSIZE, &(struct rlimit){2 * MIB + 3, 2 * MIB + 3}) == 0);
    assert(write(creat("file", 0644), bytes + 16, 5 * MIB) == 2 * MIB + 3);
    expect("file", bytes, 2 * MIB + 3);
}

int main(int count, char **arguments) {
    assert(count == 3 && (there = open(arguments[2], O_DIRECTORY)) >= 0);
    bytes = mmap(NULL, MOST, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int place = 0; place < MOST; place++) bytes[place] = place % 251;
    if (strcmp(arguments[1], "streams") == 0) streams();
    else if (strcmp(arguments[1], "copies") == 0) copies();
    else if (strcmp(arguments[1], "split_calls") == 0) split_calls();
    else abort();
}
