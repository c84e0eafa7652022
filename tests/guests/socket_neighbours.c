// What /proc/net says of the neighbour tables. Only the first network namespace has this file.
#include "guest.h"

int main(void) {
    char line[512];
    FILE *file = fopen("/proc/net/stat/arp_cache", "r");
    NEEDS(file);
    fputs(fgets(line, sizeof line, file), stdout);
}
