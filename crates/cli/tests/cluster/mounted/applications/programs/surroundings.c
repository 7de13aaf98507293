/* surroundings SCENE OTHER: makes large calls on a file in the working directory, in a process that is hard to live in.
 * OTHER is that directory on another mount. With WITH_API defined the calls are the C API's, and otherwise libc's. */
#include "expect.h"

#include <dlfcn.h>
#include <fenv.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#ifdef WITH_API
#include <stripeline.h>
static stripeline_file *file;
#define OPEN() EXPECT((file = stripeline_open("file", O_RDWR | O_CREAT | O_TRUNC, 0600)))
#define WRITE(bytes, length) stripeline_pwrite(file, bytes, length, 0)
#define READ(bytes, length) stripeline_pread(file, bytes, length, 0)
#else
static int file;
#define OPEN() EXPECT((file = open("file", O_RDWR | O_CREAT | O_TRUNC, 0600)) >= 0)
#define WRITE(bytes, length) pwrite(file, bytes, length, 0)
#define READ(bytes, length) pread(file, bytes, length, 0)
#endif

#ifdef THREAD_LOCAL_BYTES
__thread volatile char private_array[THREAD_LOCAL_BYTES];
#endif

/* Each of these replaces a function of libc's, and ends the program if a thread other than its only one comes there. */
#if defined OWN_MALLOC || defined OWN_CLOSE || defined OWN_MEMCPY || defined OWN_CLOCK || defined PATCHED_CLOCK
static void expect_main_thread(void) {
    if (syscall(SYS_gettid) != getpid()) _exit(77);
}
#endif

#ifdef OWN_MALLOC
void *__libc_malloc(size_t);
void *malloc(size_t size) { return expect_main_thread(), __libc_malloc(size); }
#endif

#ifdef OWN_CLOSE
int close(int fd) { return expect_main_thread(), syscall(SYS_close, fd); }
#endif

#ifdef OWN_MEMCPY
void *memcpy(void *to, const void *from, size_t length) {
    void *(*volatile move)(void *, const void *, size_t) = memmove;
    return expect_main_thread(), move(to, from, length);
}
#endif

#ifdef OWN_CLOCK
int clock_gettime(clockid_t clock, struct timespec *time) { return expect_main_thread(), syscall(SYS_clock_gettime, clock, time); }
#endif

#ifdef PATCHED_CLOCK
#include <sys/mman.h>
static int own_clock(clockid_t clock, struct timespec *time) { return expect_main_thread(), syscall(SYS_clock_gettime, clock, time); }

/* Overwrites the start of libc's function with `movabs rax, own_clock; jmp rax`. */
__attribute__((constructor)) static void patch_clock(void) {
    unsigned char *code = dlsym(RTLD_DEFAULT, "clock_gettime"), jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    memcpy(jump + 2, &(void *){own_clock}, 8);
    EXPECT(mprotect(code - (size_t)code % 4096, 2 * 4096, PROT_READ | PROT_WRITE | PROT_EXEC) == 0);
    memcpy(code, jump, sizeof jump);
}
#endif

#ifdef OWN_POW
double pow(double base, double exponent) { return ((double (*)(double, double))dlsym(RTLD_NEXT, "pow"))(base, exponent); }
#endif

static int there;
static unsigned char found[16 * MIB];

static void *write_and_read(void *unused) {
    unsigned char *bytes = pattern(0, sizeof found);
    OPEN();
    EXPECT(WRITE(bytes, sizeof found) == sizeof found);
    EXPECT(READ(found, sizeof found) == sizeof found && is_pattern(found, 0, sizeof found));
    free(bytes);
    return unused;
}

static void plain(void) { write_and_read(NULL); }

static void small_stack(void) {
    pthread_t thread;
    pthread_attr_t small;
    EXPECT(pthread_attr_init(&small) == 0 && pthread_attr_setstacksize(&small, sysconf(_SC_THREAD_STACK_MIN) + 4 * KIB) == 0);
    EXPECT(pthread_create(&thread, &small, write_and_read, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

#ifdef ON_LOAD
__attribute__((constructor, destructor)) static void on_load(void) { ON_LOAD(); }
#endif

static void plug_in(void) {
    void *library = dlopen(getenv("PLUG_IN"), RTLD_NOW);
    EXPECT(library);
    plain();
    EXPECT(dlclose(library) == 0);
}

static void float_traps(void) {
    feenableexcept(FE_ALL_EXCEPT);
    plain();
}

/* The program needs most of its limit for itself. */
static void limit_memory(int resource) {
    EXPECT(setrlimit(resource, &(struct rlimit){160 * MIB, 160 * MIB}) == 0);
    void *volatile model = malloc((resource == RLIMIT_AS ? 90 : 120) * MIB);
    EXPECT(model);
    plain();
}

static void address_limit(void) { limit_memory(RLIMIT_AS); }

static void data_limit(void) { limit_memory(RLIMIT_DATA); }

static void late_address_limit(void) {
    plain();
    address_limit();
}

/* In an executable with a fixed address, this gives `free` an address there. */
static void address_of_free(void) {
    void (*volatile release)(void *) = free;
    release(NULL);
    plain();
}

static void loader_message(void) {
    EXPECT(!dlerror() && !dlopen("./missing.so", RTLD_NOW));
    EXPECT(getcwd(NULL, 0) && get_current_dir_name() && realpath(".", NULL) && canonicalize_file_name("."));
    EXPECT(syncfs(-1) == -1 && sync_file_range(-1, 0, 0, 0) == -1);
    const char *message = dlerror();
    EXPECT(message && strstr(message, "missing.so"));
}

/* The kernel keeps the size from before the other mount's truncate. */
static void short_read(void) {
    plain();
    EXPECT(ftruncate(openat(there, "file", O_WRONLY), 1000) == 0);
    memset(found, 0xee, sizeof found);
    EXPECT(READ(found, sizeof found) == 1000 && is_pattern(found, 0, 1000));
    for (size_t at = 1000; at < sizeof found; at++) EXPECT(found[at] == 0xee);
}

/* A data file has descriptor 2, and the library has a reason to complain. */
static void closed_stderr(void) {
    EXPECT(setrlimit(RLIMIT_NOFILE, &(struct rlimit){30, 30}) == 0 && close(2) == 0 && creat("data", 0600) == 2);
    plain();
    EXPECT(lseek(2, 0, SEEK_END) == 0);
}

enum { BLOCK = 64 * KIB, FILES = 60 };
static int output;
static _Atomic long blocks, is_over;

static void *write_numbered_blocks(void *unused) {
    static long block[BLOCK / sizeof(long)];
    for (; !is_over; blocks++) {
        block[0] = blocks + 1;
        EXPECT(write(output, block, BLOCK) == BLOCK);
    }
    return unused;
}

/* The files hold all the blocks in order, though the descriptor is pointed at the next one during a write. */
static void rotation(void) {
    pthread_t writer;
    int files[FILES];
    char name[16];
    for (int each = 0; each < FILES; each++) sprintf(name, "%d", each), files[each] = open(name, O_RDWR | O_CREAT, 0600);
    EXPECT((output = dup(files[0])) >= 0 && pthread_create(&writer, NULL, write_numbered_blocks, NULL) == 0);
    for (int each = 1; each < FILES; each++) {
        for (long goal = blocks + 2; blocks < goal;) sched_yield();
        usleep(each * 5);
        EXPECT(dup2(files[each], output) == output);
    }
    is_over = 1;
    EXPECT(pthread_join(writer, NULL) == 0);
    long seen = 0, number;
    for (int each = 0; each < FILES; each++)
        for (off_t at = 0; pread(files[each], &number, sizeof number, at) > 0; at += BLOCK) EXPECT(number == ++seen);
    EXPECT(seen == blocks);
}

/* It returns once the test has stopped the servers, or has done something else. */
static void write_until_cue(void) {
    EXPECT((output = open("file", O_RDWR | O_CREAT, 0600)) >= 0 && write(output, pattern(0, MIB), MIB) == MIB);
    EXPECT(write(1, "ready\n", 6) == 6 && getchar() == '\n');
}

static void *write_second_mib(void *unused) {
    EXPECT(write(output, pattern(MIB, MIB), MIB) == MIB);
    return unused;
}

static void expect_pattern(size_t size) {
    EXPECT(syscall(SYS_read, openat(there, "file", O_RDONLY), found, sizeof found) == (ssize_t)size && is_pattern(found, 0, size));
}

static void await_claim(int fd) {
    while (lseek(fd, 0, SEEK_CUR) == MIB) usleep(1000);
}

static void second_write(void) {
    write_until_cue();
    write_second_mib(NULL);
    EXPECT(pread(output, found, sizeof found, 0) == 2 * MIB && is_pattern(found, 0, 2 * MIB));
    expect_pattern(2 * MIB);
}

static void stall(int closes) {
    pthread_t writer;
    int other = creat("other", 0600);
    write_until_cue();
    EXPECT(pthread_create(&writer, NULL, write_second_mib, NULL) == 0);
    await_claim(output);
    EXPECT((!closes || dup2(other, output) == output) && write(1, "stalled\n", 8) == 8 && pthread_join(writer, NULL) == 0);
    EXPECT(lseek(other, 0, SEEK_END) == 0);
    expect_pattern(2 * MIB);
}

static void stalled_write(void) { stall(0); }

static void closed_in_a_stall(void) { stall(1); }

/* A child writes a little at the position as soon as its parent's long write has moved that. */
static void shared_output(void) {
    size_t length = sizeof found - MIB - KIB;
    int status;
    write_until_cue();
    unsigned char *bytes = pattern(MIB, length + KIB);
    if (fork() == 0) {
        await_claim(output);
        EXPECT(write(output, bytes + length, KIB) == KIB && pread(output, found, KIB, MIB + length - KIB) == KIB);
        EXPECT(is_pattern(found, MIB + length - KIB, KIB));
        _exit(0);
    }
    EXPECT(write(output, bytes, length) == (ssize_t)length && wait(&status) > 0 && status == 0);
    expect_pattern(sizeof found);
}

/* A writer is killed in a stall, and its child writes on at their position. That must leave no gap. */
static void killed_writer(void) {
    int gone[2], verdict[2];
    char byte;
    EXPECT(pipe(verdict) == 0);
    if (fork() == 0) {
        write_until_cue();
        EXPECT(pipe(gone) == 0);
        if (fork() != 0) write_second_mib(NULL), _exit(1);
        await_claim(output);
        EXPECT(close(gone[1]) == 0 && kill(getppid(), SIGKILL) == 0 && read(gone[0], &byte, 1) == 0);
        EXPECT(write(1, "stalled\n", 8) == 8 && ftruncate(output, MIB) == 0);
        EXPECT(write(output, pattern(MIB, KIB), KIB) == KIB);
        expect_pattern(MIB + KIB);
        _exit(write(verdict[1], "y", 1));
    }
    EXPECT(close(verdict[1]) == 0 && read(verdict[0], &byte, 1) == 1);
}

/* A small write waits behind a stalled one. */
static void queued_write(void) {
    pthread_t writer;
    write_until_cue();
    EXPECT(pthread_create(&writer, NULL, write_second_mib, NULL) == 0);
    await_claim(output);
    EXPECT(write(1, "stalled\n", 8) == 8 && write(output, pattern(2 * MIB, KIB), KIB) == KIB && pthread_join(writer, NULL) == 0);
    expect_pattern(2 * MIB + KIB);
}

static void *rewrite_start(void *unused) {
    EXPECT(pwrite(output, pattern(0, BLOCK), BLOCK, 0) == BLOCK);
    return unused;
}

/* More threads stall than the process may have descriptors. */
static void many_threads(void) {
    pthread_t writers[100];
    EXPECT(setrlimit(RLIMIT_NOFILE, &(struct rlimit){80, 80}) == 0);
    write_until_cue();
    for (int each = 0; each < 100; each++) EXPECT(pthread_create(&writers[each], NULL, rewrite_start, NULL) == 0 && usleep(20000) == 0);
    EXPECT(write(1, "stalled\n", 8) == 8);
    for (int each = 0; each < 100; each++) EXPECT(pthread_join(writers[each], NULL) == 0);
}

static void huge_read(void) {
    struct iovec parts[130];
    for (int each = 0; each < 130; each++) parts[each] = (struct iovec){found, sizeof found};
    int sparse = open("file", O_RDWR | O_CREAT, 0600);
    EXPECT(ftruncate(sparse, 130 * sizeof found) == 0 && readv(sparse, parts, 130) == 0x7ffff000);
}

static void no_descriptor_left(void) {
    EXPECT(mkdir("below", 0700) == 0 && chdir("below") == 0 && setrlimit(RLIMIT_NOFILE, &(struct rlimit){3, 3}) == 0);
    EXPECT(getcwd(NULL, 0));
}

int main(int count, char **given) {
    EXPECT(count == 3 && (there = open(given[2], O_PATH)) >= 0);
#define SCENE(name) if (strcmp(given[1], #name) == 0) return name(), 0
    SCENE(plain);
    SCENE(small_stack);
    SCENE(plug_in);
    SCENE(float_traps);
    SCENE(address_limit);
    SCENE(data_limit);
    SCENE(late_address_limit);
    SCENE(address_of_free);
    SCENE(loader_message);
    SCENE(short_read);
    SCENE(closed_stderr);
    SCENE(rotation);
    SCENE(second_write);
    SCENE(stalled_write);
    SCENE(closed_in_a_stall);
    SCENE(shared_output);
    SCENE(killed_writer);
    SCENE(queued_write);
    SCENE(many_threads);
    SCENE(huge_read);
    SCENE(no_descriptor_left);
    EXPECT(!"a scene that there is");
}
