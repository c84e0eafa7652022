# `doctor` died of SIGXFSZ

**How it showed.** Under `ulimit -f` it printed nothing.

**Cause.** Only some commands caught the signal.

**Fix.** `main` catches it, for all.

**Test.** `doctor_names_a_limit_on_the_size_of_files` in `tests/tests/views.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
