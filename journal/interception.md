# Catching calls and running threads

**The problem.** Every clock read, random read, sleep and socket call of an unmodified program must be answered by us,
from its first instruction on, 400,000 times a simulated second, for 3,900 processes.

## What the peers do

| system | calls | threads | what rules it out for us |
|---|---|---|---|
| Shadow | `LD_PRELOAD`, then seccomp; each call is a round trip to the simulator | real ones, one at a time per host | `ld.so` has run before the preload, static programs never load it, and the round trip is the whole cost |
| Hermit | `ptrace` and seccomp | one at a time, in a seeded order | 17 µs a stop; preempts by a hardware counter, which cloud machines lack |
| rr | `ptrace`, with hot sites patched to a buffer in the process | one at a time | records one execution instead of computing it from a seed; needs the counter too |
| gVisor | `SIGSYS`, with some sites patched | in parallel | not deterministic |
| zpoline | rewrites `syscall` to `call *%rax` | as they are | needs page zero, so root |
| Antithesis | its own hypervisor | one core | needs the machine |
| FoundationDB, TigerBeetle, turmoil | the program is written for the simulator | cooperative | not unmodified programs |

## What each way costs

On a 32-core AMD EPYC guest, with other work running:

| way | a call |
|---|---|
| a native syscall | 0.22 µs |
| a seccomp trap, answered in the process | 2.5 µs |
| seccomp user notification | 5.8 µs |
| a futex round trip to another process | 6.5 µs |
| `ptrace` | 17 µs |

The budget for real time on one core is 2.5 µs a call, with the program's own work, TCP and the trace in it. So even
the trap is too slow as the usual path, and anything that leaves the process is out.

## What we do

- **The shim is the program** that the real kernel starts. It unmaps the real stack and vDSO, installs the filter, and
  only then does our kernel load the guest. There is no moment at which guest code runs unwatched.
- **The kernel is a library in the guest**, with its state in memory that the host's processes share. A call that
  doesn't block is a function call. The price is that a wild write can damage its own host's kernel.
- **Call sites are patched** to jump to the shim, and the trap is the net below that (`patching.md`).
- **Threads are saved registers.** There is one real thread in a process, so the real scheduler has nothing to decide.
- **Handlers are run again** from the top after they block, instead of sleeping on a stack each. A thread then costs
  about a kilobyte, a handler always runs in its caller's address space, and `fork` copies no kernel frame. We
  considered `async` handlers; a future can't hold `&mut Kernel` across a wait, so each would have needed cells
  throughout. What restarting costs is one word of progress in a partial write, and deadlines counted from the call's start.
- **A trap never returns by `sigreturn`.** The handler copies the registers out, restores the vector state itself, and
  leaves by the same gate as a patched call. There is then one way out to the guest, so the two paths can't differ.
- **Guests open no real file.** The filter's list has no `open`. Files reach guests through one memory file that the
  engine fills, which is also where they are hashed and patched, once.
