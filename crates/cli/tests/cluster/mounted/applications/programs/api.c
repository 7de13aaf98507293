/* api FILE: calls every function of the C API. It prints the layout, or "none". */
#include "expect.h"

#include <stripeline.h>

enum { RANGES = 300, LENGTH = 70001, SIZE = RANGES * LENGTH };

/* Out of order, with some that follow one another and some that are empty. */
static void write_everything(stripeline_file *file) {
    struct stripeline_range ranges[RANGES + 1] = {0};
    for (int each = 0; each < RANGES; each++) {
        uint64_t offset = (uint64_t)((each / 3 * 37 % (RANGES / 3)) * 3 + each % 3) * LENGTH;
        ranges[each] = (struct stripeline_range){offset, pattern(offset, LENGTH), LENGTH, 0};
    }
    EXPECT(stripeline_write_ranges(file, ranges, RANGES + 1) == SIZE && ranges[5].done == LENGTH);
    EXPECT(stripeline_fsync(file) == 0 && stripeline_size(file) == SIZE);
}

static void read_across_the_end(stripeline_file *file) {
    unsigned char *found = malloc(SIZE), across[100], beyond[100];
    struct stripeline_range ranges[] = {{SIZE + 9, beyond, 100, 7}, {SIZE - 30, across, 100, 7}, {0, found, SIZE, 7}};
    EXPECT(stripeline_read_ranges(file, ranges, 3) == SIZE + 30);
    EXPECT(ranges[0].done == 0 && ranges[1].done == 30 && ranges[2].done == SIZE);
    EXPECT(is_pattern(across, SIZE - 30, 30) && is_pattern(found, 0, SIZE));
}

static void cut_and_mend(stripeline_file *file) {
    unsigned char found[100];
    EXPECT(stripeline_truncate(file, 10) == 0 && stripeline_size(file) == 10);
    EXPECT(stripeline_pwrite(file, pattern(10, 5), 5, 10) == 5);
    EXPECT(stripeline_pread(file, found, sizeof found, 0) == 15 && is_pattern(found, 0, 15));
}

static void make_mistakes(const char *path) {
    EXPECT(!stripeline_open("/no/such/file", O_RDONLY, 0) && errno == ENOENT);
    EXPECT(!stripeline_open(path, O_WRONLY | O_APPEND, 0) && errno == EINVAL);
    stripeline_file *file = stripeline_open(path, O_RDONLY, 0);
    EXPECT_ERROR(stripeline_pwrite(file, "x", 1, 0), EBADF);
    EXPECT_ERROR(stripeline_truncate(file, 0), EINVAL);
    EXPECT_ERROR(stripeline_pread(file, NULL, 1, 0), EFAULT);
    EXPECT_ERROR(stripeline_pread(file, (char[9]){0}, 9, UINT64_MAX - 3), EINVAL);
    EXPECT_ERROR(stripeline_size(NULL), EBADF);
    EXPECT(stripeline_read_ranges(file, NULL, 0) == 0 && stripeline_close(file) == 0);
}

int main(int count, char **arguments) {
    EXPECT(count == 2);
    stripeline_file *file = stripeline_open(arguments[1], O_RDWR | O_CREAT | O_EXCL, 0600);
    EXPECT(file);
    write_everything(file);
    read_across_the_end(file);
    cut_and_mend(file);
    make_mistakes(arguments[1]);
    struct stripeline_layout it;
    if (stripeline_layout(file, &it) == 0)
        printf("%u+%u %u %u %u\n", it.data_columns, it.parity_columns, it.unit, it.chunk, it.groups);
    else if (errno == ENOTTY)
        puts("none");
    EXPECT(stripeline_close(file) == 0);
}
