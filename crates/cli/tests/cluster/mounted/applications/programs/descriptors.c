/* descriptors SCENE OTHER: plays one scene on a file in the working directory. OTHER is the same file on another
 * mount. Every call is large enough for the shortcut, unless it is said to go through the kernel. */
#include "expect.h"

#include <dlfcn.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

enum { BLOCK = 100003, WRITERS = 4, TURNS = 25 };

static char **arguments;
static int file;

/* The library's seeks come here, so a scene can have others use the position between any two of them. They are made
 * on a thread that has only its own copy of the descriptor. */
static void (*after_seek)(int fd);

/* Without the library's own mark, a program that replaces `lseek` would not get the direct path. */
void stripeline_preload_mark(void) {}

off_t lseek(int fd, off_t offset, int whence) {
    off_t result = syscall(SYS_lseek, fd, offset, whence);
    if (after_seek) after_seek(fd);
    return result;
}

static void write_next(int fd) {
    off_t at = lseek(fd, 0, SEEK_CUR);
    EXPECT(write(fd, pattern(at, BLOCK), BLOCK) == BLOCK && lseek(fd, 0, SEEK_CUR) == at + BLOCK);
}

/* Reads the whole file through the other mount. */
static unsigned char *contents(size_t size) {
    unsigned char *bytes = malloc(size + BLOCK);
    int other = open(arguments[2], O_RDONLY);
    EXPECT(read(other, bytes, size + BLOCK) == (ssize_t)size && close(other) == 0);
    return bytes;
}

static void expect_pattern(size_t size) {
    EXPECT(is_pattern(contents(size), 0, size));
}

static void await_child(void) {
    int status;
    EXPECT(wait(&status) > 0 && status == 0);
}

static void every_call(void) {
    size_t large = 41 * MIB + 5, at = large + 3 * BLOCK;
    unsigned char *bytes = pattern(0, at + BLOCK), *found = calloc(1, at + BLOCK);
    /* A small read goes through the kernel, and must not send later writes that way too. */
    EXPECT(read(file, found, 10) == 0);
    EXPECT(write(file, bytes, large) == (ssize_t)large);
    unsigned char *next = bytes + large;
    EXPECT(writev(file, (struct iovec[]){{next, 7}, {NULL, 0}, {next + 7, BLOCK - 7}}, 3) == BLOCK);
    EXPECT(pwritev2(file, &(struct iovec){next + BLOCK, BLOCK}, 1, -1, 0) == BLOCK);
    EXPECT(pwritev(file, (struct iovec[]){{bytes + at, 1}, {bytes + at + 1, BLOCK - 1}}, 2, at) == BLOCK);
    EXPECT(pwrite(file, bytes + at - BLOCK, BLOCK, at - BLOCK) == BLOCK);
    EXPECT(lseek(file, 0, SEEK_CUR) == (off_t)at - BLOCK && lseek(file, 0, SEEK_SET) == 0);

    EXPECT(readv(file, (struct iovec[]){{found, 9 * MIB}, {found + 9 * MIB, large - 9 * MIB}}, 2) == (ssize_t)large);
    EXPECT(read(file, found + large, BLOCK) == BLOCK);
    EXPECT(pread(file, found + large + BLOCK, 2 * BLOCK, large + BLOCK) == 2 * BLOCK);
    EXPECT(preadv(file, &(struct iovec){found + at, BLOCK}, 1, at) == BLOCK);
    EXPECT(is_pattern(found, 0, at + BLOCK));
    expect_pattern(at + BLOCK);
}

static void end_of_file(void) {
    static unsigned char found[20 * MIB];
    EXPECT(pwrite(file, pattern(0, BLOCK), BLOCK, BLOCK) == BLOCK);
    memset(found, 0xee, sizeof found);
    errno = EDOM;
    EXPECT(read(file, found, sizeof found) == 2 * BLOCK && errno == EDOM);
    for (size_t at = 0; at < BLOCK; at++) EXPECT(found[at] == 0);
    EXPECT(is_pattern(found + BLOCK, 0, BLOCK));
    for (size_t at = 2 * BLOCK; at < sizeof found; at++) EXPECT(found[at] == 0xee);
    EXPECT(read(file, found, sizeof found) == 0 && lseek(file, 0, SEEK_CUR) == 2 * BLOCK);
}

static void *write_own_letter(void *letter) {
    unsigned char *bytes = memset(malloc(BLOCK), (intptr_t)letter, BLOCK);
    for (int turn = 0; turn < TURNS; turn++) EXPECT(write(file, bytes, BLOCK) == BLOCK);
    return NULL;
}

/* Each writer's blocks are all there, and whole. */
static void expect_letters(int writers) {
    int blocks[256] = {0};
    unsigned char *bytes = contents(writers * TURNS * BLOCK);
    for (int block = 0; block < writers * TURNS; block++, bytes += BLOCK) {
        EXPECT(memcmp(bytes, bytes + 1, BLOCK - 1) == 0);
        blocks[*bytes]++;
    }
    for (int writer = 0; writer < writers; writer++) EXPECT(blocks['a' + writer] == TURNS);
}

/* The children are forked while the threads are in the middle of their calls. */
static void shared_position(void) {
    pthread_t threads[WRITERS];
    for (intptr_t each = 0; each < WRITERS; each++)
        EXPECT(pthread_create(&threads[each], NULL, write_own_letter, (void *)('a' + each)) == 0);
    while (lseek(file, 0, SEEK_CUR) < 2 * WRITERS * BLOCK) sched_yield();
    for (intptr_t each = 0; each < WRITERS; each++)
        if (fork() == 0) exit(write_own_letter((void *)('a' + WRITERS + each)) != NULL);
    for (int each = 0; each < WRITERS; each++) pthread_join(threads[each], NULL), await_child();
    expect_letters(2 * WRITERS);
}

static void shared_position_in_turn(void) {
    for (intptr_t each = 0; each < WRITERS; each++) {
        pthread_t thread;
        EXPECT(pthread_create(&thread, NULL, write_own_letter, (void *)('a' + each)) == 0);
        pthread_join(thread, NULL);
        write_own_letter((void *)('a' + WRITERS + each));
    }
    expect_letters(2 * WRITERS);
}

enum { WORDS = 12500, PIECES = 60 };
static _Atomic int times_read[PIECES * WORDS], all_written;

/* Each word of the file is its own index. */
static void *follow_growth(void *unused) {
    uint64_t words[5000];
    for (int last_try = 0;;) {
        ssize_t len = read(file, words, sizeof words);
        EXPECT(len >= 0 && len % 8 == 0);
        for (ssize_t word = 0; word < len / 8; word++) times_read[words[word]]++;
        if (len == 0 && last_try) return unused;
        last_try = all_written;
    }
}

static void growing_file(void) {
    static uint64_t words[WORDS];
    pthread_t threads[WRITERS];
    int other = open(arguments[2], O_WRONLY);
    for (int each = 0; each < WRITERS; each++) EXPECT(pthread_create(&threads[each], NULL, follow_growth, NULL) == 0);
    for (int piece = 0; piece < PIECES; piece++) {
        for (int word = 0; word < WORDS; word++) words[word] = piece * WORDS + word;
        EXPECT(write(other, words, sizeof words) == sizeof words);
    }
    all_written = 1;
    for (int each = 0; each < WRITERS; each++) pthread_join(threads[each], NULL);
    for (int word = 0; word < PIECES * WORDS; word++) EXPECT(times_read[word] == 1);
}

static _Atomic int *tally, intrusions;

static ssize_t tally_next(int fd, size_t count) {
    uint64_t words[count];
    ssize_t len = read(fd, words, sizeof words);
    EXPECT(len >= 0 && len % 8 == 0);
    for (ssize_t word = 0; word < len / 8; word++) tally[words[word]]++;
    return len;
}

static void read_a_little_now_and_then(int fd) {
    if (rand() % 3 == 0) tally_next(fd, 10), intrusions++;
}

static void expect_each_word_read_once(int processes) {
    static uint64_t words[PIECES * WORDS];
    for (int word = 0; word < PIECES * WORDS; word++) words[word] = word;
    EXPECT(pwrite(file, words, sizeof words, 0) == sizeof words);
    tally = mmap(NULL, sizeof times_read, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int each = 1; each < processes; each++) {
        if (fork() != 0) continue;
        while (tally_next(file, 5000) > 0) continue;
        exit(0);
    }
    while (tally_next(file, 5000) > 0) continue;
    for (int each = 1; each < processes; each++) await_child();
    for (int word = 0; word < PIECES * WORDS; word++) EXPECT(tally[word] == 1);
}

static void jostled_reads(void) {
    after_seek = read_a_little_now_and_then;
    expect_each_word_read_once(1);
    EXPECT(intrusions > 0);
}

static void reading_processes(void) {
    after_seek = read_a_little_now_and_then;
    expect_each_word_read_once(WRITERS);
}

enum { LONG_READ = 80 * MIB };

static void leave_one_byte(int fd) { syscall(SYS_lseek, fd, LONG_READ - 1, SEEK_SET); }

static void overtaken_long_read(void) {
    unsigned char *found = memset(malloc(LONG_READ), 0xee, LONG_READ);
    EXPECT(ftruncate(file, LONG_READ) == 0);
    after_seek = leave_one_byte;
    EXPECT(read(file, found, LONG_READ) == 1 && found[0] == 0);
    for (size_t at = 1; at < LONG_READ; at++) EXPECT(found[at] == 0xee);
}

static void appends(void) {
    write_own_letter((void *)'a');
    for (intptr_t each = 1; each < WRITERS; each++) {
        if (fork() != 0) continue;
        file = open(each % 2 ? arguments[2] : "file", O_WRONLY);
        EXPECT(fcntl(file, F_SETFL, O_APPEND) == 0);
        exit(write_own_letter((void *)('a' + each)) != NULL);
    }
    for (int each = 1; each < WRITERS; each++) await_child();
    expect_letters(WRITERS);
}

/* Before each append, the other mount changes the size behind this kernel's back. */
static void position_after_appends(void) {
    int own = open("file", O_WRONLY | O_APPEND), other = open(arguments[2], O_WRONLY | O_APPEND);
    size_t lengths[] = {1, BLOCK, 9 * MIB, 33 * MIB};
    off_t end = 0;
    for (int way = 0; way < 4; way++) {
        struct iovec part = {pattern(0, lengths[way]), lengths[way]};
        EXPECT(write(other, "BBBB", 4) == 4);
        errno = EDOM;
        ssize_t written = way == 1   ? writev(own, &part, 1)
                          : way == 2 ? pwritev2(file, &part, 1, -1, RWF_APPEND)
                                     : write(own, part.iov_base, part.iov_len);
        end += 4 + lengths[way];
        EXPECT(written == (ssize_t)lengths[way] && errno == EDOM && lseek(way == 2 ? file : own, 0, SEEK_CUR) == end);
    }
    EXPECT(ftruncate(other, 2) == 0 && write(own, "a", 1) == 1 && lseek(own, 0, SEEK_CUR) == 3);
    /* A call with an offset leaves the position alone, even if it appends. */
    EXPECT(write(other, "B", 1) == 1 && pwrite(own, "a", 1, 0) == 1 && lseek(own, 0, SEEK_CUR) == 3);
    /* The other mount has closed the file, so this one may buffer. */
    EXPECT(close(other) == 0);
    for (end = 6; end < 200; end++) EXPECT(write(own, "a", 1) == 1 && lseek(own, 0, SEEK_CUR) == end);
}

static void dup_and_exec(void) {
    write_next(file);
    write_next(dup(file));
    write_next(fcntl(file, F_DUPFD, 100));
    EXPECT(dup3(file, 200, 0) == 200 && close(file) == 0);
    execl(arguments[0], arguments[0], "after_exec", arguments[2], NULL);
    EXPECT(!"exec");
}

static void after_exec(void) {
    write_next(200);
    expect_pattern(4 * BLOCK);
}

/* As a daemon or a shell does, it closes and reuses numbers that it never opened. */
static void reused_numbers(void) {
    write_next(file);
    int local = memfd_create("local", 0);
    EXPECT(dup2(file, 500) == 500 && dup2(local, 501) == 501);
    for (int fd = 3; fd < 500; fd++) EXPECT(syscall(SYS_dup3, 501, fd, 0) == fd);
    write_next(file);
    write_next(500);
    expect_pattern(2 * BLOCK);
    EXPECT(lseek(501, 0, SEEK_END) == BLOCK);
}

static void mixed_with_the_kernel(void) {
    unsigned char *bytes = pattern(0, 3 * BLOCK), *found = malloc(3 * BLOCK), *zeros = calloc(3, BLOCK);
    for (int turn = 0; turn < 10; turn++) {
        EXPECT(syscall(SYS_pwrite64, file, zeros, 3 * BLOCK, 0) == 3 * BLOCK);
        EXPECT(pwrite(file, bytes, 3 * BLOCK, 0) == 3 * BLOCK);
        EXPECT(syscall(SYS_pread64, file, found, 3 * BLOCK, 0) == 3 * BLOCK && is_pattern(found, 0, 3 * BLOCK));
        EXPECT(syscall(SYS_pwrite64, file, zeros, BLOCK, BLOCK) == BLOCK);
        EXPECT(pread(file, found, BLOCK, BLOCK) == BLOCK && memcmp(found, zeros, BLOCK) == 0);
        EXPECT(truncate(turn % 2 ? arguments[2] : "file", 10) == 0 && pread(file, found, BLOCK, 0) == 10);
        EXPECT(pwrite(file, bytes + 10, BLOCK, 10) == BLOCK);
        expect_pattern(BLOCK + 10);
    }
    /* Nothing has told the kernel the size but the write. */
    EXPECT(pwrite(file, bytes, 3 * BLOCK, 0) == 3 * BLOCK);
    EXPECT(is_pattern(mmap(NULL, 3 * BLOCK, PROT_READ, MAP_PRIVATE, file, 0), 0, 3 * BLOCK));
    struct stat status;
    EXPECT(fstat(file, &status) == 0 && status.st_size == 3 * BLOCK);
}

/* sendfile and mappings go through the page cache, which the kernel empties at a write of its own. */
static void cached_pages(void) {
    unsigned char *zeros = calloc(1, BLOCK), *found = malloc(BLOCK);
    int copy = memfd_create("copy", 0);
    EXPECT(pwrite(file, zeros, BLOCK, 0) == BLOCK && sendfile(copy, file, &(off_t){0}, BLOCK) == BLOCK);
    EXPECT(pwrite(file, pattern(0, BLOCK), BLOCK, 0) == BLOCK && sendfile(copy, file, &(off_t){0}, BLOCK) == BLOCK);
    EXPECT(pread(copy, found, BLOCK, BLOCK) == BLOCK && is_pattern(found, 0, BLOCK));
    unsigned char *mapped = mmap(NULL, BLOCK, PROT_READ, MAP_PRIVATE, file, 0);
    EXPECT(is_pattern(mapped, 0, BLOCK));
    EXPECT(pwrite(file, zeros, BLOCK, 0) == BLOCK && memcmp(mapped, zeros, BLOCK) == 0);
}

static void *write_when_cancelled(void *unused) {
    pthread_cancel(pthread_self());
    write_next(file);
    return unused;
}

static void cancellation(void) {
    pthread_t thread;
    void *result;
    EXPECT(pthread_create(&thread, NULL, write_when_cancelled, NULL) == 0 && pthread_join(thread, &result) == 0);
    EXPECT(result == PTHREAD_CANCELED);
    write_next(file);
    expect_pattern(BLOCK);
}

static void *write_once(void *unused) {
    EXPECT(write(file, pattern(lseek(file, 0, SEEK_CUR), MIB), MIB) == MIB);
    return unused;
}

static void write_in_a_thread(void) {
    pthread_t thread;
    EXPECT(pthread_create(&thread, NULL, write_once, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

/* The line stays in stdio's buffer until the process exits. */
static void last_thread(void) {
    write_in_a_thread();
    puts("flushed");
    pthread_exit(NULL);
}

static void *outlive(void *first) {
    EXPECT(pthread_join((pthread_t)first, NULL) == 0);
    for (int turn = 0; turn < 3; turn++) write_in_a_thread();
    expect_pattern(4 * MIB);
    return NULL;
}

static void surviving_threads(void) {
    EXPECT(pthread_create(&(pthread_t){0}, NULL, outlive, (void *)pthread_self()) == 0);
    last_thread();
}

static ssize_t read_asynchronously(int fd, void *bytes, off_t at) {
    int (*submit)(aio_context_t, long, struct iocb **) = dlsym(RTLD_DEFAULT, "io_submit");
    struct iocb request = {.aio_fildes = fd, .aio_buf = (uintptr_t)bytes, .aio_nbytes = KIB, .aio_offset = at};
    struct io_event event;
    aio_context_t context = 0;
    EXPECT(submit && submit(context, 1, &(struct iocb *){&request}) == -EINVAL);
    EXPECT(syscall(SYS_io_setup, 1, &context) == 0 && submit(context, 1, &(struct iocb *){&request}) == 1);
    EXPECT(syscall(SYS_io_getevents, context, 1, 1, &event, NULL) == 1);
    return event.res;
}

/* Each call is its open file's first, and starts where the file ended before the other mount made it grow. */
static void kept_size(void) {
    unsigned char found[KIB];
    int other = open(arguments[2], O_WRONLY), copy = open("copy", O_RDWR | O_CREAT, 0644), ends[2];
    EXPECT(pipe(ends) == 0);
    for (int way = 0; way < 7; way++) {
        int fd = open("file", O_RDONLY);
        off_t at = way * KIB, *start = way % 2 ? NULL : &(off_t){at};
        EXPECT(start || lseek(fd, at, SEEK_SET) == at);
        EXPECT(write(other, pattern(at, KIB), KIB) == KIB);
        switch (way / 2) {
        case 0: EXPECT(sendfile(ends[1], fd, start, KIB) == KIB && read(ends[0], found, KIB) == KIB); break;
        case 1: EXPECT(splice(fd, start, ends[1], NULL, KIB, 0) == KIB && read(ends[0], found, KIB) == KIB); break;
        case 2:
            EXPECT(copy_file_range(fd, start, copy, &(off_t){0}, KIB, 0) == KIB && pread(copy, found, KIB, 0) == KIB);
            break;
        case 3: EXPECT(read_asynchronously(fd, found, at) == KIB);
        }
        EXPECT(is_pattern(found, at, KIB) && close(fd) == 0);
    }
}

static void refusals(void) {
    unsigned char *bytes = pattern(0, BLOCK);
    write_next(file);
    EXPECT(pread(file, bytes, BLOCK, 0) == BLOCK);
    EXPECT_ERROR(pwrite(open("file", O_RDONLY), calloc(1, BLOCK), BLOCK, 0), EBADF);
    EXPECT_ERROR(pread(open("file", O_WRONLY), bytes, BLOCK, 0), EBADF);
    EXPECT_ERROR(pread(open("file", O_PATH), bytes, BLOCK, 0), EBADF);
    EXPECT_ERROR(read(open(".", O_RDONLY), bytes, BLOCK), EISDIR);
    EXPECT_ERROR(pwrite(file, bytes, BLOCK, -2), EINVAL);
    EXPECT_ERROR(pwrite(file, bytes, BLOCK, INT64_MAX - 5), EINVAL);
    signal(SIGXFSZ, SIG_IGN);
    EXPECT(setrlimit(RLIMIT_FSIZE, &(struct rlimit){BLOCK, BLOCK}) == 0);
    EXPECT_ERROR(write(file, bytes, BLOCK), EFBIG);
    expect_pattern(BLOCK);
}

/* More files than the library remembers. */
static void many_files(void) {
    for (int each = 0; each < 70; each++) {
        write_next(file);
        int brief = open("brief", O_RDWR | O_CREAT | O_EXCL, 0600);
        EXPECT(unlink("brief") == 0);
        write_next(brief);
        EXPECT(close(brief) == 0);
    }
    expect_pattern(70 * BLOCK);
}

/* Says that it is ready, and waits for a line. */
static void hand_over(void) {
    EXPECT(puts("ready") >= 0 && fflush(stdout) == 0 && getchar() == '\n');
}

static void lapsed_lock(void) {
    write_next(file);
    EXPECT(fcntl(file, F_SETLKW, &(struct flock){.l_type = F_WRLCK}) == 0);
    write_next(file);
    hand_over();
    EXPECT_ERROR(pwrite(file, calloc(1, BLOCK), BLOCK, 0), EIO);
    expect_pattern(2 * BLOCK);
}

static void *write_in_vain(void *unused) {
    EXPECT_ERROR(write(file, pattern(BLOCK, BLOCK), BLOCK), EIO);
    return unused;
}

/* While one write is failing, the next block is claimed, as another writer's call would claim it. */
static void failed_write(void) {
    pthread_t doomed;
    /* After a failure, a file's writes go through the kernel. */
    int second = open("second", O_WRONLY | O_CREAT, 0644);
    write_next(second);
    write_next(file);
    hand_over();
    write_in_vain(NULL);
    EXPECT(lseek(file, 0, SEEK_CUR) == BLOCK);
    file = second;
    EXPECT(pthread_create(&doomed, NULL, write_in_vain, NULL) == 0);
    while (lseek(file, 0, SEEK_CUR) == BLOCK) sched_yield();
    off_t claimed = lseek(file, BLOCK, SEEK_CUR);
    EXPECT(pthread_join(doomed, NULL) == 0 && lseek(file, 0, SEEK_CUR) >= claimed);
}

/* Other writers claim a block each, but not at once, so that the failed one has reason to give its own back. */
static void claim_a_block(int fd) {
    static off_t seeks, claimed;
    if (seeks++ == 0) return;
    off_t end = syscall(SYS_lseek, fd, BLOCK, SEEK_CUR);
    EXPECT(end - BLOCK >= claimed);
    claimed = end, intrusions++;
}

static void jostled_failure(void) {
    write_next(file);
    hand_over();
    after_seek = claim_a_block;
    write_in_vain(NULL);
    claim_a_block(file);
    EXPECT(intrusions > 1);
}

static void interlude(void) {
    write_next(file);
    hand_over();
    for (int turn = 1; turn < 200; turn++) write_next(file);
    expect_pattern(200 * BLOCK);
}

static _Atomic int is_over;

static void *read_until_over(void *unused) {
    unsigned char *found = malloc(2 * BLOCK);
    while (!is_over) EXPECT(pread(file, found, 2 * BLOCK, 0) == BLOCK && is_pattern(found, 0, BLOCK));
    return unused;
}

static void steady_reader(void) {
    pthread_t reader;
    write_next(file);
    EXPECT(pthread_create(&reader, NULL, read_until_over, NULL) == 0);
    hand_over();
    is_over = 1;
    EXPECT(pthread_join(reader, NULL) == 0);
}

int main(int count, char **given) {
    EXPECT(count == 3);
    arguments = given;
    file = open("file", O_RDWR | O_CREAT, 0644);
    EXPECT(file >= 0);
#define SCENE(name) if (strcmp(given[1], #name) == 0) return name(), 0
    SCENE(every_call);
    SCENE(end_of_file);
    SCENE(shared_position);
    SCENE(shared_position_in_turn);
    SCENE(appends);
    SCENE(position_after_appends);
    SCENE(dup_and_exec);
    SCENE(after_exec);
    SCENE(reused_numbers);
    SCENE(mixed_with_the_kernel);
    SCENE(cached_pages);
    SCENE(cancellation);
    SCENE(last_thread);
    SCENE(surviving_threads);
    SCENE(kept_size);
    SCENE(refusals);
    SCENE(many_files);
    SCENE(lapsed_lock);
    SCENE(failed_write);
    SCENE(growing_file);
    SCENE(jostled_reads);
    SCENE(overtaken_long_read);
    SCENE(reading_processes);
    SCENE(jostled_failure);
    SCENE(interlude);
    SCENE(steady_reader);
    EXPECT(!"a scene that there is");
}
