// A server that changes files as soon as it starts, which is where chaos aims a failure during recovery.

#include <arpa/inet.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
    puts("start");
    fflush(stdout);
    for (int round = 0; round < 3; round++) {
        mkdir("cache", 0700);
        close(creat("cache/entry", 0600));
        unlink("cache/entry");
        rmdir("cache");
    }
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(7000)};
    bind(listener, (void *)&address, sizeof address);
    listen(listener, 1);
    int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0600);
    for (;;) {
        usleep(100000);
        if (write(log, "x", 1) == 1) fsync(log);
    }
}
