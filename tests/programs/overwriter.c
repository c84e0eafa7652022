// Sends a file with `sendfile`, overwrites it at once, and shows what arrives.
#include <arpa/inet.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

static char bytes[100000];
static struct sockaddr_in address = {AF_INET, 9999};

static void send_and_overwrite(int kind, const char *host, int length) {
    int file = memfd_create("file", 0), out = socket(AF_INET, kind, 0);
    inet_pton(AF_INET, host, &address.sin_addr), connect(out, (void *)&address, sizeof address);
    setsockopt(out, SOL_SOCKET, SO_SNDBUF, &(int){sizeof bytes}, sizeof(int));
    pwrite(file, memset(bytes, 'o', length), length, 0), sendfile(out, file, NULL, length);
    pwrite(file, memset(bytes, 'n', length), length, 0), close(out);
}

int main(int count, char **arguments) {
    if (count > 1) return sleep(1), send_and_overwrite(SOCK_STREAM, arguments[1], sizeof bytes), 0;
    int listener = socket(AF_INET, SOCK_STREAM, 0), datagrams = socket(AF_INET, SOCK_DGRAM, 0);
    bind(listener, (void *)&address, sizeof address), listen(listener, 1);
    bind(datagrams, (void *)&address, sizeof address), send_and_overwrite(SOCK_DGRAM, "127.0.0.1", 3);
    memset(bytes, 0, 4), read(datagrams, bytes, 3), printf("datagram: %.3s\nstream: ", bytes);
    char byte, last = 0;
    for (FILE *in = fdopen(accept(listener, NULL, NULL), "r"); fread(&byte, 1, 1, in); last = byte)
        if (byte != last) putchar(byte);
}
