# The action split a quoted argument

**Found by:** an independent test of the connectors.

**How it showed.** `arguments: --until "exited with 1"` ended the step with 2.

**Cause.** The input was expanded with no quotes, which splits at each space.

**Fix.** `xargs` splits it, which heeds quotes and expands nothing.

**Test.** `the_actions_arguments_may_be_quoted` in `tests/tests/ci_script.rs`.

**Cost.** None.
