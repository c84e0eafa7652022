# Leads about verdicts

| lead | outcome | evidence |
|---|---|---|
| `perror` behind `script -c` is unheard | fixed now | [its entry](../bugs/copy-of-stderr-unheard.md) |
| a status command that prints the sign is blamed | open: its fix made a false pass | [its entry](../bugs/status-command-taken-for-server.md) |
| a server's exit with 3 under `su` passes | fixed now for its answer to `SIGTERM`; open if it has no `ready` | [its entry](../bugs/su-shell-drops-request.md), [wrapper-drops-status](../bugs/wrapper-drops-status.md) |
| test commands in a version's image go unnoticed | fixed now | [its entry](../bugs/versions-test-commands-unnoticed.md) |
| Redis refuses its append-only file under chaos | refuted: it is Redis's own | 4 of 16 seeds failed. Each file ends in zeros within its last block, [as on a real ext4](../power-cuts.md). Redis refused one of them outside Tidelock too |
| a mishandled error of the disk is excused if the fatal message names it | open, with no fix | `tests/limits/named-error-excuses-defect`, and [the argument](../bugs/mishandled-error-excused.md) |
| a forbidden line stays in a buffer | open | [buffered-line-passes](../bugs/buffered-line-passes.md). No new attempt: only reading each runtime's buffers is left |
| a named `multiprocessing.Process` fails unheard | already fixed | [named-process-passes](../bugs/named-process-passes.md) |
| `server & exec other` hides the server's exit | already fixed | [unwaited-server-passes](../bugs/unwaited-server-passes.md) |
| a `deadline` beyond `stop_time` can never fail | refuted as a false pass | the unfinished process fails the run |
| `no_lost_writes` mostly ignores a failed `add` that shows | as documented | it asks only for acknowledged writes; by reading |
| an upgrade doesn't run a changed step again | already fixed | [image-upgrade-skips-steps](../bugs/image-upgrade-skips-steps.md) |
| `order ready` succeeds for finished steps on a host with no power | as documented | a step is ready once it has ended; by reading |
| a checker gets an empty history | already fixed | [checker-gets-empty-history](../bugs/checker-gets-empty-history.md) |
| a restart's forced kill can come in the quiet period, and a pause doesn't put it off | not tried | the code reads that way. Such a kill blames nobody |
| a strike that is shifted into the quiet period counts as struck | already fixed | [dropped-strike-called-struck](../bugs/dropped-strike-called-struck.md) |
| `quiet` drops a fault during its `delay` | refuted as a false pass | an earlier test saw it named as never struck |
| a history that goes to two places is doubled | already fixed | [crash-doubles-history](../bugs/crash-doubles-history.md) |
| an ordered command's history vanishes | already fixed | [ordered-history-unheard](../bugs/ordered-history-unheard.md) |
| a flushed history that `order run` passes on is undecided | fixed now | [its entry](../bugs/ordered-history-undecided.md) |
| `setup_complete` can't come after an upgrade | already fixed | [upgrade-never-set-up](../bugs/upgrade-never-set-up.md) |
| a partition that can be healed cuts more hosts | already fixed | [heal-widens-partition](../bugs/heal-widens-partition.md) |
| a partition behind an unnamed NAT cuts nothing, in silence | already fixed | [idle-network-fault-called-struck](../bugs/idle-network-fault-called-struck.md), and `Scenario::notices` |
| a server behind a script never gets its shutdown | already fixed | [wrapped-server-ignores-shutdown](../bugs/wrapped-server-ignores-shutdown.md) |
| a `crash` excuses a server that has ignored its shutdown | as documented | a shutdown has until the run's end; by reading |
| a workload that a crash keeps from starting passes | as documented | [the manual](../../docs/scenario.md#readiness-and-order) |
| version B keeps what version A changed, and looks for its program in the original image | not tried | the code reads that way: only `original` undoes other versions |
| a probe makes a service ready that has just failed | already fixed | `end_start` kills the try; by reading |
| `SIGHUP` leaves a draft behind | not tried | `run` now takes it for an interruption |
| kept-task-passes, unprinted-report-passes | open | [one entry](../bugs/kept-task-passes.md), and their scripts. No new attempt |
| shared-buffer-blamed, relayed-pieces-blamed, handled-at-top-blamed | open | they are undecided now, since a real defect can write the same bytes |
| wide text is misread | already fixed | [wide-text-misread](../bugs/wide-text-misread.md) |
| errors of the disk blame etcd and PostgreSQL | already fixed | [disk-errors-blame-servers](../bugs/disk-errors-blame-servers.md) |
| a control of NATS panics | refuted: it is NATS's own | an earlier test showed it without Tidelock |
| tracebacks with a prefix pass | already fixed | [prefixed-traceback-passes](../bugs/prefixed-traceback-passes.md) |
| the known issues list nothing | already fixed | [known-issues-empty](../bugs/known-issues-empty.md) |
| `server \| tee log` with a printed sign passes a dead server | fixed now | [its entry](../bugs/relayed-sign-hides-server.md) |
| etcd's panic fails the keepers' scenario | fixed now | [its entry](../bugs/etcd-panic-blamed.md) |
| Redis with a port as its sign is blamed under `io_error` | fixed now | [its entry](../bugs/early-listener-blamed.md) |
| Redis's saving child is blamed under dumb-init | fixed now | [its entry](../bugs/dismissed-fork-blamed.md) |
| the `SIGPIPE` of `tail -f` is blamed | fixed now | [its entry](../bugs/cut-off-tail-blamed.md) |
| one failure of Redis gets several signatures | fixed now, in the one form that showed | [its entry](../bugs/unprovoked-end-splits-signature.md) |
| Redis's `DEBUG ASSERT`, `DEBUG PANIC` and `DEBUG OOM` share a signature | open | all abort in one place after a long dump, as in [two-bugs-one-ending](../bugs/two-bugs-one-ending.md). Each fails the run |
| `popen` and `<(ls …)` are blamed | open, but for the `SIGPIPE` of `tr` | [its entry](../bugs/popen-answer-blamed.md) |
| Go's logged panic, MariaDB and PostgreSQL are blamed for errors that they name | fixed now; open for PostgreSQL | [its entry](../bugs/named-errors-unrecognised.md) |
| a Ruby or Perl thread that dies of an uncaught exception passes | as documented, and listed as a limit | the manual and P142 promise only the table of reports, which has neither language: [its entry](../bugs/other-threads-end-unheard.md) |
