// In about half of all seeds, fills a large file: its start by writing, and the rest through a mapping.
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <unistd.h>

int main(void) {
    static char block[65536];
    getrandom(block, 1, 0);
    long size = block[0] & 1 ? 100 << 20 : 1 << 20;
    int file = open("/var/table", O_RDWR | O_CREAT, 0644);
    ftruncate(file, size);
    char *table = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (long at = 0; at < size; at += sizeof block, usleep(10)) {
        getrandom(block, sizeof block, 0);
        if (at >= 16 << 20) memcpy(table + at, block, sizeof block);
        else pwrite(file, block, sizeof block, at);
    }
}
