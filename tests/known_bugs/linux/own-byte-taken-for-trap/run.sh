#!/bin/bash
# Generated code runs `cli`, which must raise SIGSEGV. With the next byte it is taken for a patched `rdtsc`.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -o scenario/guest - <<'END' || exit 2
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static void on_fault(int signal) { _exit(signal != SIGSEGV); }
int main(void) {
    signal(SIGILL, on_fault);
    signal(SIGSEGV, on_fault);
    char *code = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(code, "\xfa\x31\xc3\xc3", 4);
    ((void (*)(void))code)();
    return 1;
}
END
echo '{general: {stop_time: 1s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
scenario/guest || exit 2
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
