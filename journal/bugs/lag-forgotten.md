# Time lost to slowed polls is forgotten, unless the same process still polls at the end

**How it shows.** A daemon runs 200 children in turn, each of which polls 5,000 times, and then fails an assertion. Each child takes 104 ms here, so a run of 10 s ends first, and passes.
So does one whose daemon polls 380,000 times, sleeps for 2 s and then fails, and one whose slowed job is cut short by a `pause` or a `restart`.

**Cause.** [Catching up](../catching-up.md) keeps an account for each process, which ends with it, and pays it back only as free calls at the end. A process that waits then can't use those.

**Fix.** None has been tried. A parent that waits could inherit its child's account, and lend it to later children. That wouldn't help the sleeper.

**Test.** `tests/known_bugs/false-pass/lag-forgotten`.

**Found by** an independent tester.
