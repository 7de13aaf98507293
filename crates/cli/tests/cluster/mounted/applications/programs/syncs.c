// syncs (syncfs | sync_file_range) FILE
//
// Writes and syncs, which must succeed. Says "ready", and goes on at a byte on stdin. The next sync must fail.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))

static int write_and_sync(const char *call, int file) {
    CHECK(write(file, "bytes", 5) == 5);
    if (strcmp(call, "syncfs") == 0) return syncfs(file);
    return sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
}

int main(int count, char **words) {
    CHECK(count == 3);
    int file = open(words[2], O_WRONLY | O_CREAT, 0644);
    char byte;
    CHECK(write_and_sync(words[1], file) == 0);
    CHECK(write(1, "ready\n", 6) == 6 && read(0, &byte, 1) == 1);
    CHECK(write_and_sync(words[1], file) == -1);
}
