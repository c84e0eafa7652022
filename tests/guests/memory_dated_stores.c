// A store through a shared mapping dates its file when it happens, whoever makes it and whatever it changes.
#include "files.h"
#include <linux/futex.h>
#include <pthread.h>
#include <sys/mman.h>
#include <time.h>

#define PAGE 4096L
#define PAGES 20480
#define SCATTERED 16500

static int fd;
static volatile char *map;

static long nanos(struct timespec time) { return time.tv_sec * 1000000000 + time.tv_nsec; }
static long now(int clock) {
    struct timespec time;
    return clock_gettime(clock, &time), nanos(time);
}

#define DATES(...) \
    do { \
        usleep(30000); \
        long before = now(CLOCK_REALTIME_COARSE); \
        __VA_ARGS__; \
        long after = now(CLOCK_REALTIME); \
        usleep(30000); \
        long time = nanos(status_of(fd).st_mtim); \
        printf("%s: %s\n", #__VA_ARGS__, time < before ? "earlier" : time > after ? "later" : "then"); \
    } while (0)

static void start(void) {
    if (map) MUST(munmap((char *)map, PAGES * PAGE)), close(fd), unlink("file");
    fd = MUST(open("file", O_RDWR | O_CREAT, 0600)), MUST(ftruncate(fd, PAGES * PAGE));
    map = (char *)MUST(mmap(0, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
}

static void scatter(void) {
    for (int page = 0; page < SCATTERED; page += 2) map[page * PAGE] = 1;
}

static void ignore(int signal) {}

static void take_signal_on(volatile char *stack) {
    MUST(sigaltstack(&(stack_t){(char *)stack, 0, 16 * PAGE}, 0));
    MUST(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_ONSTACK}, 0));
    raise(SIGUSR1);
}

// The kernel marks the mutex when its owner is killed, by which time the page is clean again.
static void die_holding(pthread_mutex_t *mutex) {
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind), pthread_mutexattr_setpshared(&kind, 1), pthread_mutexattr_setrobust(&kind, 1);
    pthread_mutex_init(mutex, &kind);
    IN_CHILD(pthread_mutex_lock(mutex), MUST(fsync(fd)), raise(SIGKILL));
    SHOW(pthread_mutex_trylock(mutex) == EOWNERDEAD), pthread_mutex_unlock(mutex);
}

int main(void) {
    int zeros = MUST(open("/dev/zero", O_RDONLY));
    start();
    DATES(map[0] = 0);
    SHOW(status_of(fd).st_blocks > 0), SHOW(lseek(fd, 0, SEEK_DATA));
    DATES(map[1024 * PAGE] = 1);
    DATES(MUST(read(zeros, (char *)map + 2048 * PAGE, 2 * PAGE)));
    DATES(clock_gettime(CLOCK_REALTIME, (struct timespec *)(map + 4096 * PAGE)));
    DATES(take_signal_on(map + 3072 * PAGE));
    DATES(IN_CHILD(map[0] = 2));
    DATES((void)map[0]);
    MUST(fdatasync(fd));
    DATES(map[0] = 2);
    MUST(ftruncate(fd, 0)), MUST(ftruncate(fd, PAGES * PAGE));
    DATES(map[0] = 3);
    MUST(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, PAGES * PAGE));
    DATES(map[0] = 4);
    map = (char *)MUST(mremap((char *)map, PAGES * PAGE, PAGES * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED,
                              mmap(0, PAGES * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)));
    MUST(msync((char *)map, PAGES * PAGE, MS_SYNC));
    DATES(map[0] = 5);
    die_holding((pthread_mutex_t *)(map + PAGE));

    // With many runs of dirty pages too.
    start();
    DATES(scatter());
    DATES(map[(PAGES - 1) * PAGE] = 1);
    SHOW(lseek(fd, (SCATTERED - 2) * PAGE, SEEK_DATA) / PAGE);
    start(), map[PAGE] = 1;
    DATES(scatter());
    start(), scatter(), MUST(futimens(fd, (struct timespec[]){{5, 0}, {5, 0}})), map[(PAGES - 1) * PAGE] = 1;
    SHOW(status_of(fd).st_mtime > 5);
    start(), scatter(), put("other", "text");
    long before = now(CLOCK_REALTIME_COARSE);
    map[(PAGES - 1) * PAGE] = 1;
    SHOW(nanos(status_of(fd).st_mtim) >= nanos(status("other").st_mtim));
    SHOW(nanos(status_of(fd).st_mtim) >= before);
}
