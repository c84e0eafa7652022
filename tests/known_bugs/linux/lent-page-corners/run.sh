#!/bin/bash
# A pipe that vmsplice has lent a page misses what a call stores there before it waits, and still follows
# a private page that the truncation of its file has taken away.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > p.c << 'END'
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>
int ends[2], pair[2];
char *lend(int flags, int file) {
    char *page = strcpy(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | flags, file, 0), "old");
    vmsplice(ends[1], &(struct iovec){page, 3}, 1, 0);
    return page;
}
void show(char *what) {
    char text[4] = "";
    read(ends[0], text, 3), printf("%s: %s\n", what, text);
}
int main(void) {
    pipe(ends), socketpair(AF_UNIX, SOCK_STREAM, 0, pair), write(pair[0], "new", 3);
    pid_t child = fork();
    if (child == 0) recv(pair[1], lend(MAP_ANONYMOUS, -1), 9, MSG_WAITALL), _exit(0);
    for (char byte; recv(pair[1], &byte, 1, MSG_PEEK | MSG_DONTWAIT) > 0;) usleep(1000);
    show("while recv waits"), kill(child, SIGKILL);
    int file = memfd_create("file", 0);
    ftruncate(file, 4096), lend(0, file), ftruncate(file, 0), write(file, "new", 3), show("after truncation");
}
END
cc -w p.c -o p && ./p > real || exit 2
[ "$(echo $(cat real))" = "while recv waits: new after truncation: old" ] || { echo "this Linux differs"; exit 2; }
echo '{general: {stop_time: 5s}, hosts: {a: {processes: [{path: ./p}]}}}' > s.yaml
"$tidelock" run s.yaml --workers 1 --out run || exit 2
diff real run/hosts/a/*stdout || exit 1
