// Runs a page that is in doubt after each of many syscalls. At last it jumps to the `rdrand` that is the cause.
#include <stdio.h>
#include <unistd.h>

unsigned doubted(void);
unsigned (*volatile hidden)(void) = (void *)doubted + 1;
__asm__(".text; .p2align 12; doubted: .byte 0xb8; rdrand %eax; ret; ret; .p2align 12");

int main(void) {
    unsigned long sum = 0;
    for (int turn = 0; turn < 100000; turn++) getppid(), sum += doubted();
    printf("%lx\n%x\n", sum / 100000, hidden());
}
