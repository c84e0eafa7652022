// Picks one of eight operations six times, by the Antithesis SDK's random numbers. It reports each right pick,
// and exits with 7 after the sixth.

#include <dlfcn.h>
#include <stdint.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    void *library = dlopen("/usr/lib/libvoidstar.so", RTLD_NOW);
    uint64_t (*draw)(void) = dlsym(library, "fuzz_get_random");
    void (*report)(const char *, size_t) = dlsym(library, "fuzz_json_data");
    const char *steps[] = {"started", "opened", "wrote", "flushed", "compacted", "split", "merged"};
    for (int step = 0; step < 7; step++) {
        if (step > 0 && (sleep(2), draw() % 8 != 3)) return 0;
        char line[400];
        report(line, snprintf(line, sizeof line,
            "{\"antithesis_assert\":{\"hit\":true,\"must_hit\":true,\"assert_type\":\"reachability\","
            "\"display_type\":\"Reachable\",\"message\":\"%s\",\"id\":\"%s\",\"condition\":true}}",
            steps[step], steps[step]));
    }
    return 7;
}
