// A job with no call, of a little over 24e9 units, the limit. With an argument it is half as long again, and has short sleeps between its parts.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
void *idle(void *a) { pause(); return 0; }
void work(unsigned long k) { asm volatile("1: .rept 126\nnop\n.endr\n dec %0\n jnz 1b" : "+r"(k)); }
int main(int argc, char **argv) {
  pthread_t t; pthread_create(&t, 0, idle, 0);
  if (argc == 1) work(195000000);
  else for (int part = 0; part < 200; part++) { work(1450000); usleep(1000); }
  struct timespec s; clock_gettime(CLOCK_MONOTONIC, &s); printf("%ld\n", s.tv_nsec);
  if (getenv("STAY")) pause();
}
