# Patching code without knowing all of it

**Problem.** A trapped syscall costs 2.5 µs, and `xgetbv`, `rdrand` and (on many machines) `cpuid` can't be trapped at all.
Both need code changed. But `.text` holds data, a branch may land anywhere, and a wrong patch corrupts the user's program
silently.

**Leave the `syscall` alone.** It is two bytes and a jump is five. Overwriting its neighbours needs every branch target.
Instead the jump replaces one earlier instruction of five bytes or more, and the trampoline copies what lies between.
Anything that branches into that stretch finds the old code, and traps. In glibc 2.36, 436 of 526 sites follow
`mov $n, %eax`. `read` doesn't (`cmp; je; xor`), so conditional branches are copied too. Go's `Syscall6` has only short
instructions; there we overwrite two, at the entry of a function that no branch leaves.

| file | `syscall`s | on the fast path | time to patch |
|---|---|---|---|
| glibc 2.36 | 526 | 519 | 7 ms |
| musl | 499 | 465 | 3 ms |
| busybox, static and stripped | 284 | 280 | 6 ms |
| etcd (Go, 21 MB) | 45 | 44 | 26 ms |
| node (99 MB) | 0 | | 72 ms |

**Telling code from data.** We decode only around bytes that could be a site. The plan was to trust unwind tables, symbols
and Go's `pclntab`. That leaves out stripped musl and hand-written assembly, so a second rule was needed anyway: 48
plausible instructions on each side. It covers Go too, and no reader for `pclntab` was written.

We compared with `objdump -d` on the 1,705 ELF files under `/usr` of a Debian 12 machine that lie between 20 KB and 45 MB.
No edit fell anywhere but on an instruction that objdump also saw. Then we did the same with the larger ones. Apart from
32-bit programs, these were the disagreements:

- objdump finds two `cpuid`s, an `rdtsc`, an `lsl` and an `sgdt` in libcrypto, and an `sgdt` in NSS, that we leave. Those that
  we dumped are in tables. A patcher that decoded linearly would have changed OpenSSL's constants.
- We missed three real `cpuid`s in GnuTLS, in a function with no unwind entry that follows a string. Alignment padding now
  starts the context afresh.
- We missed three in Chromium: a rule against repetitive tables wanted a `ret` or a call among the 97 instructions, and
  Rust's feature detection runs straight for longer. The rule now looks as far as the code stays plausible.
- In one file objdump was the one that was wrong: zeros between functions hid a real `rdtsc` from it, and made it see two
  sites that aren't there.

The rule still had a hole, which Mono fell into. Each entry of its precompiled linkage table is a function of ten bytes: a jump, and
a number. One number decoded as `sgdt`, and in so short a function the jump before it was all the context. Inside a function,
an instruction that no known path reaches must now lead on to a jump, a call or a return itself. A list of all traps in 4,851 files
showed one more of the kind, in Bun: an `lsl` that is the number of an opcode. So `lsl`, `sgdt` and `sidt` count only where a known
path reaches them.

glibc's unwind entry for its signal trampoline starts one byte early, inside a `nop`. Decoding from there gives three
instructions that aren't, and then the real `syscall`. Such entries are ignored.

**Which byte traps.** The first choice was `06`, an invalid opcode. But a trapped `rdtsc` turned out to cost 13 µs that way,
and 6 when the real kernel trapped it: KVM intercepts invalid opcodes, to try emulating them. A signal's round trip, on a
loaded machine:

| byte | `06`, invalid | `F4`, `hlt` | `FA`, `cli` | `CC`, `int3` |
|---|---|---|---|---|
| µs | 11.7 | 3.5 | 3.5 | 3.1 |

Programs use `hlt` and `int3` to crash, and the next byte could make one look like a patch, so it is `cli`. A glibc process
takes 45 such traps to start, and 2,000 starts of `/bin/true` went from 4.6 s of CPU to 3.8 (two runs each, under load).

**Lazy binding** runs `xsave` and `xrstor` for each symbol, which as traps would cost 7 µs a symbol. Their mask is a constant
there, so a trampoline runs them natively with a smaller mask, and overwrites the two fields that would show the processor.

**The slow variant** has the same jumps, and its trampolines go back to the `syscall`. So `--no-fast-path` changes no byte of
a program's code and no address.

**Backward branches.** "A known path reaches it" followed only forward branches, in one pass. `gcc -O1` enters a loop by jumping to
its test, so the body is reached only backwards. The second rule usually covered for that, but not next to a rare instruction, and
there `rdpid` showed the real processor. It is a worklist now.

**Programs that guests write** were not patched at all. That was listed as a limit, and it was worse than a leak: a copied `ld.so`
sized its save area by our `cpuid` and then ran the real `xsave`, which wrote AVX-512 state over its stack. The patcher needs `std`
and a decoder, so it can't live in the kernel, and the engine holds no descriptor of a host's store. So the host sends the file
through its mailbox, once for each content in the whole run: it first looks its hash up in the catalog. The file is hashed again
for each mapping and not remembered by inode, because a write through a shared mapping leaves no sign on the inode.

**Code that was writable first** can't be swapped for the patched copy, since the program may have changed it. Its traps are written
in place instead, wherever the three bytes that name the instruction are still the file's. It gets no trampolines, so its calls
are slower.

The comparison with `objdump` is a test now. On all 2,583 programs and libraries of a Debian 12 machine, with 2,168 traps, it disputed
two places. In both, zeros between functions had put `objdump` out of step, so the test asks again from the function's start.

**The x87 unit's functions, `rcpps` and the `fnstenv` of `swapcontext`** cost a signal each. They spoil no register, so their trampoline saves `rax` in the shim, and a slice
that ends on the way there is moved on to the site. Such code has few long instructions, so in a function whose branches are all known the jump covers the site and its
short neighbours, and the kernel emulates a copy. 300,000 calls each of `logl` and `expl` went from 600,007 signals to 8, and from 2.5 s of CPU to 0.83, against 0.034 natively
(single runs, under load). That includes dividing by 60 bits at a time instead of one, which was not timed by itself. The rest was not profiled; my guess is the series of 128 bits.
A site with no room for a jump still traps, as one in glibc's `powl` does. So does one in code with no unwind table, which may be meant for copying.

A fence's trampoline saves `rax` in a word that all threads share, and no other thread can get in between. A native thread is switched out only where it enters the kernel, or in a cycle with no fence.
The one thread that is interrupted when its host comes to be counted may be anywhere, but its process loses all detours before any thread runs again. Code that has been writable lost them then.
`a_thread_that_is_preempted_in_a_fence_keeps_its_registers` holds that last step.

## Encodings that vendors take differently

No compiler writes a branch with an operand-size prefix, a `loope` or `loopne` with a repeat prefix, or `lock verw`. The model is Intel's on every machine: the
prefix is ignored, and `lock verw` raises SIGILL.
