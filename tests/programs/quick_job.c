// A job with no call, of a little over 2^32 units.
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
void *idle(void *a) { pause(); return 0; }
int main() {
  pthread_t t; pthread_create(&t, 0, idle, 0);
  unsigned long k = 35000000;
  asm volatile("1: .rept 126\nnop\n.endr\n dec %0\n jnz 1b" : "+r"(k));
  struct timespec s; clock_gettime(CLOCK_MONOTONIC, &s); printf("%ld\n", s.tv_nsec);
}
