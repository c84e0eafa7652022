// Works on its files at 1 s, while a fault is in force, and at 3 s, when it is over. After a reboot
// it says what the disk has kept.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include "guest.h"

static char page[4096];

static void fill(int file, char letter, off_t at) {
    memset(page, letter, sizeof page);
    printf(" %s", pwrite(file, page, sizeof page, at) < 0 ? strerrorname_np(errno) : "ok");
}

static void say(long result) { printf(" %s", result < 0 ? strerrorname_np(errno) : "ok"); }

// The first byte of each sector.
static void show(int file) {
    char byte;
    for (off_t at = 0; pread(file, &byte, 1, at) == 1; at += 512) putchar(byte ? byte : '0');
    putchar('\n');
}

int main(void) {
    setbuf(stdout, NULL);
    int file = open("data", O_RDWR);
    if (file >= 0) return show(file), pause();
    file = open("data", O_RDWR | O_CREAT, 0600);
    int other = open("data", O_RDWR);
    fill(file, 'a', 0);
    sync();

    sleep(1);
    struct statvfs disk;
    fill(file, 'b', 0);
    fill(file, 'c', 4096);
    say(pread(file, page, 1, 0));
    say(mkdir("directory", 0700));
    say(mkdir("/dev/shm/directory", 0700));
    say(fsync(file));
    statvfs(".", &disk);
    printf(" %s |", disk.f_bavail ? "room" : "full");

    sleep(2);
    say(fsync(file));
    say(fsync(other));
    say(fsync(other));
    putchar('\n');
    show(file);
    if (getenv("OVERWRITE")) pwrite(file, memset(page, 'd', sizeof page), sizeof page, 0);
    pause();
}
