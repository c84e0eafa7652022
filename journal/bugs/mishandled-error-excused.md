# Open: an assertion that a mishandled error of the disk causes is excused

**How it showed.** A server ignores a failed write, so two of its tables differ, and it fails an assertion about them at once. The run passes.

**Tried.** [A control with a disk that works](any-disk-error-excuses.md) finds the failures that come anyway. This one doesn't, and nor does a race that needs the timing which the error caused.

**Why it can't fail.** A server that compares the two tables as its way to learn whether the write succeeded makes the same calls in both runs, and is right to stop: an assertion is how many programs give up.
To call both undecided would keep each of those from passing any run with a fault of the disk. `tests/known_bugs/verdicts/mishandled-error-excused` shows it.

**Found by:** not recorded.
