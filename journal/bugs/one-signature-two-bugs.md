# `shrink` and `explain` can take one bug for another that ends alike (K23, open)

**How it shows.** A program exits with 7 for either of two reasons, and the first hides the second. `shrink` leaves out the first one's fault. Its result
still fails with the first bug fixed, though the original then passes.

**Cause.** A trial is judged by its signature.

**What was tried.** The cases that can be told are closed: [a fault's remedy stays](shrink-drops-remedy.md), hosts and time need a control, and
[`explain` doesn't count what its own hold sets off](explain-blames-its-own-hold.md). To ask for the same output or instant as well would refuse almost every step, since each
changes the timing of all that follows, and two bugs may have both in common. Only the fixed program tells them apart, and it doesn't exist yet.

**Test.** `tests/known_bugs/tools/one-signature-two-bugs`.
