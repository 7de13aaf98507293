// A throwaway: a last-in, first-out pool of large buffers in huge pages, by size class. It is preloaded over a daemon's malloc.
// It has no bound and never gives memory back, so it shows the most that a pool could gain. See buffers.md.
#define _GNU_SOURCE
#include <pthread.h>
#include <string.h>
#include <sys/mman.h>

#define POOLED_MIN (64 << 10)
#define ARENA (64L << 30)

void *__libc_malloc(size_t), *__libc_realloc(void *, size_t), __libc_free(void *);

// It takes the page before its buffer.
struct header {
    struct header *next;
    size_t class, size;
};

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static char *arena, *top;
static struct header *free_lists[64 * 8];

static int is_pooled(char *buffer) { return arena && buffer >= arena && buffer < arena + ARENA; }

static struct header *header_of(char *buffer) { return (struct header *)(buffer - 4096); }

void *malloc(size_t size) {
    if (size < POOLED_MIN) return __libc_malloc(size);
    // Eight classes for each doubling.
    int shift = 63 - __builtin_clzl(size) - 3;
    size_t eighths = (size >> shift) + 1, class = shift * 8 + eighths - 9;
    pthread_mutex_lock(&lock);
    if (!arena) {
        top = arena = mmap(0, ARENA, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
        madvise(arena, ARENA, MADV_HUGEPAGE);
    }
    struct header *header = free_lists[class];
    if (header) {
        free_lists[class] = header->next;
    } else {
        header = (struct header *)top;
        top += 4096 + (eighths << shift);
    }
    pthread_mutex_unlock(&lock);
    *header = (struct header){.class = class, .size = size};
    return (char *)header + 4096;
}

void free(void *buffer) {
    if (!is_pooled(buffer)) return __libc_free(buffer);
    struct header *header = header_of(buffer);
    pthread_mutex_lock(&lock);
    header->next = free_lists[header->class];
    free_lists[header->class] = header;
    pthread_mutex_unlock(&lock);
}

void *realloc(void *buffer, size_t size) {
    if (!is_pooled(buffer)) return __libc_realloc(buffer, size);
    size_t old = header_of(buffer)->size;
    void *moved = memcpy(malloc(size), buffer, old < size ? old : size);
    free(buffer);
    return moved;
}
