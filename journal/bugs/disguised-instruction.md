# Open: a disguised instruction in generated code

**How it showed.** One seed gave a new digest in each run if generated code jumped into the middle of an instruction and found a `rdrand` there, after its page had run 4,096 instructions. So did a `rdrand` that was written to a page which is no longer guarded. [limits.md](../../docs/limits.md#inputs-and-the-processor) lists the other disguises. No compiler that we have tried makes them.

**Cause.** A trap in those bytes would change the operand that they also are, so only [stepping](unswept-code.md) finds out whether they run.

**Fixed in part.** When such a page is let run freely, the run gets a caveat, and counts only if a second simulation gives the same digest (`runner/src/second_run.rs`). Otherwise it begins again and stops by name at that page. The stopped run replays. The tests are `a_rdrand_that_no_trap_can_catch_stops_the_run_once_it_has_had_two_digests` and `the_same_bytes_do_no_harm_as_an_operand` in `processor.rs`.

**Cost.** Such a run takes twice as long. None of these needed it: the Java and Node.js examples, an Erlang program, and a JVM that ran `javac` 30 times, with three seeds. A host's plan has a new field.

**Left.** Two simulations can agree by chance. A guest that prints one bit of the value stopped in 23 runs of 40, and passed with one digest in 9 and another in 8. And a second simulation on one machine says nothing of a disguised `rsqrtps`, which differs between vendors.

**Tried.** [Trapping wherever the bytes match](generated-rdrand.md) corrupts the JVM's pointers. Stepping every page where they match would take in 1,733 of a JVM's 2,306. We built stepping with no limit, for only the 76 or so that are in doubt: the Java example, which takes 22 s of CPU time, had not finished after 120 s. Every `rdrand` can't be stepped without a limit either, since a branch 14,577 bytes back holds one, that JVM had two such, and [a hot loop beside one](stepped-for-ever.md) takes half an hour for a tenth of a second. Counted execution misses nothing.

**Not yet built.** Pages in doubt could run from the translator's cache, at one fault for each entry. But the watchdog can't park a spin there, and the translator guards pages in its own way. Or debug registers could watch the bytes of `rdrand`. But there are four, containers forbid `perf_event_open`, and the guests' filter would have to allow it. Either would still miss the other instructions that lie inside operands, in three of a JVM's pages in four.

**Script.** `tests/known_bugs/digests/disguised-instruction`.
