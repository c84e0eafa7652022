// How much of a write reaches a file that is sealed against growing.
#include "guest.h"
#include "sealed.h"

static char bytes[300000], got[sizeof bytes];

int main(void) {
    const struct { long size, start, length; } writes[] = {
        {0, 0, 1},       {100, 0, 101},      {4096, 0, 4097},    {4096, 4096, 1}, {5000, 0, 5000},
        {5000, 0, 5001}, {5000, 4095, 1000}, {5000, 4096, 1000}, {5000, 9000, 1}, {200000, 7, sizeof bytes},
    };
    NEEDS(checks_seal_by_page());
    memset(bytes, 1, sizeof bytes);
    for (size_t i = 0; i < sizeof writes / sizeof *writes; i++) {
        long fd = sealed_at(writes[i].size), changed = 0;
        printf("-- %ld bytes at %ld of %ld\n", writes[i].length, writes[i].start, writes[i].size);
        MUST(lseek(fd, writes[i].start, SEEK_SET));
        SHOW(write(fd, bytes, writes[i].length));
        long size = MUST(pread(fd, got, sizeof got, 0));
        for (long at = 0; at < size; at++) changed += got[at];
        printf("position %ld, size %ld, changed %ld\n", lseek(fd, 0, SEEK_CUR), size, changed);
    }
}
