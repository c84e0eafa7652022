# The watchdog's step did something else than the translation

**How it showed.** On an AMD processor, a long loop in [generated code](disguised-instruction.md) with a `jmp` that had an operand-size prefix crashed as soon as the watchdog looked at it.
A shorter one ended well. So real time decided the result.

**Cause.** The translator ignores that prefix, as Intel's processors do. The watchdog steps on the real processor, and AMD's cut the target to 16 bits.

**Fix.** In generated code the watchdog steps no instruction that the makes decode differently, and none that the decoder doesn't know.
`--disturb` had also stopped inspecting generated code, since its ticks struck in the cache, and so could show nothing of this kind. It now inspects at the next entry.

**Test.** `the_watchdog_steps_no_instruction_that_its_translation_differs_from` in `spins.rs`, which can fail only on AMD's processors.

**Cost.** A spin with such a branch can't be parked. Disturbed runs of generated code are slower: one of Erlang takes 26 s for 6.5.

**Found by:** not recorded.
