/* What the C programs of these tests share: a check that says where it failed, and bytes that tell their place. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { KIB = 1 << 10, MIB = 1 << 20 };

#define EXPECT(condition) \
    do { \
        if (condition) break; \
        fprintf(stderr, "%s:%d: expected %s (errno: %s)\n", __FILE__, __LINE__, #condition, strerror(errno)); \
        _exit(1); \
    } while (0)

#define EXPECT_ERROR(call, number) EXPECT((errno = 0, (call) == -1 && errno == (number)))

/* Never zero, so that a hole cannot pass for it. */
static inline unsigned char byte_at(uint64_t offset) {
    return 1 + (offset * 0x9e3779b97f4a7c15u >> 32) % 255;
}

static inline unsigned char *pattern(uint64_t offset, size_t length) {
    unsigned char *bytes = malloc(length);
    for (size_t at = 0; at < length; at++) bytes[at] = byte_at(offset + at);
    return bytes;
}

static inline int is_pattern(const unsigned char *bytes, uint64_t offset, size_t length) {
    for (size_t at = 0; at < length; at++)
        if (bytes[at] != byte_at(offset + at)) return 0;
    return 1;
}
