/* Preloaded, this puts a process's time of day forward by as many seconds as the file LATER_DATE has bytes. */
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    struct stat file;
    if (syscall(SYS_clock_gettime, clock, time)) return -1;
    if (clock == CLOCK_REALTIME && !stat(getenv("LATER_DATE"), &file)) time->tv_sec += file.st_size;
    return 0;
}
