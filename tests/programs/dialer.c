// Makes a few calls whose arguments are worth decoding. With an argument it answers one of them.
#include "guest.h"
#include <arpa/inet.h>
#include <poll.h>
#include <sys/uio.h>

int main(int count, char **words) {
    struct sockaddr_in server = {AF_INET, htons(7000), {inet_addr("10.0.0.2")}};
    int fd = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    char bytes[200] = "";
    if (count > 1) {
        bind(fd, (void *)&server, sizeof server), listen(fd, 1);
        fd = accept(fd, 0, 0);
        return write(fd, bytes, read(fd, bytes, sizeof bytes)) < 0;
    }
    struct timespec rest = {0, 5000000};
    nanosleep(&rest, &rest);
    connect(fd, (void *)&server, sizeof server);
    writev(fd, (struct iovec[]){{"pi", 2}, {"ng\n", 3}}, 2);
    poll(&(struct pollfd){fd, POLLIN}, 1, -1);
    recv(fd, bytes, sizeof bytes, MSG_PEEK);
    puts("lost 10.0.0.2:7000, but not 110.0.0.2 or 10.0.0.1.5"), fflush(stdout);
    execl("/bin/true", "true", "an argument", NULL);
}
