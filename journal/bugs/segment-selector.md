# A segment selector gave two digests

**How it showed.** A program loaded 1 into `es`, and counted until a real interrupt made it 0, also when it was counted.

**Cause.** Loads of segment registers were in no table.

**Fix.** They are in it. One that changes nothing is carried out, a bad selector gives SIGSEGV, and any other stops the run by name: 64-bit Linux programs set bases with `arch_prctl`, and have no use for selectors. The sweep of generated code leaves them alone, because a V8 table of 142 entries begins like one.

**Test.** `a_load_that_would_change_a_segment_register_is_stopped_by_name` in `processor.rs`.

**Cost.** A program that loads a selector, as Wine does, now stops.

**Found by:** not recorded.
