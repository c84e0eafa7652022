// An ordinary process outside the simulation: busy for 0.8 ms of every 4 ms, around the kernel's tick.
#include <time.h>
long now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
int main() {
  for (long end = now() + 60e9; now() < end;) {
    long tick = (now() / 4000000 + 1) * 4000000, at = tick - 600000;
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){at / 1000000000, at % 1000000000}, 0);
    while (now() < tick + 200000) {}
  }
}
