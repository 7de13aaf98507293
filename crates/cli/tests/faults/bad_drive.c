// Preloaded into the daemons, to give their reads and syncs the faults that a loop device cannot.
//
// DIR is given when this is compiled. A read fails with EIO if it touches a line "PATH START END" of DIR/unreadable.
// A read of any file waits for as long as DIR/hung-PID exists. A sync takes a second longer if DIR/slow-PID exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_unreadable(int fd, long long start, long long end) {
    char link[64], path[PATH_MAX] = "", listed[PATH_MAX];
    long long from, to;
    int found = 0;
    FILE *list = fopen(DIR "/unreadable", "re");
    if (!list) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0)
        while (!found && fscanf(list, "%4095s %lld %lld", listed, &from, &to) == 3)
            found = strcmp(listed, path) == 0 && from < end && start < to;
    fclose(list);
    return found;
}

ssize_t pread64(int fd, void *buffer, size_t length, off64_t offset) {
    ssize_t (*next)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    char flag[PATH_MAX];
    snprintf(flag, sizeof flag, DIR "/hung-%d", getpid());
    while (access(flag, F_OK) == 0) usleep(50000);
    if (is_unreadable(fd, offset, offset + length)) {
        errno = EIO;
        return -1;
    }
    return next(fd, buffer, length, offset);
}

int fdatasync(int fd) {
    int (*next)(int) = dlsym(RTLD_NEXT, "fdatasync");
    char flag[PATH_MAX];
    snprintf(flag, sizeof flag, DIR "/slow-%d", getpid());
    if (access(flag, F_OK) == 0) sleep(1);
    return next(fd);
}

// Without io_uring, every read comes through pread64.
long syscall(long number, ...) {
    static long (*next)(long, ...);
    long words[6];
    va_list arguments;
    if (number == SYS_io_uring_setup) {
        errno = ENOSYS;
        return -1;
    }
    va_start(arguments, number);
    for (int nth = 0; nth < 6; nth++) words[nth] = va_arg(arguments, long);
    va_end(arguments);
    if (!next) next = dlsym(RTLD_NEXT, "syscall");
    return next(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}
