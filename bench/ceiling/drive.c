// A stand-in for a drive that takes 7 GB/s by DMA. Preloaded into a server, it DISCARDS every write to the log and its receipts,
// and sleeps for as long as the drive would take. The sleep's slack of 50 us stands for the drive's latency. Syncs do nothing.
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define BYTES_PER_NANOSECOND 7

static int is_log(int fd) {
    char link[32], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, sizeof path);
    return length > 8 && (memcmp(path + length - 4, ".log", 4) == 0 || memcmp(path + length - 8, "receipts", 8) == 0);
}

// An offset of -1 appends.
static ssize_t write_parts(int fd, const struct iovec *parts, int count, off_t offset) {
    if (!is_log(fd)) return syscall(SYS_pwritev2, fd, parts, count, offset, 0, 0);
    size_t bytes = 0;
    for (int nth = 0; nth < count; nth++) bytes += parts[nth].iov_len;
    nanosleep(&(struct timespec){.tv_nsec = bytes / BYTES_PER_NANOSECOND}, NULL);
    // The engine checks that its files are as long as it has written them.
    off_t end = offset + bytes;
    if (offset >= 0 && lseek(fd, 0, SEEK_END) < end && ftruncate(fd, end) < 0) return -1;
    return bytes;
}

ssize_t pwritev(int fd, const struct iovec *parts, int count, off_t offset) { return write_parts(fd, parts, count, offset); }

ssize_t writev(int fd, const struct iovec *parts, int count) {
    // A socket has no position, and this is cheaper than its name.
    return lseek(fd, 0, SEEK_CUR) < 0 ? syscall(SYS_writev, fd, parts, count) : write_parts(fd, parts, count, -1);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off_t offset) {
    return write_parts(fd, &(struct iovec){(void *)bytes, length}, 1, offset);
}

int fdatasync(int fd) { return 0; }

int fsync(int fd) { return 0; }
