/* Writes an array as numpy's `tofile` does, into a full account. numpy checks `fwrite`, but not `fclose`. */
#include "expect.h"

int main(void) {
    FILE *stream = fdopen(open("full/state", O_WRONLY), "wb");
    EXPECT(stream && fwrite(pattern(0, 800000), 800000, 1, stream) == 0 && errno == EDQUOT);
    return 0;
}
