// A lock with five pins. Each time that the program wakes late, the length of the delay either sets
// the next pin, with a chance of one in six, or jams the lock for good. It tells of each pin on
// stdout, or with an argument as the Antithesis SDK would.
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static long now_us(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}

int main(int count, char **arguments) {
    const char *pins[] = {"first", "second", "third", "fourth", "last"};
    FILE *sdk = count > 1 ? fopen(getenv("ANTITHESIS_SDK_LOCAL_OUTPUT"), "a") : NULL;
    for (int pin = 0; pin < 5;) {
        long before = now_us();
        usleep(50000);
        long late = now_us() - before - 50000;
        if (late < 1000) continue;
        if (late % 6) pause();
        if (sdk)
            fprintf(sdk,
                    "{\"antithesis_assert\": {\"assert_type\": \"sometimes\", \"message\": \"pin %d\","
                    " \"hit\": true, \"must_hit\": true, \"condition\": true}}\n", pin);
        else
            printf("the %s pin is set\n", pins[pin]);
        fflush(NULL);
        pin++;
    }
    return 7;
}
