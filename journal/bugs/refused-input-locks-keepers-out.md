# An input that was never confirmed kept keepers from starting

**How it showed.** It fitted on one keeper only. After a restart the other two tried for ever to copy it, and no sweep could be read.

**Cause.** A keeper voted only once it had every file that any other listed.

**Fix.** A keeper takes no input that would leave it too little room to start, and goes on without one that doesn't fit. If a sweep needs that input, the status names the keeper. See [the decision](../what-is-whole.md).

**Test.** `an_input_that_does_not_fit_keeps_no_keeper_out_and_a_full_one_is_named` in `tests/tests/keepers/inputs.rs`.

**Cost.** A keeper that serves refuses inputs once it has under 32 MB free.

**Found by:** an independent test of the fleet.
