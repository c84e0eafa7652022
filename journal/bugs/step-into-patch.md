# A limit: a debugger's replay doesn't stop at a step into a patch

**How it shows.** An `iretq` sets the trap flag and lands in a tiny function with a `syscall`. The run stops with `UnsupportedInstruction: a single step into a patch`.
So it does with `--no-fast-path`. But the replay of `debug` goes on there, says that it has left the stored run, and ends.

**Cause.** The jump to that function's trampoline covers several instructions. The step ends after the first, inside the jump, where no thread can go on.

**What was built.** [The step is right wherever the jump covers one instruction, and after any `popf`](trap-flag-steps-trampoline.md). The rest was a wrong address, and is now this stop.
A debugger's replay has no such jump, so it doesn't stop alike. It gives no wrong answer, since it notices the difference.

**Script.** `tests/limits/step-into-patch`.

**Why it is a stated limit, and no open bug.** The run stops by name, and only a program that single-steps itself through `iretq` gets there.

**Found by:** not recorded.
