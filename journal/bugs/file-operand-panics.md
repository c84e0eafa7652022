# A prepared file's text was taken for a width

**How it showed.** `{index+{file:base}}` panicked if the file held `12:075000`.

**Cause.** The width was split off after the operands had been filled in.

**Fix.** It is split off first, and is a `u8`.

**Test.** `prepare::a_step_that_fails_is_named_with_its_last_words`.

**Cost.** None.

**Found by** an independent test of the guards.
