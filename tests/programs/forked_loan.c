// A child and then its parent lend a page that they shared, and store into it. Linux's reader sees that only if the lender
// has stored into the page since the `fork`, even if that changed nothing.
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#define IS(name) !strcmp(how, name)
enum { BOTH = PROT_READ | PROT_WRITE, BYTES = 20000 << 12 };

static int is_wrong(const char *how, char *pages) {
    int ends[2];
    char byte = 0;
    if (pipe(ends)) return 2;
    if (IS("stored") || IS("moved")) *(volatile char *)pages = 'o';
    if (IS("read") && (write(ends[1], "o", 1) != 1 || read(ends[0], pages, 1) != 1)) return 2;
    if (IS("mapped")) *(char *)mmap(pages, 4096, BOTH, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) = 'o';
    if (IS("scattered")) for (int at = 0; at < BYTES; at += 8192) ((volatile char *)pages)[at] = 'o';
    if (IS("protected")) mprotect(pages, 4096, PROT_READ), mprotect(pages, 4096, BOTH);
    if (IS("moved") || IS("only-moved")) pages = mremap(pages, 8192, 8192, MREMAP_MAYMOVE | MREMAP_FIXED, pages + 8192);
    pages[4096] = 1;
    if (vmsplice(ends[1], &(struct iovec){pages, 1}, 1, 0) != 1) return 2;
    if (!IS("kept")) *pages = 'n';
    int sees_it = IS("stored") || IS("moved") || IS("read") || IS("mapped") || IS("scattered");
    return read(ends[0], &byte, 1) != 1 || byte != (sees_it ? 'n' : 'o');
}

int main(int count, char **arguments) {
    int status;
    char *pages = mmap(NULL, BYTES, BOTH, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    *pages = 'o';
    if (fork() == 0) _exit(is_wrong(arguments[1], pages));
    return wait(&status) < 0 || status != 0 || is_wrong(arguments[1], pages);
}
