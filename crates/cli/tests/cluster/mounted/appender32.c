// A 32-bit program that needs no 32-bit libraries. It appends "abcd" to its output, and then writes "nt" at the start.

#include "call32.h"

enum { EXIT = 1, IO_SETUP = 245, IO_SUBMIT = 248, PWRITEV2 = 379, RWF_APPEND = 0x10, RWF_NOAPPEND = 0x20 };

struct iovec {
    const char *start;
    unsigned length;
};

struct iocb {
    unsigned long long data;
    unsigned key, flags;
    unsigned short operation, priority;
    unsigned descriptor;
    unsigned long long buffer, length, offset, unused[2];
};

void _start(void) {
    static struct iovec first[] = {{"a", 1}, {"b", 1}}, second[] = {{"c", 1}, {"d", 1}}, start[] = {{"nt", 2}};
    static struct iocb request = {.flags = RWF_APPEND, .operation = 8, .descriptor = 1, .length = 2};
    static struct iocb *requests[] = {&request};
    static unsigned context;
    request.buffer = (unsigned)second;
    int is_done = CALL(PWRITEV2, 1, (int)first, 2, 0, 0, RWF_APPEND) == 2 && CALL(IO_SETUP, 1, (int)&context) == 0 &&
                  CALL(IO_SUBMIT, context, 1, (int)requests) == 1 &&
                  CALL(PWRITEV2, 1, (int)start, 1, 0, 0, RWF_NOAPPEND) == 2;
    CALL(EXIT, !is_done);
}
