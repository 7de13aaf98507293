// A 32-bit program that locks its output's bytes 5 to 7 before the end, and then the two that lie 20 beyond it.

#include "call32.h"

enum { EXIT = 1, FCNTL = 55, FCNTL64 = 221, F_SETLK = 6, F_OFD_SETLK = 37, F_WRLCK = 1, SEEK_END = 2, READ = 3, WRITE = 4 };

void _start(void) {
    static struct { short type, whence; int start, length, process; } narrow = {F_WRLCK, SEEK_END, -4, -3};
    static struct { short type, whence; long long start, length; int process; } wide = {F_WRLCK, SEEK_END, 20, 2};
    char answer = CALL(FCNTL, 1, F_SETLK, (int)&narrow) || CALL(FCNTL64, 1, F_OFD_SETLK, (int)&wide) ? 'n' : 'y';
    CALL(WRITE, 2, (int)&answer, 1);
    CALL(EXIT, CALL(READ, 0, (int)&answer, 1));
}
