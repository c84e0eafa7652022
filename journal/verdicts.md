# Verdicts that fail closed

What this says of restart policies, reports and controls has been replaced by [a contract](contract.md).

**The problem.** A review wrote fifteen small scenarios in which Tidelock said something false: a false assertion passed, a
pattern could never match, an emptied trace was "identical", a sweep mixed the verdicts of two checkers, and three shrunk
scenarios failed with the bug fixed. All of them repeated perfectly. They had one cause in common: where the judge couldn't
tell, it went on as if all were well. Now it refuses the scenario, fails the run, or gives no result.

## Pinning a checker

A checker runs outside the simulation, so we don't see what it opens. The options were weighed on paper:

- Hash it, and run the live file. That was the defect: a rebuild in mid-sweep passed seeds that fail.
- Pin the scenario's whole folder. Logs and stores grow there, so a sweep could never resume, and secrets would travel.
- Record its files among the guests' inputs, which are stored once for each sweep. But `../judge` has no path in the guests' tree
  unless we mount it, which changes what guests see, and a container's root hides absolute paths.
- Make them side files of the scenario, like a graph, and run from copies.

We took the last. Runs, bundles and sweeps already carry side files, so the sweep's own code for checkers was deleted. Files are
found by their mention in the command and its scripts. That guess is safe only because the copy holds nothing else: a file that
we miss is absent at the first run, and not stale at the thousandth. Bare words don't count, or "the server" in a message
would pin the server's binary. The price is a copy of the checker in every run.

Leave to run a checker is a field of `Scenario` that parsing stored text leaves false. A command that forgets to ask gets an
`unchecked` run, and runs nothing. For `shrink` on one's own run we first thought of comparing the stored scenario with the file
at its recorded path. A run can record `/proc/self/cwd/…` and so vouch for itself, so the evidence is kept in the user's cache.

A checker has its own process group, so that all it starts can be killed. A parent-death signal would reach only the checker itself.
The group's leader is now a shell that waits on a pipe from us, and kills the group when that closes.

## Shrinking for the fixed program

The old search ended the run a second after the failure, dropped the checks that this broke, and moved faults to the first seconds.
That gives the smallest failing scenario, and a useless regression test. Trials still end early, and the result's end is chosen last.

A control with no faults can't miss the third replica. Controls *with* faults, on seeds that pass, would see that only by chance, at several
runs a candidate. Keeping every host connected to a struck one would keep all of Driftnet's clients. We keep the struck host's group,
and talking hosts that run the same programs. It is a guess, so `shrink` says what it removed.

| run | hosts | faults | virtual time | tries | with the bug fixed |
|---|---|---|---|---|---|
| Redis, seed 3 | 3 → 3 | 17 → 1 | 120 s → 44 s | 32 | |
| Redis, seed 4 | 3 → 3 | 22 → 4 | 120 s → 85 s | 122 | |
| Redis, seed 7 | 3 → 3 | 14 → 2 | 120 s → 61 s | 31 | |
| small Driftnet, seed 15 | 15 → 8 | 0 | 15 s → 14 s | 41 | passes |
| small Driftnet, seed 22 | 15 → 7 | 0 | 15 s → 9 s | 40 | passes |
| small Driftnet, seed 145 | 15 → 7 | 0 | 15 s → 12 s | 36 | passes |

Redis [used to end](shrinking.md) at one fault and 8 to 14 s, on other seeds. Thirty of the new seconds are the quiet period, and ten are
the time before the faults' window opens.

## Signatures

We expected a SIGSEGV that a handler raises again to show a bare address. Three handlers gave the right frame or one in libc. The first
frame outside libc was then the *handler*, the same for every fault, so the backtrace now marks the frame that faulted. A bare address turned up
only when the test added a call through a null pointer: the unwinder knew that case for the first frame, and not below a handler.

A frame alone isn't enough: Rust aborts inside its own binary, and Go and Python only exit. Their reports on stderr are matched by
pattern, only if the process ended with that runtime's status, and in a second pass over the trace that only failing hosts pay for.

## Changed inputs of a fetched run

`fetch` first noted the run's store in the user's cache. The test that `fetch` changes nothing but its output caught that. A file in the
run would fail `verify`, so it became an extended attribute of the folder. That [could be forged](bugs/planted-store-attribute.md), and it is in the cache again.

## A second attack

Somebody who had written none of this tried some forty scenarios and forgeries against the claims in the docs. Most finds were where two
features meet.

- **A host's watch and the check disagreed.** With `stop_at_first_failure`, hosts matched bytes while the check matched Unicode, so `ééé`
  ended a correct run under `^.{5,}`. So did a true assertion with `"condition": false` among its details. A watch may miss a failure,
  which only costs time, but must never invent one. It now has Unicode's table if that fits, and otherwise watches only ASCII lines.
- **An early end blamed what was still to come:** a restart during its delay, and the final read of `no_lost_writes`. Both lay before the real
  failure, and so took its place as the run's signature.
- **Restarts excused too much.** A process that did nothing but crash passed under `may_crash`, and a retry after a `deadline` escaped it.
- **A history could pass whatever was read.** With `val` for `value` everything was null. Numbers beyond 64 bits were rounded, and a read
  was passed over if its line had no newline, or had other output before it.
- **`replay` compared verdicts only if the same checks were skipped,** so one invented name under `skipped` made a forged pass "identical".
  It never compared `hosts/` at all.
- **`shrink` kept the contents of the user's files out of its result, but not the names in their folders.** The test for that could not
  fail: its guest slept for longer than the trials last.

## A server that a fault halts before it is ready

Two scenarios looked alike and got opposite verdicts. A server that was not ready for 50 s passed if it was then killed for good, and a
correct one that was paused for good at 2 s was blamed. The trace can't tell the two servers apart, so one verdict must serve for both.
A pass hides a server that never worked, and blame sends its author after a bug that isn't there. So the run fails, with no host and with a
signature of its own, as it does if its faults never begin. A process that a fault kept from starting at all is still not judged.

A third attack found more of the kinds above.

- **A probe's disk error excused its server,** because both belong to one service. A probe that wrote a file on a full disk hid any exit.
- **`replay` and `diff` took the manifest's word for the stored trace.** With another seed's trace and checksums to match, a run was
  "identical", and only `verify` objected. They now hash its chunks, which needs no decoding.
- **`replay` compared failures only by their signatures,** so a forged run could blame another host, or another time.

One is left. Readiness is required once, so a server that hangs after a reboot passes, even if a process of its host waits for it
for ever. To require it at each boot would blame a reboot just before the end, so it needs a limit on the time that recovery may take.

## Logs, and the time for recovery

That limit became `recovery_time`, and a fourth attack went for it and for `logs`.

- **Only the last start was timed.** A server that failed 82 recoveries in a row under `restart: always` passed, because its last try was
  7 s old. So did one that hung for eight minutes and was then paused for a second. Tries now add up, and a late fault forgives nothing.
  Adding up across faults too would blame a correct server that is killed more often than it can recover.
- **A log was a descriptor that had been opened by a listed name.** `must_not_print` missed a file that was renamed into place, and writes
  through a hard link or a symbolic one. A log is now an inode. Half a line, left by a truncation or a kill, was glued to the next, which hid
  `^panic` and blamed a server for never printing `^up$`.
- **Stores into a mapped log were never seen.** Reading the file at the end would still miss what was overwritten, so the run stops by name.
- **A hunt whose SDK was silent passed,** though a sweep failed. The hunt is what CI runs.

Output through io_uring, in nine combinations of polling threads, links and logs, and through `sendfile`, `splice` and `copy_file_range`, was all seen.

A fifth attack went for those repairs, with 35 small scenarios.

- **Two more recoveries passed.** A server that exited at once in each try, for five minutes, had run for only milliseconds, so the delays
  between tries now count. One that hung for 199 s passed because the next fault happened to cure it, so every start is now judged, and not
  only those after the last sign. A start that gets ready late [fails if the scenario sets a time](bugs/late-recovery-passes.md).
- **A link was followed only when it was made.** A log behind a listed link escaped once it was rotated, replaced, or created after the link.
  Listed links are now followed again after every new name.
- **Half a line still hid the next,** after a seek, an exit with an error, or 32 KiB of it.
- **A last line with no newline missed its `by`.** To record each piece at once would let two logs of one process run into each other, so the
  line is still held back, and an event before it says since when.
- **A directory that was moved into a kept path came out empty.**

The fuzzer of threads had been told to ignore `SIGPIPE`, on the ground that an io_uring write raises it on Linux too. Sixteen native cases showed that to be
half true: a write raises it if the submitter makes the attempt, and not if a worker or the polling thread does. We raised it in all, and
that was what had killed the fuzzer's seed 201. The seed passes now, with the program as it was.
