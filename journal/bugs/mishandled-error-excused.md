# An assertion that a mishandled error of the disk causes was excused

**How it showed.** A server ignores a failed write, so two of its tables differ, and it fails an assertion about them at once. The run passes.

**Tried.** [A control with a disk that works](any-disk-error-excuses.md) finds the failures that come anyway. This one doesn't, and nor does a race that needs the timing which the error caused.

**Why it seemed that it couldn't fail.** A server that compares the two tables as its way to learn whether the write succeeded makes the same calls in both runs, and is right to stop: an assertion is how many programs give up.
To call both undecided would keep each of those from passing any run with a fault of the disk.

**Fix.** [The contract](../contract.md). An error of the disk now excuses only an end whose last second names it, and only a report that names it itself. The assertion names none, so it fails the run. A program that gives up by `assert` gets two entries with `after: disk_error`.

**Test.** `ends_giving_up::a_server_that_ignores_a_failed_write_and_fails_an_assertion_for_it_is_blamed`.

**Found by:** not recorded.

## An earlier warning still excused an exit

**How it showed.** A server logged `warning: write: Input/output error`, confirmed the record, and exited 300 ms later because that record was missing. The run passed. An independent review of the known limits found it.

**Fix.** Only the *fatal message* can name the error: the fatal line, what follows it, and what came up to 2 ms before it, less the time for which faults held the service up. A warning counts only as the last line.
The fatal line alone would not do: MariaDB names the error and then says `[ERROR] Aborting`, and Python prints a cause before the exception that it led to.

Seeds that fail, of 40 for each server under `chaos: { failures: [disks] }` with a client that writes:

| | any line of the last second | the fatal message, by the clock in a start's first second | the fatal message |
|---|---|---|---|
| etcd | 0 | 0 | 0 |
| PostgreSQL | 2 | 3 | 2 |
| Redis | 23 | 23 | 23 |
| MariaDB | 21 | 21, with three more signatures | 21 |

The first and the last column have the same signatures in the same seeds. So the rule blames none of these servers anew, and finds no new defect in them. Of five small programs that mishandle the error, all passed before, and none does now.

**What is left.** A program that names the error in the same breath as its other reason can't be told from one that gives up. A server that looks for its record before it confirms it makes the same calls and prints the same line, and neither ends in the control. Only a check of what clients were told can part them. The script is in `tests/limits/named-error-excuses-defect`.

**Test.** `excuses::only_the_fatal_message_can_name_the_error_of_the_disk`, and the one after it.

**Cost.** A server that names the error with no word of ending, and takes over 100 ms to say goodbye, needs an entry with `after: disk_error`.
