// Prints how often the commonest of eight choices came in 800 draws from the Antithesis SDK, and from `getrandom`,
// and how many of the SDK's numbers came twice.

#include <dlfcn.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/random.h>
#include <unistd.h>

int main(void) {
    void *library = dlopen("/usr/lib/libvoidstar.so", RTLD_NOW);
    uint64_t (*draw)(void) = dlsym(library, "fuzz_get_random");
    void (*report)(const char *, size_t) = dlsym(library, "fuzz_json_data");
    const char started[] = "{\"antithesis_assert\":{\"hit\":true,\"must_hit\":true,\"assert_type\":\"reachability\","
                           "\"display_type\":\"Reachable\",\"message\":\"started\",\"id\":\"started\",\"condition\":true}}";
    report(started, sizeof started - 1);
    uint64_t seen[800], other;
    int counts[2][8] = {0}, most[2] = {0}, repeats = 0;
    sleep(3);
    for (int turn = 0; turn < 800; turn++) {
        seen[turn] = draw();
        getrandom(&other, sizeof other, 0);
        int now[] = {++counts[0][seen[turn] % 8], ++counts[1][other % 8]};
        for (int source = 0; source < 2; source++) most[source] = now[source] > most[source] ? now[source] : most[source];
        for (int earlier = 0; earlier < turn; earlier++) repeats += seen[earlier] == seen[turn];
    }
    printf("%d %d %d\n", most[0], most[1], repeats);
}
