/* A library to preload. It sets the wall clock back by as many seconds as the file that $LATENESS names has bytes. */
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    struct stat lateness;
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME && stat(getenv("LATENESS"), &lateness) == 0) time->tv_sec -= lateness.st_size;
    return result;
}
