// System calls for a 32-bit program that has no 32-bit libraries.

// Takes the number and six arguments as an array.
int call(const int *words);
__asm__("call: push %ebx; push %esi; push %edi; push %ebp; mov 20(%esp), %eax;"
        "mov 4(%eax), %ebx; mov 8(%eax), %ecx; mov 12(%eax), %edx; mov 16(%eax), %esi; mov 20(%eax), %edi;"
        "mov 24(%eax), %ebp; mov (%eax), %eax; int $0x80; pop %ebp; pop %edi; pop %esi; pop %ebx; ret");

#define CALL(...) call((const int[7]){__VA_ARGS__})
