/* Stripeline's C API: reads and writes that go straight to the storage servers.
 *
 * Files are named by their paths inside a mount, which checks permissions as it does for open(2). No key or
 * configuration is needed. Whatever cannot go straight to the servers goes through the kernel instead, so all
 * but stripeline_layout() also work on any other file system.
 *
 * A function that fails returns -1 or NULL, and sets errno. Any thread may call any function at any time, and
 * a forked child may go on using its parent's files. None is a cancellation point, or safe in a signal handler.
 */
#ifndef STRIPELINE_H
#define STRIPELINE_H

#include <stddef.h>
#include <stdint.h>
#include <sys/types.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct stripeline_file stripeline_file;

/* A stretch of a file, and the memory that goes with it. */
struct stripeline_range {
    uint64_t offset;
    void *buffer;
    size_t length;
    size_t done; /* Set by the call. Less than length only for a read that meets the end of the file. */
};

/* How a file is striped. It never changes. */
struct stripeline_layout {
    uint32_t data_columns;   /* k, in a code of k+m */
    uint32_t parity_columns; /* m */
    uint32_t unit;           /* The bytes that go to one server before the next takes its turn. */
    uint32_t chunk;          /* The bytes that go to one group of k+m servers before another takes its turn. Chunks after the first 256 may be a multiple of this. */
    uint32_t groups;
};

/* A flag for stripeline_open. Writes may then return before they are on disk, as those of write(2) do on a mount with
 * write-behind. Every reader still sees them. Check the result of stripeline_fsync or stripeline_close. */
#define STRIPELINE_WRITE_BEHIND (1 << 30)

/* The flags and the mode are those of open(2), except that O_APPEND gives EINVAL. */
stripeline_file *stripeline_open(const char *path, int flags, mode_t mode);

/* Frees the file, even if it fails. No other call on it may be under way. */
int stripeline_close(stripeline_file *file);

/* Reads all that was asked for, unless the file ends first. */
ssize_t stripeline_pread(stripeline_file *file, void *buffer, size_t length, uint64_t offset);

/* Writes everything, or fails. When it returns every reader sees the bytes, and without STRIPELINE_WRITE_BEHIND they are on disk. */
ssize_t stripeline_pwrite(stripeline_file *file, const void *buffer, size_t length, uint64_t offset);

/* Read or write many ranges at once, and return the sum of their `done`. The ranges are in no order, and are
 * not atomic: after a failure, any of them may have been written. A read's buffers must not overlap. */
ssize_t stripeline_read_ranges(stripeline_file *file, struct stripeline_range *ranges, size_t count);
ssize_t stripeline_write_ranges(stripeline_file *file, struct stripeline_range *ranges, size_t count);

/* Without STRIPELINE_WRITE_BEHIND, writes through this API need no sync, even to a buffered file.
 * It covers this node's other writes to the file. */
int stripeline_fsync(stripeline_file *file);

/* The size covers every write that has returned, on any node. */
int64_t stripeline_size(stripeline_file *file);

int stripeline_truncate(stripeline_file *file, uint64_t size);

/* Fails with ENOTTY if the file is not on a mount. */
int stripeline_layout(stripeline_file *file, struct stripeline_layout *layout);

#ifdef __cplusplus
}
#endif

#endif
