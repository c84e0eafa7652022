# A disguised instruction in generated code reached the real processor

**How it showed.** One seed gave a new digest in each run if generated code jumped into the middle of an instruction and found a `rdrand` there, after its page had run 4,096 instructions. So did a `rdrand` in a page that had been rewritten very often. A disguised `rsqrtps` differed between vendors, and so did any `cpuid` on a machine that can't trap it.

**Cause.** A trap in those bytes would change the operand that they also are. So a sweep guessed which bytes were code, and pages in doubt were [stepped](unswept-code.md), which is too slow to go on for ever.

**Fix.** Nothing is guessed now. Generated code is never really executable, and runs from the cache of counted execution's translator, with no charge for its work (`shim/src/generated.rs`). The sweep, its guards, the second simulation and two warnings are gone. Shared memory no longer stops a run.

- A thread that enters such code faults once, and stays in the cache until it enters the kernel, or for a slice. A fault at every return from a library would have been far too many.
- The same code in a file may thus run inside the cache or outside it. So there the translator leaves undefined flags and results to the processor.
- A pack has one cache for all its guests. At first a neighbour's start threw it away and left their code read-only, which undid the packing (`generated_code_can_be_rewritten_after_a_neighbour_has_started` in `packing.rs`).
- The watchdog looks at a tick when the slice is over, and steps the real page. A spin is parked where it was before.

**Test.** `no_disguise_gets_an_instruction_of_generated_code_to_the_real_processor` in `processor.rs`, and the tests around it. `spins.rs` and `debug.rs` each have a case in generated code. By hand we made all the code of the 79 conformance guests count as generated, with and without their libraries: each printed the same, and replayed when disturbed. All of `debug.rs` passed in that way too.

**Cost.** CPU time, in single runs on a busy machine. Each pair has one digest.

| | before | after |
|---|---|---|
| the Java example | 20.7 s | 15.3 s |
| `javac`, nine times in one JVM | 10.6 s | 5.9 s |
| the Node.js example | 9.2 s | 5.1 s |
| Node.js sorting and parsing | 6.0 s | 7.4 s |
| a JVM that reads the clock a million times | 1.0 s | 3.6 s |

Each return to generated code after a syscall costs a fault, of about 3 µs. A process with such code has a code cache. Code in shared memory compares its own bytes as it runs, and is several times slower. We have not measured that on a runtime that maps its code twice, as Erlang does.

**Tried before.** [Trapping wherever the bytes match](generated-rdrand.md) corrupts the JVM's pointers. With no limit on stepping, the Java example had not finished after 120 s. A second simulation can agree by chance: a guest that prints one bit of the value stopped in 23 runs of 40, and passed with one digest in 9 and another in 8.

**Found by:** not recorded.
