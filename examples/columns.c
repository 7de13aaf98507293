/* The C API: writes one rank's columns of a matrix in a single call, and reads them back.
 *
 *   cc -o columns columns.c $(pkg-config --cflags --libs stripeline)
 *   ./columns /mnt/scratch/matrix
 */
#include <err.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <stripeline.h>

enum { ROWS = 100, COLUMNS = 20000, FIRST = 7001, MINE = 5876 };

static double written[ROWS][MINE], found[ROWS][MINE];

static void describe(struct stripeline_range ranges[ROWS], double part[ROWS][MINE]) {
    for (size_t row = 0; row < ROWS; row++)
        ranges[row] = (struct stripeline_range){
            .offset = (row * COLUMNS + FIRST) * sizeof(double), .buffer = part[row], .length = sizeof part[row]};
}

int main(int argc, char **argv) {
    if (argc != 2) errx(2, "usage: columns FILE");
    for (int row = 0; row < ROWS; row++)
        for (int column = 0; column < MINE; column++) written[row][column] = row + column / 1e4;

    stripeline_file *file = stripeline_open(argv[1], O_RDWR | O_CREAT, 0644);
    if (!file) err(1, "%s", argv[1]);
    struct stripeline_layout layout;
    if (stripeline_layout(file, &layout) == 0)
        printf("code %u+%u, over %u groups\n", layout.data_columns, layout.parity_columns, layout.groups);

    struct stripeline_range ranges[ROWS];
    describe(ranges, written);
    if (stripeline_write_ranges(file, ranges, ROWS) < 0) err(1, "write");
    describe(ranges, found);
    if (stripeline_read_ranges(file, ranges, ROWS) < 0) err(1, "read");
    if (memcmp(written, found, sizeof found) != 0) errx(1, "someone else has written to these columns");

    printf("%zu bytes in %d ranges; the file has %lld\n", sizeof found, ROWS, (long long)stripeline_size(file));
    if (stripeline_close(file) < 0) err(1, "close");
}
