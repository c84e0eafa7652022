# A debugger that can't disturb

**The problem.** Threads are saved registers inside the guest's own kernel, so `ptrace` sees one thread, usually asleep
in the shim. And any visit to the scheduler costs virtual time or draws a number, so a breakpoint that went through the
kernel like other traps would change the run that it is there to show.

**Chosen.** The host runs alone on captured packets, behind gdb's remote protocol.

| question | answer | what it saved |
|---|---|---|
| stop at a time | set the horizon there. A host already can't tell where its horizons are | any new way to stop |
| stop at a signal, an `execve`, an exit | the trace says when they come, so set the horizon there too | hooks in the kernel |
| a breakpoint or a step | halt in the shim, and go on from the shim | all effect on time and turns |
| go back | gdb starts a new server, which replays | snapshots, and state that must be undone |
| a breakpoint on an instruction that was moved to a trampoline | don't move it: keep the trampolines' room, and let the calls trap | mapping addresses both ways |

The unpatched `standalone` copy of a file would have been simpler for the last, but it emulates the dynamic linker's
`xsave`, which costs virtual time. An ordinary run pays one more test of a byte when a thread leaves the scheduler.

**Measured.** Full Driftnet, 60 s, on a machine with a load of 116 on 32 cores, and a shim built without link-time
optimisation. The relay is the one with the median size of trace.

| | core-seconds | wall |
|---|---|---|
| the whole run, 8 workers | 222 | 61 s |
| the capture, once | 212 | 64 s |
| `relay530` alone, start-up included (5 runs) | 0.13 to 0.16 | 0.15 to 0.23 s |

That is about 1,600 times cheaper, so the fixed costs (a manifest of 3,900 hosts, hashing the inputs) were left alone.

**Wrong guesses.**
- That gdb would notice by itself when `goto` lands in another program. It kept the old symbols and printed garbage.
  Each move now drops the executable first.
- That absolute times would do. The tutorial's first hunt needed "just before this", which became `go-back`.

**Set aside.** `reverse-continue`. To leave a breakpoint backwards gdb first asks for a reverse step, and with no
instruction counter that means stepping through all that the thread did in that instant.
