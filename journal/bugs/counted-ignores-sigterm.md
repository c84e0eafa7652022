# A counted host ignored SIGTERM, and gave no warning

**How it showed.** A sort that kept writing code to its stack still ran 30 s after the signal.

**Cause.** The ticks of a counted process were dropped, so it looked for an interruption only at the end of its turn.

**Fix.** They are kept, and heeded at the end of the slice. A counted host that is over 20 times slower than real time earns a warning.

**Test.** `while_a_counted_host_hardly_moves` in `interrupts.rs`.

**Cost.** Two more reads of a real clock every 4 ms. Not measured.

**Found by:** an independent test of execution.
