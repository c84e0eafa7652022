// flipper WAY PLACE: moves a buffer of zeros in which one bit of the byte at PLACE is set.
// With `scribble OFFSET` it prints a line, and overwrites every copy of it in the megabyte that far from the shim's place.
// With `peek OFFSET` it loads the byte that far from that place.
// With `stray OFFSET` it prints that place and stores a byte that far from it, and with `poke ADDRESS` it stores one there.
#include "guest.h"
#include <arpa/inet.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

enum { BYTES = 3000 };

// It is the first word of one of the pages of the shim's code, and no accident would look for it.
static char *shim_place(void) {
    uint64_t *word = (uint64_t *)0x6f0000000000;
    while (*word >> 39 != (uint64_t)word >> 39 || *word % (2 << 20) || word[1]) word += 512;
    return (char *)*word;
}

static void scribble(char *heap) {
    const char line[] = "a line that the encoder still holds, long enough to survive being freed\n";
    write(1, line, strlen(line));
    for (char *found; (found = memmem(heap, 1 << 20, "survive", 7));) *found = 'S';
}

static int connected(int type, const char *address) {
    struct sockaddr_in peer = {AF_INET, htons(80), {inet_addr(address)}};
    int fd = socket(AF_INET, type, 0);
    connect(fd, (void *)&peer, sizeof peer);
    return fd;
}

int main(int count, char **words) {
    const char *way = words[1];
    long place = strtol(words[2], 0, 10);
    if (!strcmp(way, "scribble")) return scribble(shim_place() + place), 0;
    if (!strcmp(way, "stray")) return dprintf(1, "%p\n", shim_place()), ((volatile char *)shim_place())[place] = 0;
    if (!strcmp(way, "peek")) return ((volatile char *)shim_place())[place];
    if (!strcmp(way, "poke")) return *(volatile char *)place = 0;

    // The file has no name, so it is not exported, and no call sees what is stored through the mapping.
    int file = memfd_create("buffer", 0);
    ftruncate(file, BYTES);
    char *buffer = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), copy[BYTES];
    buffer[place] = 1 << place % 8;
    if (!strcmp(way, "keep")) return 0;
    if (!strcmp(way, "write")) return write(memfd_create("sink", 0), buffer, BYTES) != BYTES;
    if (!strcmp(way, "read")) return read(file, copy, BYTES) != BYTES;
    if (!strcmp(way, "null")) return write(open("/dev/null", O_WRONLY), buffer, BYTES) != BYTES;
    struct sockaddr_in peer = {AF_INET, htons(80 + place), {inet_addr("127.0.0.1")}};
    if (!strcmp(way, "address")) return sendto(socket(AF_INET, SOCK_DGRAM, 0), "the same datagram", 17, 0, (void *)&peer, sizeof peer) != 17;
    int ends[2];
    if (!strcmp(way, "pipe")) return pipe(ends) || sendfile(ends[1], file, 0, BYTES) != BYTES;
    return sendfile(connected(SOCK_DGRAM, "10.0.0.2"), file, 0, BYTES) != BYTES;
}
