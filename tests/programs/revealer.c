// Instructions that would show the real processor, in places where they are hard to find, and code that
// gets in the way of the patches. The argument says which.
#include "task.h"

#include <fenv.h>
#include <immintrin.h>
#include <math.h>
#include <ucontext.h>

enum { PAGE = 4096, ALL = PROT_READ | PROT_WRITE | PROT_EXEC };
static const char RDRAND[] = "\x48\x0f\xc7\xf0\x73\xfa\xc3", RDPID[] = "\xf3\x0f\xc7\xf8\xc3";
extern char __executable_start[], site[];

// Routines with no size and no unwind table, as NASM leaves them, and a table after each.
long labelled(void), called(void), own_uid(void), own_pid(void);
__asm__(".text; .balign 16; labelled: rdrand %rax; jnc labelled; ret; .long 0, 0, 0, 0\n"
        ".balign 16; .Lcalled: rdrand %rax; ret; .long 0, 0, 0, 0\n"
        ".type called, @function; called: call .Lcalled; ret; .size called, . - called\n"
        // Two functions share one `syscall`.
        ".type own_uid, @function; own_uid: mov $102, %al; jmp 1f; .size own_uid, . - own_uid\n"
        ".type own_pid, @function; own_pid: mov $39, %al; 1: movzbl %al, %eax; mov %rcx, %r10; syscall; ret\n"
        ".size own_pid, . - own_pid\n"
        "load: mov (%rdi), %eax; cmp $1, %eax; ret\n"
        "fault_with_carry: xor %edi, %edi; mov $1, %eax; cmp $2, %eax; call load; ret");
void fault_with_carry(void);

static char *map(long pages, int protection, int kind) {
    return (char *)MUST(mmap(0, pages * PAGE, protection, kind | MAP_ANONYMOUS, -1, 0));
}

static long run(void *code) { return ((long (*)(void))code)(); }

static void generated(void) {
    char *sealed = memcpy(map(1, PROT_READ | PROT_WRITE, MAP_PRIVATE), RDRAND, sizeof RDRAND);
    memcpy(sealed + 64, RDRAND, sizeof RDRAND), memcpy(sealed + 128, RDPID, sizeof RDPID);
    mprotect(sealed, PAGE, PROT_READ | PROT_EXEC);
    for (int at = 0; at <= 128; at += 64) printf("%lx\n", run(sealed + at));
    // More is added to a page that has already run, by a store and by a call.
    char *open = map(1, ALL, MAP_PRIVATE);
    int ends[2];
    run(memcpy(open, "\xc3", 1));
    printf("%lx\n", run(memcpy(open + 64, RDRAND, sizeof RDRAND)));
    MUST(pipe(ends)), MUST(write(ends[1], RDRAND, sizeof RDRAND)), MUST(read(ends[0], open + 128, 64));
    printf("%lx\n", run(open + 128));
    // It writes its own next instruction: movl $rdrand, 0(%rip); four nops; ret
    printf("%lx\n", run(memcpy(open + 192, "\xc7\x05\0\0\0\0\x48\x0f\xc7\xf0\x90\x90\x90\x90\xc3", 15)));
}

#define TEXT(bytes) bytes, sizeof bytes - 1
// mov $0x40400000, %eax; movd %eax, %xmm0; rsqrtps %xmm0, %xmm0; movd %xmm0, %eax; ret
#define ROOT "\xb8\0\0\x40\x40\x66\x0f\x6e\xc0\x0f\x52\xc0\x66\x0f\x7e\xc0\xc3"
// 1: rdrand %rax; test %rax, %rax; jz 1b; ret
#define NONZERO "\x48\x0f\xc7\xf0\x48\x85\xc0\x74\xf7\xc3"
// mov $10000, %ecx; 1: dec %ecx; jnz 1b; ret
#define LONG_LOOP "\xb9\x10\x27\0\0\xff\xc9\x75\xfc\xc3"

// Prints what the second of two functions in a page returns, after the first has run.
static void second(int kind, const char *first, int first_bytes, const char *text, int bytes) {
    char *page = memcpy(map(1, ALL, kind), first, first_bytes);
    memcpy(page + 64, text, bytes), run(page);
    printf("%lx\n", run(page + 64));
}

static void later_entries(void) {
    second(MAP_PRIVATE, TEXT("\xc3"), TEXT(NONZERO));
    second(MAP_PRIVATE, TEXT(LONG_LOOP), TEXT(NONZERO));
    second(MAP_PRIVATE, TEXT("\xc3"), TEXT(ROOT));
    second(MAP_SHARED, TEXT("\xc3"), TEXT(ROOT));
    // As a compiler's output is, it is deep in other code: 6 times 9 kinds of arithmetic.
    char deep[256], *end = deep;
    for (int at = 0; at < 54; at++) end = mempcpy(end, (char[]){"\x01\x09\x11\x19\x21\x29\x31\x39\x85"[at % 9], 0xc9}, 2);
    second(MAP_PRIVATE, TEXT(LONG_LOOP), deep, (char *)mempcpy(end, TEXT(ROOT)) - deep);
    // It is in the middle of `mov $..., %eax`.
    char *page = memcpy(map(1, ALL, MAP_PRIVATE), TEXT("\x90\x90\x90\x90\xb8\x0f\xc7\xf0\xc3\xc3"));
    printf("%lx\n", run(page)), printf("%lx\n", run(page + 5));
    // It lies across two pages, and gets its end when both have run.
    page = map(2, ALL, MAP_PRIVATE) + PAGE;
    run(memcpy(page - 2, "\xc3\x0f\xc3", 3)), run(page), memcpy(page, "\xc7\xf0\xc3", 3);
    for (int round = 0; round < 2; round++) printf("%lx\n", run(page - 1));
}

// The data decodes as arithmetic, and then as a `mov` whose operand is the `rsqrtps` at which a routine begins.
static void after_data(void) {
    char *page = map(1, ALL, MAP_PRIVATE), *end = mempcpy(page, TEXT("\xc3"));
    for (int at = 0; at < 40; at++) end = mempcpy(end, TEXT("\x01\xc9"));
    end = mempcpy(end, TEXT("\x90\x90\x90\x90\xb8"));
    memcpy(end, TEXT("\x0f\x52\xc0\x90\x90\x90\x90\x90\x90\x90\x90\xc3")), run(page);
    printf("%a\n", ((float (*)(float))end)(3));
}

// Each could show how it is run. The `rdrand` at the end never runs.
static void introspective(void) {
    second(MAP_PRIVATE, TEXT("\xc3"), TEXT("\x31\xc0\x9c\x58\xc3" NONZERO));  // xor; pushf; pop %rax
    second(MAP_PRIVATE, TEXT("\xc3"), TEXT("\x31\xc0\xb0\x27\x0f\x05\x4c\x89\xd8\xc3" NONZERO));  // getpid; mov %r11, %rax
    second(MAP_PRIVATE, TEXT("\xc3"), TEXT("\xc6\x05\1\0\0\0\7\xb8\0\0\0\0\xc3" NONZERO));  // writes its next immediate
    second(MAP_PRIVATE, TEXT("\xc3"), TEXT("\x31\xc0\x8c\xd0\x8e\xd0\x9c\x58\xc3" NONZERO));  // mov %eax, %ss; pushf
    IN_CHILD(second(MAP_PRIVATE, TEXT("\xc3"), TEXT("\xcc\xc3" NONZERO)));
}

// mov $100000000, %ecx; 1: dec %ecx; jnz 1b; ret
#define HOT_LOOP "\xb9\0\xe1\xf5\x05\xff\xc9\x75\xfc\xc3"

// Stepping any of these loops would take half an hour.
static void hot_neighbours(void) {
    second(MAP_PRIVATE, TEXT(HOT_LOOP), TEXT(RDRAND));
    second(MAP_PRIVATE, TEXT(HOT_LOOP), TEXT(NONZERO));
    // xor %ecx, %ecx; xgetbv; ret
    second(MAP_PRIVATE, TEXT(HOT_LOOP), TEXT("\x31\xc9\x0f\x01\xd0\xc3"));
    // How a JVM's method ends, 3.7 MB after the handler of exceptions: hlt; jmp; call; subq $5, (%rsp); jmp
    run(memcpy(map(1, ALL, MAP_PRIVATE), TEXT(HOT_LOOP "\xf4\xe9\x1b\x0f\xc7\xff\xe8\0\0\0\0\x48\x83\x2c\x24\5\xe9\x11\x22\xc6\xff")));
}

// The page has run for long when it is entered `skipped` bytes into `mov $..., %eax`, whose operand is a `rdrand`.
static void disguised(int skipped) {
    char *page = memcpy(map(1, ALL, MAP_PRIVATE), TEXT(LONG_LOOP "\x90\x90\x90\x90\xb8\x0f\xc7\xf0\xc3\xc3"));
    run(page), printf("%lx\n", run(page + 14 + skipped));
}

// The same with `rsqrtps` and with `cpuid`, each in the operand of a `movabs`.
static void disguised_others(void) {
    char *page = map(1, ALL, MAP_PRIVATE);
    memcpy(page, TEXT(LONG_LOOP "\x90\x90\x90\x90\x48\xb8\x0f\x52\xc0\x66\x0f\x7e\xc0\xc3\xc3"));
    memcpy(page + 64, TEXT("\x90\x90\x90\x90\x48\xb8\x53\x31\xc0\x0f\xa2\x93\x5b\xc3\xc3"));
    run(page), printf("%x\n", ((int (*)(float))(page + 16))(3)), printf("%lx\n", run(page + 70));
}

// The page is written so often that it is no longer write-protected.
static void worn_out(void) {
    char *page = map(1, ALL, MAP_PRIVATE);
    for (int round = 0; round < 70000; round++) *(volatile char *)page = '\xc3', run(page);
    printf("%lx\n", run(memcpy(page + 64, TEXT(RDRAND))));
}

// A page with a long loop is sealed anew before each call.
static void resealed(void) {
    char *page = memcpy(map(1, ALL, MAP_PRIVATE), TEXT(LONG_LOOP ROOT));
    for (int round = 0; round < 20000; round++) mprotect(page, PAGE, ALL), mprotect(page, PAGE, PROT_READ | PROT_EXEC), run(page);
}

// fld1; fnstenv -32(%rsp); fstp %st; mov -20(%rsp), %eax; ret; and the same with an aligned fxsave
#define ENVIRONMENT "\xd9\xe8\xd9\x74\x24\xe0\xdd\xd8\x8b\x44\x24\xec\xc3"
#define AREA "\xd9\xe8\x0f\xae\x84\x24\xf8\xfd\xff\xff\xdd\xd8\x8b\x84\x24\x14\xfe\xff\xff\xc3"

static void generated_environments(void) {
    printf("%lx\n", run(memcpy(map(1, ALL, MAP_PRIVATE), TEXT(ENVIRONMENT))));
    second(MAP_PRIVATE, TEXT("\xc3"), TEXT(ENVIRONMENT));
    second(MAP_SHARED, TEXT("\xc3"), TEXT(ENVIRONMENT));
    second(MAP_PRIVATE, TEXT("\xc3"), TEXT(AREA));
}

// Ours are the exact results, rounded down. Real processors give only 12 bits of those.
static __attribute__((target("avx"))) void approximations(void) {
    int wrong = 0;
    for (float x = 1e-30; x < 1e30; x *= 1.37) {
        float lanes[8] = {x, 2 * x, 3 * x, 4 * x, 5 * x, 6 * x, 7 * x, 8 * x}, got[4][8];
        __m256 wide = _mm256_loadu_ps(lanes);
        __m128 plain = _mm_loadu_ps(lanes), scalar = plain;
        _mm256_storeu_ps(got[0], _mm256_rcp_ps(wide)), _mm256_storeu_ps(got[1], _mm256_rsqrt_ps(wide));
        __asm__("rsqrtps %0, %0; vrcpss %2, %1, %1" : "+x"(plain), "+x"(scalar) : "m"(lanes[7]));
        _mm_storeu_ps(got[2], plain), _mm_storeu_ps(got[3], scalar);
        for (int at = 0; at < 8; at++) {
            double errors[] = {1 - (double)got[0][at] * lanes[at], 1 - got[1][at] * sqrt(lanes[at])};
            for (int kind = 0; kind < 2; kind++) wrong += errors[kind] < -1e-15 || errors[kind] > 0x1p-23;
            wrong += at < 4 && (got[2][at] != got[1][at] || got[3][at] != (at ? lanes[at] : got[0][7]));
        }
    }
    volatile float odd[4] = {-0.0, INFINITY, -4, 0x1p127};
    __m128 lanes = _mm_loadu_ps((float *)odd), inverse = _mm_rcp_ps(lanes), root = _mm_rsqrt_ps(lanes);
    printf("%d wrong; %g %g %g %g; %g %g %g\n", wrong, inverse[0], inverse[1], inverse[2], inverse[3], root[0], root[1], root[2]);
}

// The x87 unit's results beside those of the C library's software, which has 113 bits. For odd operands it
// prints what the manuals lay down.
#define X87(code, x, y) ({ long double result_, other_ = y; \
    __asm__ volatile(code : "=t"(result_) : "0"((long double)(x)), "u"(other_) : "st(1)"); result_; })
#define ONLY(code, x) X87(code "; fstp %%st(1)", x, 0)

static void transcendentals(int is_odd) {
    int wrong = 0;
    for (long double x = 1e-9; x < 1e9 && !is_odd; x *= 1.01L) {
        long double small = x < 0.7 ? x : -0.7 / (1 + x), angle = x < 3 ? x : fmodl(x, 1.3L) + 4.8L;
        wrong += ONLY("f2xm1", small) != (long double)expm1f128(small * M_LN2f128);
        wrong += X87("fyl2x", x, -3) != (long double)(-3 * log2f128(x));
        wrong += X87("fyl2xp1", small / 4, 5) != (long double)(5 * log1pf128(small / 4) / M_LN2f128);
        wrong += X87("fpatan", -small, x) != (long double)atan2f128(x, -small);
        wrong += ONLY("fsin", small) != (long double)sinf128(small);
        wrong += ONLY("fptan; fmulp", small) != (long double)tanf128(small);
        wrong += fabsl(ONLY("fcos", angle) - cosf128(angle)) + fabsl(ONLY("fsincos; fsubp", -angle) - (cosf128(angle) + sinf128(angle))) > 1e-18;
    }
    if (!is_odd) printf("%d wrong\n", wrong);
    const long double odd[] = {0, -0.0L, 1, -1, INFINITY, -INFINITY, NAN, 0x1p-16440L};
    for (int i = 0; i < 8 && is_odd; i++) {
        printf("%Lg %Lg %Lg %Lg\n", ONLY("f2xm1", odd[i]), ONLY("fsin", odd[i]), ONLY("fcos", odd[i] * 0x1p63L), ONLY("fptan; fmulp", odd[i]));
        for (int j = 0; j < 8; j++) {
            feclearexcept(FE_ALL_EXCEPT);
            long double log = X87("fyl2x", odd[i], odd[j]);
            int raised = fetestexcept(FE_INVALID | FE_DIVBYZERO);
            printf("%Lg %x %Lg\n", log, raised, X87("fpatan", odd[i], odd[j]));
        }
    }
}

// Prints what `fnstenv` and `fnsave` store and leave, and on stderr their pointers.
static void environments(void) {
    static unsigned saved[3][27];
    static unsigned short brief[7], unmasked = 0x37b;
    static const long double tiny = 0x1p-16440L;
    __asm__ volatile("fldcw %4; fld1; fldz; fldt %5; fld1; fdiv %%st(2); fnstenv %0; fldz; data16 fnstenv %3; fnsave %1; fnstenv %2"
                     : "=m"(saved[0]), "=m"(saved[1]), "=m"(saved[2]), "=m"(brief) : "m"(unmasked), "m"(tiny));
    for (int save = 0; save < 3; save++)
        for (int at = 0; at < (save == 1 ? 19 : 7); at++) fprintf(at < 3 || at > 6 ? stdout : stderr, "%x ", saved[save][at]);
    printf("%x %x %x\n", brief[0], brief[1], brief[2]);
    // The first four bytes of this one look like a small number.
    __asm__ volatile("fld1; fnstenv -0x10000(%0); fstp %%st" :: "a"((long)saved + 0x10000) : "memory");
    for (int at = 3; at < 7; at++) fprintf(stderr, "%x ", saved[0][at]);
}

static void tables(void) {
    long status, local, task, rights = 0;
    char is_writable;
    __asm__ volatile("smsw %k0; sldt %k1; str %k2; lar %k5, %k3; verw %w5; sete %4"
                     : "=&r"(status), "=&r"(local), "=&r"(task), "+&r"(rights), "=q"(is_writable) : "r"(0x2b));
    printf("%lx %lx %lx %lx %d\n", status, local, task, rights, is_writable);
    IN_CHILD(__asm__ volatile("xbegin 1f; xend; 1:" ::: "rax"));
    IN_CHILD(__asm__ volatile("monitorx" :: "a"(&status), "c"(0), "d"(0)));
    IN_CHILD(__asm__ volatile("tpause %%ecx" :: "a"(0), "c"(0), "d"(0)));
    // The first byte of `xbegin` must have been replaced, even where the processor would fault anyway.
    extern unsigned char transaction[];
    if (!status) __asm__ volatile("transaction: xbegin 1f; 1:" ::: "rax");
    fprintf(stderr, "%x\n", *transaction);
}

static __attribute__((noinline)) long call_at_site(void) {
    long result;
    __asm__ volatile("mov $39, %%eax; site: syscall" : "=a"(result)::"rcx", "r11");
    return result;
}

static void show_fault(int signal, siginfo_t *info, void *context) {
    printf("SIG%s %llx\n", sigabbrev_np(signal), ((ucontext_t *)context)->uc_mcontext.gregs[REG_EFL] & 0x8c5), _exit(0);
}

static void selectors(void) {
    static short none, absent = 0x1234;
    __asm__ volatile("mov %0, %%ds; mov %1, %%es" ::"r"(0), "m"(none));
    IN_CHILD(__asm__ volatile("mov %0, %%gs" ::"m"(absent)));
}

static void ignore(int signal) {}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    if (!strcmp(way, "generated")) generated();
    if (!strcmp(way, "later-entries")) later_entries();
    if (!strcmp(way, "after-data")) after_data();
    if (!strcmp(way, "resealed")) resealed();
    if (!strcmp(way, "introspective")) introspective();
    if (!strcmp(way, "hot-neighbours")) hot_neighbours();
    if (!strcmp(way, "operand")) disguised(0);
    if (!strcmp(way, "disguised")) disguised(1);
    if (!strcmp(way, "disguised-others")) disguised_others();
    if (!strcmp(way, "rewritten-later")) {
        char *page = map(1, ALL, MAP_PRIVATE);
        for (int round = 0; round < 2; round++) run(memcpy(page, TEXT(RDRAND))), usleep(200000);
    }
    if (!strcmp(way, "worn-out")) worn_out();
    // mov %ss, %eax; mov %eax, %ss
    if (!strcmp(way, "after-ss")) second(MAP_PRIVATE, TEXT("\xc3"), TEXT("\x8c\xd0\x8e\xd0" NONZERO));
    // pushf; orl $256, (%rsp); popf; nop; nop; ret
    if (!strcmp(way, "generated-trap-flag"))
        signal(SIGTRAP, ignore), second(MAP_PRIVATE, TEXT("\xc3"), TEXT("\x9c\x81\x0c\x24\0\1\0\0\x9d\x90\x90\xc3" NONZERO));
    if (!strcmp(way, "generated-environments")) generated_environments();
    // mov $1, %eax; mov %eax, %es; ret
    if (!strcmp(way, "generated-selector")) second(MAP_PRIVATE, TEXT("\xc3"), TEXT("\xb8\1\0\0\0\x8e\xc0\xc3"));
    if (!strcmp(way, "shared")) printf("%lx\n", run(memcpy(map(1, ALL, MAP_SHARED), RDRAND, sizeof RDRAND)));
    if (!strcmp(way, "beside-data")) printf("%lx %lx\n", ((long (*volatile)(void))labelled)(), called());
    if (!strcmp(way, "approximations")) approximations();
    if (strstr(way, "transcendentals")) transcendentals(way[0] == 'o');
    if (!strcmp(way, "environments")) environments();
    if (!strcmp(way, "tables")) tables();
    if (!strcmp(way, "selectors")) selectors();
    if (!strcmp(way, "move-selector")) __asm__ volatile("mov %0, %%es" ::"r"(1));
    if (!strcmp(way, "pop-selector")) __asm__ volatile("push $1; pop %gs");
    if (!strcmp(way, "second-entry")) printf("%d %d\n", own_pid() == getpid(), own_uid() == getuid());
    if (!strcmp(way, "overwritten")) {
        MUST(mprotect((void *)((long)site & -PAGE), 2 * PAGE, ALL));
        memcpy(site, "\x90\x90", 2), printf("%ld\n", call_at_site());
    }
    if (!strncmp(way, "below", 5)) {
        int placing = way[5] ? MAP_FIXED_NOREPLACE : MAP_FIXED;
        MUST(mmap(__executable_start - (1 << 20), 1 << 20, PROT_READ, placing | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
        printf("%d\n", call_at_site() == getpid());
    }
    if (!strcmp(way, "stray")) write(2, __executable_start - PAGE, PAGE);
    if (!strcmp(way, "scattered")) {
        char *code = map(100000, ALL, MAP_PRIVATE);
        long sum = 0;
        for (long page = 0; page < 100000; page += 2) sum += run(memcpy(code + page * PAGE, "\xb8\1\0\0\0\xc3", 6));
        printf("%ld\n", sum);
    }
    if (!strcmp(way, "fault-flags")) handle(SIGSEGV, show_fault, 0), fault_with_carry();
    if (!strcmp(way, "undecodable")) {
        char *code = map(2, ALL, MAP_PRIVATE);
        munmap(code + PAGE, PAGE), memcpy(memset(code, 0x66, 15) + 15, "\x90\xc3", 2), code[PAGE - 1] = 0x06;
        IN_CHILD(run(code));
        IN_CHILD(run(code + PAGE - 1));
    }
    if (!strcmp(way, "trap-flag")) {
        signal(SIGTRAP, ignore);
        __asm__ volatile("sub $128, %rsp; pushf; orl $256, (%rsp); popf; nop; nop; add $128, %rsp");
    }
}
