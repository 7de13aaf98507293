// Checks the promises that rest on how the kernel's FUSE behaves, on whatever kernel this runs.
//
//   checks HERE THERE PID           HERE and THERE are two mounts of one cluster, and PID is the daemon of HERE
//   checks HERE THERE PID syncfs    HERE is --buffered, and is killed after syncfs (or sync)
//   checks HERE THERE PID stream-syncfs    the same for write-behind (or stream-sync)
//   checks HERE THERE PID loss      HERE is --buffered, and loses a write
//   checks PATH                     succeeds if PATH has an ACL, and unlike getfacl calls no stat first
//
// Each check runs in a child, with a time limit, on a name of its own.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#define TIME_LIMIT_SECONDS 90
#define SOME_USER 999

#define IS(call, wanted) \
    do { \
        errno = 0; \
        long found = (call); \
        if (found != (long)(wanted)) { \
            printf("  line %d: %s is %ld, not %ld (%m)\n", __LINE__, #call, found, (long)(wanted)); \
            exit(1); \
        } \
    } while (0)
#define WANT(condition) IS(!!(condition), 1)

// The check's file as each mount names it, and a descriptor of each.
static char *here_path, *there_path;
static int here, there;
static pid_t here_daemon;
static char bytes[1 << 20];

static char *joined(const char *start, const char *end) {
    char *text;
    WANT(asprintf(&text, "%s%s", start, end) > 0);
    return text;
}

static int opened(const char *path, int flags) {
    int file = open(path, flags, 0666);
    WANT(file >= 0);
    return file;
}

static void fill(int file, char byte, size_t length, off_t offset) {
    char *buffer = memset(malloc(length), byte, length);
    IS(pwrite(file, buffer, length, offset), length);
    free(buffer);
}

static long size_of(const char *path) {
    struct stat status;
    IS(stat(path, &status), 0);
    return status.st_size;
}

// Makes a file of 100 'o's, and opens it on both mounts.
static void open_both(void) {
    there = opened(there_path, O_RDWR | O_CREAT);
    fill(there, 'o', 100, 0);
    here = opened(here_path, O_RDWR);
}

static void await_success(pid_t child) {
    int status;
    IS(waitpid(child, &status, 0), child);
    IS(status, 0);
}

#define IN_CHILD(statements) \
    do { \
        pid_t child = fork(); \
        if (!child) { statements; exit(0); } \
        await_success(child); \
    } while (0)

static long by_aio(int file, int operation, void *buffer, size_t length, off_t offset) {
    aio_context_t context = 0;
    struct io_event event;
    struct iocb call = {
        .aio_fildes = file, .aio_lio_opcode = operation, .aio_buf = (long)buffer, .aio_nbytes = length, .aio_offset = offset};
    struct iocb *calls = &call;
    IS(syscall(SYS_io_setup, 1, &context), 0);
    if (syscall(SYS_io_submit, context, 1, &calls) != 1) return -errno;
    IS(syscall(SYS_io_getevents, context, 1, 1, &event, 0), 1);
    return event.res;
}

static long by_ring(struct io_uring_sqe call) {
    struct io_uring_params layout = {0};
    int ring = syscall(SYS_io_uring_setup, 1, &layout);
    WANT(ring >= 0);
    char *queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    *(struct io_uring_sqe *)mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES) = call;
    *(unsigned *)(queues + layout.sq_off.array) = 0;
    __atomic_store_n((unsigned *)(queues + layout.sq_off.tail), 1, __ATOMIC_RELEASE);
    IS(syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0), 1);
    return ((struct io_uring_cqe *)(queues + layout.cq_off.cqes))->res;
}

// Sizes.

static void plain_calls(void) {
    open_both();
    fill(there, 'n', 70000, 50);
    IS(pread(here, bytes, sizeof bytes, 0), 70050);
    IS(bytes[60], 'n');
    fill(here, 'w', 1 << 20, 3);
    IS(size_of(there_path), (1 << 20) + 3);
    IS(size_of(here_path), (1 << 20) + 3);
}

static void resizes(void) {
    open_both();
    IS(ftruncate(here, 10), 0);
    IS(size_of(there_path), 10);
    IS(truncate(here_path, 5000), 0);
    IS(size_of(there_path), 5000);
    IS(fallocate(here, 0, 0, 9000), 0);
    IS(size_of(there_path), 9000);
    opened(here_path, O_WRONLY | O_TRUNC);
    IS(size_of(there_path), 0);
}

static void users_truncate(void) {
    open_both();
    IS(setuid(SOME_USER), 0);
    IS(ftruncate(opened(here_path, O_WRONLY), 3), 0);
    IS(size_of(there_path), 3);
}

static void sizes_after_anothers_change(void) {
    struct stat status;
    open_both();
    fill(here, 'w', 10, 0);
    fill(there, 'n', 5000, 100);
    IS(lseek(here, 0, SEEK_END), 5100);
    IS(ftruncate(there, 7), 0);
    IS(lseek(here, 0, SEEK_END), 7);
    fill(here, 'w', 1, 0);
    IS(ftruncate(there, 3), 0);
    IS(fstat(here, &status), 0);
    IS(status.st_size, 3);
}

static void failed_aio_write_cuts_nothing(void) {
    open_both();
    int direct = opened(here_path, O_RDWR | O_DIRECT);
    fill(there, 'n', 50000, 100);
    WANT(by_aio(direct, IOCB_CMD_PWRITE, (void *)4096, 4096, 1 << 20) < 0);
    IS(size_of(there_path), 50100);
}

// Appends.

static void appends_take_turns(void) {
    open_both();
    int first = opened(here_path, O_WRONLY | O_APPEND), second = opened(there_path, O_WRONLY | O_APPEND);
    for (int turn = 0; turn < 3; turn++) {
        IS(write(first, "aaaa", 4), 4);
        IS(write(second, "bbbb", 4), 4);
    }
    IS(pread(there, bytes, 999, 100), 24);
    IS(memcmp(bytes, "aaaabbbbaaaabbbbaaaabbbb", 24), 0);
}

static void large_append(void) {
    open_both();
    int log = opened(here_path, O_WRONLY | O_APPEND);
    fill(there, 'n', 50, 100);
    IS(write(log, calloc(3, 1 << 20), 3 << 20), 3 << 20);
    IS(size_of(there_path), 150 + (3 << 20));
}

static void appends_by_flag(void) {
    open_both();
    fill(there, 'n', 50, 100);
    IS(pwritev2(here, &(struct iovec){"xx", 2}, 1, 0, RWF_APPEND), 2);
    fill(there, 'm', 2, 152);
    struct io_uring_sqe append = {.opcode = IORING_OP_WRITE, .fd = here, .addr = (long)"yy", .len = 2, .rw_flags = RWF_APPEND};
    IS(by_ring(append), 2);
    IS(pread(there, bytes, 999, 149), 7);
    IS(memcmp(bytes, "nxxmmyy", 7), 0);
}

static void position_after_an_append(void) {
    open_both();
    int log = opened(here_path, O_WRONLY | O_APPEND);
    fill(there, 'n', 50, 100);
    IS(write(log, "mine", 4), 4);
    IS(lseek(log, 0, SEEK_CUR), 154);
}

// Reads that the kernel may answer by itself.

static void sendfile_sees_new_bytes(void) {
    open_both();
    int copy = memfd_create("copy", 0);
    IS(sendfile(copy, here, &(off_t){0}, 100), 100);
    fill(there, 'n', 200, 0);
    IS(sendfile(copy, here, &(off_t){0}, 200), 200);
    IS(pread(copy, bytes, 200, 100), 200);
    IS(bytes[0], 'n');
}

static void copy_reaches_the_end(void) {
    open_both();
    int copy = opened(joined(here_path, ".copy"), O_RDWR | O_CREAT);
    fill(there, 'n', 5000, 100);
    WANT(copy_file_range(here, &(off_t){100}, copy, &(off_t){0}, 5000, 0) != 0);
    long step, copied = 0, refusals = 0;
    while ((step = copy_file_range(here, 0, copy, 0, 1 << 30, 0))) {
        if (step > 0) copied += step;
        else WANT(++refusals < 3);
    }
    IS(copied, 5100);
}

static void asynchronous_calls(void) {
    open_both();
    int direct = opened(here_path, O_RDONLY | O_DIRECT);
    fill(there, 'n', 5000, 100);
    IS(by_aio(direct, IOCB_CMD_PREAD, bytes, 4096, 100), 4096);
    IS(bytes[0], 'n');
    fill(there, 'm', 5000, 5100);
    struct io_uring_sqe call = {.opcode = IORING_OP_READ, .fd = here, .addr = (long)bytes, .len = 4096, .off = 5100};
    IS(by_ring(call), 4096);
    IS(bytes[0], 'm');
    call.opcode = IORING_OP_WRITE, call.off = 10100;
    IS(by_ring(call), 4096);
    IS(size_of(there_path), 14196);
}

static volatile char *mapped_here(void) {
    open_both();
    volatile char *page = mmap(0, 100, PROT_READ, MAP_PRIVATE, here, 0);
    WANT(page != MAP_FAILED);
    IS(page[0], 'o');
    return page;
}

static void mapping_follows_writes(void) {
    volatile char *page = mapped_here();
    fill(there, 'n', 100, 0);
    IS(page[0], 'n');
}

static void mapping_of_a_paused_mount(void) {
    volatile char *page = mapped_here();
    IS(kill(here_daemon, SIGSTOP), 0);
    fill(there, 'n', 100, 0);
    // The read below must wait for the mount, so somebody else has to wake it.
    if (!fork()) {
        sleep(2);
        _exit(kill(here_daemon, SIGCONT));
    }
    IS(page[0], 'n');
}

static void program_runs(void) {
    int self = opened("/proc/self/exe", O_RDONLY), program = opened(there_path, O_WRONLY | O_CREAT);
    for (long length; (length = read(self, bytes, sizeof bytes)) > 0;) IS(write(program, bytes, length), length);
    IS(fchmod(program, 0755), 0);
    IS(close(program), 0);
    IN_CHILD(IS(execl(here_path, here_path, NULL), 0));
}

// Locks, modes and names.

static void locks_hold_across_mounts(void) {
    struct flock range = {.l_type = F_WRLCK, .l_len = 9};
    open_both();
    IS(flock(here, LOCK_EX), 0);
    IS(flock(there, LOCK_EX | LOCK_NB), -1);
    IS(fcntl(here, F_OFD_SETLK, &range), 0);
    IS(pread(here, bytes, 9, 0), 9);
    IS(fcntl(there, F_OFD_SETLK, &range), -1);
}

static void directory_lock_has_one_holder(void) {
    IS(mkdir(here_path, 0777), 0);
    IS(flock(opened(here_path, O_RDONLY), LOCK_EX), 0);
    IS(flock(opened(there_path, O_RDONLY), LOCK_EX | LOCK_NB), -1);
}

static void second_writer_shares_the_inode(void) {
    char link[32];
    open_both();
    fill(here, 'p', 10, 110);
    IN_CHILD(fill(opened(here_path, O_WRONLY), 'c', 10, 100));
    IS(size_of(there_path), 120);
    sprintf(link, "/proc/self/fd/%d", here);
    IS(readlink(link, bytes, sizeof bytes), strlen(here_path));
}

static void modes_hold(void) {
    struct stat status;
    open_both();
    IS(chmod(there_path, 0600), 0);
    IN_CHILD(IS(setuid(SOME_USER), 0); IS(open(here_path, O_RDONLY), -1));
    IS(chmod(there_path, 06777) == -1 ? errno : 0, ETXTBSY);
    IS(close(here), 0);
    IS(chmod(there_path, 06777), 0);
    IN_CHILD(IS(setuid(SOME_USER), 0); fill(opened(here_path, O_WRONLY), 'u', 1, 0));
    IS(stat(there_path, &status), 0);
    IS(status.st_mode & 06000, 0);
}

static void working_directory_follows_a_move(void) {
    IS(mkdir(there_path, 0777), 0);
    IS(mkdir(joined(there_path, "/in"), 0777), 0);
    IS(chdir(joined(here_path, "/in")), 0);
    IS(rename(joined(there_path, "/in"), joined(there_path, ".out")), 0);
    IS(strcmp(getcwd(bytes, 4096), joined(here_path, ".out")), 0);
    opened("file", O_CREAT | O_WRONLY);
    IS(size_of(joined(here_path, ".out/file")), 0);
}

static void replaced_file_stays_open(void) {
    open_both();
    fill(opened(joined(there_path, ".new"), O_CREAT | O_WRONLY), 'r', 7, 0);
    IS(rename(joined(there_path, ".new"), there_path), 0);
    IS(size_of(here_path), 7);
    IS(pread(here, bytes, 999, 0), 100);
}

// The kernel takes a new mode for an open file only by a `stat` of the mount's own.
static void covered_mount_reaches_itself(void) {
    char link[64], *top = strdup(here_path);
    *strrchr(top, '/') = 0;
    open_both();
    sprintf(link, "/proc/self/fd/%d", here);
    IS(access(link, X_OK), -1);
    IS(fchmod(there, 0755), 0);
    IS(mount("cover", top, "tmpfs", 0, NULL), 0);
    int outcome = access(link, X_OK);
    IS(umount(top), 0);
    IS(outcome, 0);
}

// Only a buffered write returns. The permit to buffer comes a little after the open.
static void write_while_cut_off(int file) {
    sleep(1);
    IS(system("ip link set eth0 down"), 0);
    fill(file, 'n', 100, 0);
}

static void survives(int by_syncfs) {
    int file = opened(here_path, O_WRONLY | O_CREAT);
    fill(file, 'o', 100, 0);
    IS(fsync(file), 0);
    write_while_cut_off(file);
    IS(system("(sleep 1; ip link set eth0 up) &"), 0);
    if (by_syncfs) IS(syncfs(file), 0);
    else sync();
    IS(kill(here_daemon, SIGKILL), 0);
    IS(pread(opened(there_path, O_RDONLY), bytes, 100, 0), 100);
    IS(bytes[0], 'n');
}

static void syncfs_saves_buffers(void) { survives(1); }
static void sync_saves_buffers(void) { survives(0); }

// The last megabyte of a stream is only in the mount's memory for 2 s after its last write.
static void stream_survives(int by_syncfs) {
    const int call = 8192, calls = 128;
    int file = opened(here_path, O_WRONLY | O_CREAT);
    for (int nth = 0; nth < calls; nth++) fill(file, 's', call, nth * call);
    if (by_syncfs) IS(syncfs(file), 0);
    else sync();
    IS(kill(here_daemon, SIGKILL), 0);
    IS(pread(opened(there_path, O_RDONLY), bytes, call + 1, (calls - 1) * call), call);
    IS(bytes[call - 1], 's');
}

static void syncfs_saves_a_stream(void) { stream_survives(1); }
static void sync_saves_a_stream(void) { stream_survives(0); }

// The mount has a short deadline. Four processes then call at once, and none may succeed.
static void syncfs_reports_a_loss(void) {
    int file = opened(here_path, O_WRONLY | O_CREAT), status;
    fill(file, 'o', 100, 0);
    IS(syncfs(file), 0);
    write_while_cut_off(file);
    int outcome = syncfs(file);
    IS(system("ip link set eth0 up"), 0);
    IS(outcome, -1);
    *strrchr(here_path, '/') = 0;
    for (int caller = 0; caller < 4; caller++) {
        if (fork()) continue;
        for (int round = 0; round < 10; round++) IS(syncfs(opened(here_path, O_RDONLY)), -1);
        exit(0);
    }
    while (wait(&status) > 0) IS(status, 0);
}

static int fails(char **mounts, const char *name, void (*body)(void)) {
    here_path = joined(mounts[0], name), there_path = joined(mounts[1], name);
    pid_t child = fork();
    if (!child) {
        body();
        exit(0);
    }
    int status;
    for (int tick = 0; tick < TIME_LIMIT_SECONDS * 20; tick++, usleep(50000)) {
        if (waitpid(child, &status, WNOHANG) == child) {
            printf("%s %s\n", status ? "WRONG" : "ok", name + 1);
            return status != 0;
        }
    }
    kill(child, SIGKILL);
    printf("HUNG %s\n", name + 1);
    return 1;
}
#define FAILS(check) fails(words + 1, "/" #check, check)

int main(int count, char **words) {
    // As the program that `program_runs` starts.
    if (count == 1) return 0;
    if (count == 2) return getxattr(words[1], "system.posix_acl_access", 0, 0) < 0;
    setbuf(stdout, 0);
    umask(0);
    here_daemon = atoi(words[3]);
    if (count > 4 && !strcmp(words[4], "loss")) return FAILS(syncfs_reports_a_loss);
    if (count > 4 && !strcmp(words[4], "stream-syncfs")) return FAILS(syncfs_saves_a_stream);
    if (count > 4 && !strcmp(words[4], "stream-sync")) return FAILS(sync_saves_a_stream);
    if (count > 4) return strcmp(words[4], "sync") ? FAILS(syncfs_saves_buffers) : FAILS(sync_saves_buffers);

    int failures = FAILS(plain_calls);
    failures += FAILS(resizes);
    failures += FAILS(users_truncate);
    failures += FAILS(sizes_after_anothers_change);
    failures += FAILS(failed_aio_write_cuts_nothing);
    failures += FAILS(appends_take_turns);
    failures += FAILS(large_append);
    failures += FAILS(appends_by_flag);
    failures += FAILS(position_after_an_append);
    failures += FAILS(sendfile_sees_new_bytes);
    failures += FAILS(copy_reaches_the_end);
    failures += FAILS(asynchronous_calls);
    failures += FAILS(mapping_follows_writes);
    failures += FAILS(program_runs);
    failures += FAILS(locks_hold_across_mounts);
    failures += FAILS(directory_lock_has_one_holder);
    failures += FAILS(second_writer_shares_the_inode);
    failures += FAILS(modes_hold);
    failures += FAILS(working_directory_follows_a_move);
    failures += FAILS(replaced_file_stays_open);
    failures += FAILS(covered_mount_reaches_itself);
    failures += FAILS(mapping_of_a_paused_mount);
    return failures != 0;
}
