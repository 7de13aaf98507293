// Callers that are signalled while they wait. Each says "ready" on stderr, and goes on at a byte on stdin.
//
//   callers map FILE       fills a shared mapping of 32 MiB with ones first
//   callers append FILE    then appends a line, and fails if that is interrupted
//   callers copy FILE      then appends the file to itself from a mapping, of which only the start is in memory
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))

// TOUCHED covers the first request.
enum { MAPPED = 32 << 20, TOUCHED = 9 << 20 };

static void ignore(int signal) { (void)signal; }

int main(int count, char **words) {
    CHECK(count == 3);
    int maps = strcmp(words[1], "map") == 0, file = open(words[2], O_RDWR | O_CREAT | O_APPEND, 0644);
    CHECK(file >= 0 && sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, NULL) == 0);
    if (maps) {
        CHECK(ftruncate(file, MAPPED) == 0);
        char *pages = mmap(NULL, MAPPED, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        CHECK(pages != MAP_FAILED);
        memset(pages, 1, MAPPED);
    }
    const char *bytes = "line\n";
    ssize_t length = 5;
    if (strcmp(words[1], "copy") == 0) {
        length = lseek(file, 0, SEEK_END);
        CHECK((bytes = mmap(NULL, length, PROT_READ, MAP_PRIVATE, file, 0)) != MAP_FAILED);
        for (int at = 0; at < TOUCHED; at += 4096) (void)((volatile const char *)bytes)[at];
    }
    char byte;
    CHECK(write(2, "ready\n", 6) == 6 && read(0, &byte, 1) == 1);
    CHECK(write(file, bytes, length) == length);
}
