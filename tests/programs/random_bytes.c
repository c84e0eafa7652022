// Prints 4 KiB of random bytes in hexadecimal, so that each seed has output of its own.
#include <stdio.h>

int main(void) {
    FILE *random = fopen("/dev/urandom", "r");
    for (int i = 1; i <= 4096; i++) printf("%02x%c", fgetc(random), i % 16 ? ' ' : '\n');
    return 0;
}
