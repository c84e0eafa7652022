// Exits with the same status, and without a word, at either of two places.
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

__attribute__((noipa)) static void check_hour(struct tm *now) { if (now->tm_hour != 0) exit(7); }
__attribute__((noipa)) static void check_year(struct tm *now) { if (now->tm_year != 100) exit(7); }

int main(void) {
    sleep(2);
    struct tm *now = gmtime(&(time_t){time(0)});
    check_hour(now), check_year(now);
}
