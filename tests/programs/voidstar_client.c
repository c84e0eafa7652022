// Reports one assertion as the SDKs do, through libvoidstar.so, with no descriptor to spare.
#include <dlfcn.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>

int main(int count, char **arguments) {
    void *library = dlopen("/usr/lib/libvoidstar.so", RTLD_NOW);
    if (!library || count < 2) return puts(dlerror()), 2;
    void (*report)(const char *, size_t) = dlsym(library, "fuzz_json_data");
    uint64_t (*draw)(void) = dlsym(library, "fuzz_get_random");
    const uint64_t *(*generation)(void) = dlsym(library, "coverage_lease_generation_addr");
    if (*generation() != 0) return 3;
    printf("%llx %llx\n", (unsigned long long)draw(), (unsigned long long)draw());
    char line[300];
    snprintf(line, sizeof line,
             "{\"antithesis_assert\":\n{\"hit\":true,\"must_hit\":true,\"assert_type\":\"always\","
             "\"message\":\"one leader\",\"condition\":%s}}",
             arguments[1]);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 0});
    report(line, strlen(line));
}
