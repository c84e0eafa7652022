# A stored run with a formula in a script gave another run

**How it showed.** A run of the last release had a Python f-string with `{index * 2}`. Its replay diverged. With `{count/1.5}` its scenario was refused, so the run could not be replayed or shrunk.

**Cause.** A run stores its scenario's text, and placeholders had learned arithmetic for every text, whatever release had read it first.

**Fix.** The scenario of such a run gets `general.arithmetic: false`, which the files that are written from it keep. Its strings of arguments are split as they were.

**Test.** `a_stored_run_and_its_variants_keep_the_braces_of_their_time` in `crates/scenario/tests/scenario/placeholders.rs`.

**Cost.** None in a run.

**Found by** an independent test of scenarios.
