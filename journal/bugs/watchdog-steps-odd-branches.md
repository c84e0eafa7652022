# The watchdog stepped far branches, and instructions that the translator refuses

**How it showed.** With `--disturb`, `vmgexit` in [generated code](disguised-instruction.md) raised `SIGILL` in only a third of 200 tries, on an AMD processor under a hypervisor.
A far return into 32-bit code stopped the run by name, but crashed the program in 9 of 12 disturbed runs.

**Cause.** An [earlier fix](step-unlike-translation.md) listed what must not be stepped, and missed these. After a step the thread always goes on in 64-bit mode.

**Fix.** In generated code the watchdog steps only what the translator copies, and the branches that all processors take alike. It steps no far branch in any code.

**Tests.** `the_watchdog_runs_no_instruction_that_its_translation_refuses` and `the_watchdog_follows_no_far_branch` in `processor.rs`.

**Cost.** A spin with a far branch can't be parked.

**Found by:** not recorded.
