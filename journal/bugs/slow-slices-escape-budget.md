# Slow generated code escaped `cpu_budget`

**How it showed.** An endless loop in [generated code](disguised-instruction.md) that rewrote its own operand, or filled memory, was still running after 20 s of a budget of 1 s.
With the default budget it would have run for hours.

**Cause.** Ticks that strike in the code cache are looked at when the slice ends, but only one of them was. Such a slice takes up to 200 ticks.

**Fix.** All are charged at once.

**Test.** `slow_generated_code_is_charged_all_its_time` in `spins.rs`.

**Cost.** None. A spin that rewrites its own code at every turn still takes some 3 s to be parked, four times as long as before it was translated.

**Found by:** not recorded.
