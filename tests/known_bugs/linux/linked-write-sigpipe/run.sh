#!/bin/bash
# An io_uring write to a broken pipe is linked behind an IOSQE_ASYNC read. Linux's worker makes both, and raises no SIGPIPE.
T=$(realpath "$1"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
export XDG_CACHE_HOME=$W/.tidelock-cache
gcc -x c -o guest - <<'END' || exit 2
#include <linux/io_uring.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile int signals;
static void count(int signal) { signals++; }
int main(void) {
    struct io_uring_params it = {0};
    int ring = syscall(SYS_io_uring_setup, 4, &it), source[2], broken[2];
    if (ring < 0 || pipe(source) || pipe(broken)) return 1;
    char byte, *shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *queue = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
    signal(SIGPIPE, count), close(broken[0]), write(source[1], "x", 1);
    queue[0] = (struct io_uring_sqe){IORING_OP_READ, IOSQE_IO_LINK | IOSQE_ASYNC, .fd = source[0], .addr = (long)&byte, .len = 1};
    queue[1] = (struct io_uring_sqe){IORING_OP_WRITE, .fd = broken[1], .addr = (long)&byte, .len = 1};
    ((unsigned *)(shared + it.sq_off.array))[1] = 1, *(unsigned *)(shared + it.sq_off.tail) = 2;
    syscall(SYS_io_uring_enter, ring, 2, 2, IORING_ENTER_GETEVENTS, 0, 0), usleep(10000);
    printf("%d %d\n", ((struct io_uring_cqe *)(shared + it.cq_off.cqes))[1].res, signals);
}
END
echo '{general: {stop_time: 1s}, hosts: {a: {processes: [{path: ./guest}]}}}' > s.yaml
[ "$(timeout 20 ./guest)" = '-32 0' ] || { echo "this Linux gives another answer"; exit 2; }
"$T" run s.yaml --workers 1 --out run || exit 2
case $(cat run/hosts/a/*.stdout) in '-32 0') exit 0 ;; '-32 1') exit 1 ;; *) exit 2 ;; esac
