# `trace hosts` panicked at a month of churn

**How it showed.** A host had left about 3,800 times, and its cell was wider than 65,535.

**Cause.** `format!` takes no greater width. The tables of measures and of a fleet's stores padded in the same way.

**Fix.** All three use one function, which pads by repeating a space, and doesn't pad the last column.

**Test.** `churn::a_host_with_thousands_of_absences_is_listed`, and `a_cell_may_have_any_width` in the crate `untrusted`.

**Cost.** None.

**Found by** an independent test of the guards.
