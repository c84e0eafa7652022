# An assertion that a mishandled error of the disk causes was excused

**How it showed.** A server ignores a failed write, so two of its tables differ, and it fails an assertion about them at once. The run passes.

**Tried.** [A control with a disk that works](any-disk-error-excuses.md) finds the failures that come anyway. This one doesn't, and nor does a race that needs the timing which the error caused.

**Why it seemed that it couldn't fail.** A server that compares the two tables as its way to learn whether the write succeeded makes the same calls in both runs, and is right to stop: an assertion is how many programs give up.
To call both undecided would keep each of those from passing any run with a fault of the disk.

**Fix.** [The contract](../contract.md). An error of the disk now excuses only an end whose last second names it, and only a report that names it itself. The assertion names none, so it fails the run. A program that gives up by `assert` gets two entries with `after: disk_error`.

**Test.** `ends_giving_up::a_server_that_ignores_a_failed_write_and_fails_an_assertion_for_it_is_blamed`.

**Found by:** not recorded.
