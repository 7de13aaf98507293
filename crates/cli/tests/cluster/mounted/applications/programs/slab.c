/* slab FILE MIB: writes so many MiB in sequence, in calls of 256 KiB, and looks at the file's size after each.
 * Built with -DAPI, it writes behind through the C API. */
#include "expect.h"

#include <sys/stat.h>

#ifdef API
#include <stripeline.h>
#define open(path, flags, mode) stripeline_open(path, flags | STRIPELINE_WRITE_BEHIND, mode)
#define pwrite stripeline_pwrite
#define close stripeline_close
#endif

enum { CALL = 256 * KIB };

int main(int count, char **arguments) {
    EXPECT(count == 3);
    __auto_type file = open(arguments[1], O_RDWR | O_CREAT, 0644);
    for (off_t end = CALL; end <= (off_t)atoi(arguments[2]) * MIB; end += CALL) {
        struct stat seen;
        EXPECT(pwrite(file, pattern(end - CALL, CALL), CALL, end - CALL) == CALL);
        EXPECT(stat(arguments[1], &seen) == 0 && seen.st_size >= end);
    }
    EXPECT(close(file) == 0);
}
