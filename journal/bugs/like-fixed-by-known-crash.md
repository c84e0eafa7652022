# A known crash made another bug look fixed

**How it showed.** A known crash ended every trial before a stale read, and `hunt --like` said `fixed, or at least rarer`. So did the night's `not seen`.

**Cause.** A trial with only known failures counted as a clean one.

**Fix.** Such trials are left out, and `not seen` counts only passes. The old rate keeps all its runs: to drop its known failures too would raise it, and so favour a fix.

**Test.** `trials_that_a_known_failure_has_ended_show_no_fix` in `fix_trials.rs`, and `a_run_that_a_known_failure_may_have_cut_short_shows_no_fix` in `known.rs`.

**Cost.** While a known failure is in every run, nothing is called fixed. An entry of `allow` has no such effect.

**Found by** an independent test of nightly hunts.
