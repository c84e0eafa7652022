# Testing Tidelock against itself

**Problem.** An ordinary program broke promise 1: one thread waited on a flag while another watched the clock, and twelve runs gave eleven
digests. Two more programs showed the real watchdog: one held AVX-512 registers across a switch, and one counted in its `gs` base. Our
tests compared runs of programs that were written to work, at whatever horizons and ticks happened to come: 250 ticks a second of CPU, of
which nearly none fall in a short run.

## The three causes

- *A stale bound.* The main loop works out how long a thread may run undisturbed, and then the same step armed the timer for a parked
  thread's next try. Clock reads ran past that timer until the horizon. The bound is now taken again just before the guest runs, which
  covers any timer that the step arms.
- *Registers that nobody saved.* There were two ways to load a thread's vector state, equal for the model's registers, and a real signal
  decided between them. Only one cleared the top of `zmm0` to `zmm15`. We could have made them equal, which repeats a wrong sum, or stopped
  by name, which would refuse every `-march=native` program, and a JVM wherever `cpuid` can't be trapped. So threads and signal frames
  now keep those registers, and the run carries a caveat. `xgetbv` says when they are unused: the best of five runs of `calls futex`
  took 0.677 s with the question and 0.665 s without, on a loaded machine.
- *State that the proof left out.* A cycle's proof compared everything but the segment bases. Looking for more of the kind found five
  instructions that load a selector, which the stepper now refuses.

A caveat goes from the shim to the engine, and not through the kernel, since it depends on the machine and the digest must not.

## The test

`--disturb` has each host cut its own horizons, a nanosecond to a millisecond apart, and interrupt itself every 30 to 550 µs. Half of those
ticks begin an inspection. Both are done in the shim: the agenda relies on a turn's least length, and `schedules.rs` already tests it. The
guest, `random_threads.c`, draws its actions from the seed, and folds all that it sees into the next draw. The reference is strict lockstep
with the ordinary watchdog.

We took each fix out again, and counted the seeds that failed:

| without the fix for | first guest | final guest |
|---|---|---|
| the segment bases | 59 of 100 | 37 of 100 |
| AVX-512, by the guest's own check of its registers | 50 of 100 | 42 of 100 |
| the stale bound | **0 of 100** | 4 of 200 |

So the first guest, which had passed 4,000 seeds, missed the very bug that it was written for. That bug needs a quiet host, and with every
action on every host there was nearly always another thread or timer to hide it. Giving each host a random part of the actions, and longer
clock loops, made it 3 of 400. A helper thread for a spinner, and more hosts with one thread, made it 4 of 200.

## What it found

- **Its own ticks overwrote the shim's stack,** in 2 of 6,847 seeds. A guest died at address 0. The two seeds were eight apart and had
  nothing else in common, which pointed at the machine: when setting the timer took longer than its 30 µs, the next tick came inside
  the last, and so on down into the stepper's frames. With 3 µs, 26 of 60 seeds died in that way. Now a nested tick sets no timer, and 200 of
  200 pass at 3 µs. Ordinary ticks are too far apart to nest. But the shim had taken its own crash for the guest's, and stored a
  wrong run, so a fault on the shim's stack now ends the attempt.
- **A preemption point turns off the counting of fences in its file,** since the file then gets no trampolines. 33 of 400 seeds hung on
  that. It is deterministic, and ends in exit 4. It is not mended: [limits](../docs/limits.md) now says so, and the guest doesn't
  combine the two.
- **Some cycles were caught only by luck.** Ten small runs took 5 s, though the last of them took only 0.1 s. An inspection gave up when the general
  registers first came back, so a cycle whose `pause` has the same registers twice nearly always failed, and the penalty doubled. It now goes
  on for 16 returns, and each kind of spin then took 0.3 to 0.8 s of CPU for five runs. We didn't check that this was the whole cause.

After those changes, seeds 1 to 20,000 all agreed, on one machine. They took 13 minutes on eight busy cores, and 0.25 s of CPU each.

Once chaos, packing and counted execution had joined, seeds 14845 and 15778 failed: the guest died in libc, on a pointer read through `fs`.
`tidelock debug` showed a signal handler running while `count_in_fs` had the base shifted by 38 and by 30 bytes, so that the handler's
thread-local variable lay on libc's. Linux would allow the same, so the guest was wrong. It now counts from a base in memory of its own.

## Cycles that the general registers don't show

`while (!flag) light = ~light`, done in memory, and a loop that negates an x87 register were both proved to be cycles, and then ran out
of `cpu_budget`: every fingerprint occurred twice, so there was no point to park at. Such a cycle now gets two more rounds, one to
learn which bytes change and one to hash them. Hashing whole pages would save a round, but would let dead stack choose the point.
