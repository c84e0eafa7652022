// A start of five steps, each a call of its own kind, after a loop of many writes. It prints each step when that is done.

#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

#define STEP(call) (call, dprintf(1, "%d", ++step))

int main(void) {
    int step = 0, file = open("log", O_WRONLY | O_CREAT, 0600);
    dprintf(1, "\nstart ");
    for (int record = 0; record < 300; record++) pwrite(file, "x", 1, record);
    STEP(ftruncate(file, 10));
    STEP(fsync(file));
    STEP(rename("log", "old"));
    STEP(mkdir("new", 0700));
    STEP(unlink("old"));
    pause();
}
