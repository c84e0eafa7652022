# An error that went to `/dev/null` excused an exit

**How it showed.** A script ignored a full disk with `echo x 2> /dev/null > f`, and exited at once for another reason. The shell's discarded message named the error, so the run passed.

**Cause.** All that went to descriptor 2 counted as said, so that `server 2> /dev/null` can give up.

**Fix.** Discarded text counts only for the end of a process that was *started* with its standard error discarded. For any other it is like an unlisted file's: at most it leaves the verdict undecided. A report there still fails the run.

| rule | why not |
|---|---|
| discarded text never excuses | every correct server behind `2> /dev/null` would be asked about |
| it counts for its writer's own end | a shell writes its own errors |
| it counts while descriptor 2 still leads there | `exec 2> /dev/null` would pass, though the script chose that as it does for one command |

The first version asked about a correct etcd in `etcd 2> /dev/null || exit 1`. So the text of a [server](../ends-by-facts.md) that was started so counts for its whole service. That of `touch` doesn't.

A standard error that leads to a file still counts, whoever opened it, since nginx and MariaDB put their logs there.

**Test.** `unlisted::an_error_that_a_script_discards_excuses_no_end`.

**Found by:** not recorded.
