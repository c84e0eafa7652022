// A hot loop of instructions that are emulated: functions of the x87 unit, `rcpps`, and the `fnstenv` in `swapcontext`.
#include <immintrin.h>
#include <math.h>
#include <stdio.h>
#include <ucontext.h>

static ucontext_t outer, inner;
static char stack[1 << 16];
static int switches;

static void bounce(void) {
    for (;;) switches++, swapcontext(&inner, &outer);
}

__attribute__((noinline)) static __m128 reciprocal(__m128 number) {
    __m128 guess = _mm_rcp_ps(_mm_add_ps(number, number));
    return _mm_add_ps(guess, guess);
}

int main(void) {
    getcontext(&inner);
    inner.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack};
    makecontext(&inner, bounce, 0);
    long double sum = 0;
    int wrong = 0;
    for (int turn = 1; turn <= 20000; turn++) {
        volatile long double number = turn;
        sum += logl(number) + expl(1 / number) + atanl(number) + powl(number, 0.3L);
        wrong += fabsf(_mm_cvtss_f32(reciprocal(_mm_set1_ps(turn))) * turn - 1) > 0.001f;
        swapcontext(&outer, &inner);
    }
    printf("%.6Lf, %d wrong, %d switches\n", sum, wrong, switches);
}
