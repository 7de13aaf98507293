/* Linked into an MPI program, it stops rank 0 between a sieve's write and its unlock, and the other ranks before their first lock.
 * Rank 0 then makes the file $HELD. Once that is gone again, it fails, and so ends the job. */
#include "expect.h"

#include <dlfcn.h>
#include <stdarg.h>

int fcntl(int file, int command, ...) {
    va_list rest;
    va_start(rest, command);
    struct flock *lock = va_arg(rest, void *);
    va_end(rest);
    if (command == F_SETLK || command == F_SETLKW) {
        while (atoi(getenv("OMPI_COMM_WORLD_RANK")) != 0) pause();
        if (lock->l_type == F_UNLCK) {
            EXPECT(creat(getenv("HELD"), 0644) >= 0);
            while (access(getenv("HELD"), F_OK) == 0) usleep(10000);
            _exit(1);
        }
    }
    return ((int (*)(int, int, ...))dlsym(RTLD_NEXT, "fcntl"))(file, command, lock);
}

int fcntl64(int file, int command, ...) __attribute__((alias("fcntl")));
