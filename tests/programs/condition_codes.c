// Runs each instruction of the x87 unit on many operands, with the condition codes all clear and all set, and prints
// every one that keeps other codes than the model's. Then it has an exception come at an instruction that is rewritten.
#include "task.h"

#include <float.h>
#include <math.h>
#include <setjmp.h>
#include <sys/mman.h>
#include <ucontext.h>

enum { C0 = 1 << 8, C1 = 1 << 9, C2 = 1 << 10, C3 = 1 << 14, ALL = C0 | C1 | C2 | C3 };

static const long double values[] = {0, 1, -2.5L, 1 / 3.0L, 1e30L, 1e4000L, INFINITY, NAN, LDBL_MIN / 8};
enum { VALUES = sizeof values / sizeof *values };
static unsigned char *code;
static sigjmp_buf after_fault;

static void on_fault(int signal, siginfo_t *info, void *context) {
    if (signal == SIGFPE) printf("SIGFPE at %lld\n", ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] - (long)code);
    siglongjmp(after_fault, 1);
}

// Those that are undefined after an instruction, and that it must clear.
static int cleared_by(int opcode, int modrm) {
    int group = modrm < 0xc0 ? -1 : modrm >> 3 & 7;
    if (opcode == 0xd9 && (modrm == 0xf5 || modrm == 0xf8)) return ALL; // fprem
    if ((opcode == 0xda || opcode == 0xdb) && group >= 0 && group < 4) return C1; // fcmov
    if ((opcode == 0xdb || opcode == 0xdf) && (group == 5 || group == 6)) return C1; // fcomi
    return (opcode == 0xdd || opcode == 0xdf) && group == 0 ? C1 : 0; // ffree
}

// Those that it must keep. An operand in memory is `(%rdi)`.
static int kept_by(int opcode, int modrm) {
    int is_register = modrm >= 0xc0, group = modrm >> 3 & 7, both = opcode << 8 | modrm;
    int is_comparison = group == 2 || group == 3;
    if (is_comparison && (opcode == 0xd8 || opcode == 0xdc || opcode == 0xde || (opcode == 0xda && !is_register))) return 0;
    if (opcode == 0xdd && is_register && (group == 4 || group == 5)) return 0; // fucom
    switch (both) {
    case 0xd9e4: case 0xd9e5: case 0xdae9: case 0xd9f5: case 0xd9f8: return 0; // ftst, fxam, fucompp, fprem
    case 0xd927: case 0xdd27: case 0xdd37: case 0xdbe3: return 0; // fldenv, frstor, fnsave, fninit
    case 0xd9f2: case 0xd9fb: case 0xd9fe: case 0xd9ff: return C0 | C3; // functions of angles
    case 0xd92f: case 0xd937: case 0xd93f: case 0xdd3f: case 0xdfe0: return ALL; // fldcw and the stores of state
    case 0xd9d0: case 0xdbe0: case 0xdbe1: case 0xdbe2: case 0xdbe4: return ALL; // fnop, fnclex and the obsolete
    }
    return C0 | C2 | C3;
}

static int codes_after(int before, long double first, long double second) {
    static long double memory[8];
    unsigned short status, environment[14];
    memset(memory, 0, sizeof memory), memory[0] = second;
    if (code[0] == 0xd9 && code[1] == 0x2f) *(short *)memory = 0x37f;
    __asm__ volatile("fninit; fldt %2; fldt %1; fnstenv %0" : "=m"(environment) : "m"(first), "m"(second));
    environment[2] = (environment[2] & ~ALL) | before;
    __asm__ volatile("fldenv %1; sub $128, %%rsp; call *%2; add $128, %%rsp; fnstsw %0; fninit"
                     : "=m"(status) : "m"(environment), "r"(code), "D"(memory) : "rax", "memory", "cc");
    return status & ALL;
}

static int is_as_modelled(int kept, int cleared) {
    for (int pair = 0; pair < VALUES * VALUES; pair++) {
        long double first = values[pair % VALUES], second = values[pair / VALUES];
        int inherited = codes_after(ALL, first, second) & ~codes_after(0, first, second);
        if ((inherited & (kept | cleared)) != kept) return 0;
    }
    return 1;
}

int main(void) {
    static int tried;
    code = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    handle(SIGILL, on_fault, 0), handle(SIGFPE, on_fault, 0);
    for (volatile int both = 0xd800; both <= 0xdfff; both++) {
        int opcode = both >> 8, modrm = both & 0xff;
        int is_alike = opcode != 0xd9 && (both & ~7) != 0xdbe0 && modrm % 8 > 1;
        if (modrm < 0xc0 ? (modrm & 0xc7) != 7 : is_alike) continue;
        code[0] = opcode, code[1] = modrm, code[2] = 0xc3;
        if (sigsetjmp(after_fault, 1)) continue;
        if (!is_as_modelled(kept_by(opcode, modrm), cleared_by(opcode, modrm))) printf("%x\n", both);
        tried++;
    }
    puts(tried > 190 ? "all tried" : "few tried");
    // fprem1 rounds 7/2 to 4, and fprem cuts it to 3.
    memcpy(code, "\xd9\xf5\xc3", 3), printf("%x\n", codes_after(ALL, 7, 2));
    memcpy(code, "\xd9\xf8\xc3", 3), printf("%x\n", codes_after(ALL, 7, 2));
    for (volatile int way = 0; way < 2; way++) {
        memcpy(code, way ? "\xd8\xf1\xd9\xf8\xc3" : "\xd8\xf1\xdb\xf1\xc3", 5); // fdiv, and then fprem or fcomi
        if (!sigsetjmp(after_fault, 1))
            __asm__ volatile("fninit; fldcw %0; fldz; fld1; call *%1" ::"m"((short){0x37b}), "r"(code) : "memory");
    }
}
