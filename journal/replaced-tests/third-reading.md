# A third reading of the tests that changed for 0.12.0

Somebody who wrote none of it read the difference from `ffa67d1c` to `a95e5a0c`, and built and ran nothing; tests inside source files were sought only by their removed assertions.

| test or promise | what changed | verdict | what to restore, or why nothing |
|---|---|---|---|
| `keeper/clocks.rs` | A leap of the date had to deny a quorum. Now it must not. | **weaker** | Restore `!is_quorum(&clocks, &[0, 2])`, or replace it by a test that a majority restored together denies no fact. Nothing replaces it, and `keepers-restored-together` has no script. The old rule stopped fleets, so this trades one bug for another, and P152 must say so. |
| `workers/team.rs`, memory | A lone worker that is too small had to refuse, and the sweep to exit with 4 and say `MiB of memory`. Now it must start, and no outcome is checked. The refusal is tested only beside a larger worker, with a lease of 1 h for 1 s. | **weaker** | Wait for the lone worker's sweep. Where the run truly doesn't fit, expect exit 4, the memory that it needs, and a worker that lives. |
| `workers/blame.rs`, `a_seed_needs_no_machine…` | The story begins again, for up to 300 s, whenever the third worker has no control. | **weaker** | A dispatcher that mostly omits the control now passes. Begin again only if a lapsed lease or seat is shown, and otherwise fail. |
| `deletion/receipts.rs`, retention | Both shelves are killed before the rollback. | **weaker** | Keep this case, and add the old one with the shelves up: the retention ends at 90 days, and is never 1 day. |
| `deletion/commands.rs`, retention | The deadline was the last order plus 90 days. Now it may count from any moment between that order and the present. | **weaker** | A deadline that slides with each listing passes. Once the store is noted as idle, expect exactly that time plus 90 days, and the same in a second listing. |
| `promises/lives.py` | The retention is set again in every try. | **weaker** | A setting that is lost or suspended for no reason is now mended unseen. Set it once, and again only if the fleet says that it is suspended, after a restore, a long outage or a jump of the date. |
| `fleet/main.rs`, late answer | `cpu_total_s` is left out for every seed. | **weaker** | Expect it to be equal for the seeds that the paused worker didn't hold, and no less for those that it did. |
| `second_runs.rs`, resumed hunt | A hunt on a mended machine had to exit with 0. Now it must exit with 1. | **weaker** in part | The new assertion guards against a false pass. But `hunt` has no `--retry`, and no test clears its false failure any more. Give it that option, and expect 0 with it. |
| `unlisted.rs`, indented lines | Seven whole signatures are compared by their titles only. | **weaker** | Three cases, and two others, had to share a signature. Expect whole signatures again, and equal ones at least where only a time and routine `[INFO]` lines differ. |
| `untrusted.rs` | 900,000 hosts with 3,000 checks became 129,000 with 21,000. | **weaker** in part | The pairs are as many, but a forged run can still name 900,000 hosts. Keep that case under the same limits of memory, and expect the new refusal. |
| `shelves/disks.rs` | `retire` is asked again for up to 300 s while a shelf is silent. | **weaker**, slightly | A shelf that its failing deletions stall now passes if it answers once. Bound the tries to two or three. |
| `src/sweeps.rs`, `TINY` | The gate's timeout rose from 2 to 10 minutes, for every test that uses it. | **weaker**, slightly | Only `a_new_keeper_leaves…` was shown to need it. Give the others the default again. |
| `healthy-seed-set-aside`, `keeper-waits-for-dead` | Waits of 30 and 40 s became 300 s. In the second, a control of over 20 s now exits with 0. | **weaker**, slightly | Restore both limits, or at least let a control of over 40 s exit with 2 again. |
| `lifecycle.rs` | Hung recoveries that the end of the run excused must now fail. Slow ones that finish must pass. | stricter | Each old set-up is kept, with the harder verdict. |
| `screen.rs` | A screened hunt must find all that an exact one does, where it had to find nothing. | stricter | Other tests there still expect `screening stops`. |
| `ends_giving_up.rs` | An error that is named 9 s late no longer excuses. Cases at 0.09 and 0.11 s mark the edge. | stricter | See P58 and P143. |
| `reports.rs` | Go's refused connection is in doubt, where it passed. | stricter | The exact count of failures still shows that it is no report. |
| `engine.rs`, `packing.rs`, `sysctls.rs`, `prepare.rs`, `ourselves.rs`, `allowances.rs`, `hunt/src/known.rs` | Descriptors are known by a hidden name and counted. The others have more cases or assertions. | stricter | The old cases and seeds stay. |
| `trace/tests/run/promises.rs` | A broadcast is known by its event. | as strict | All five cases stay, and format 11 keeps its rule. See P23. |
| `evidence.rs` | The server meets its error again before it speaks. A signature is compared by title, and whole between its two runs. | as strict | Without the new step, the failing cases would fail for lateness alone. `ends_giving_up.rs` has the late case. |
| `ends.rs`, `signatures.rs`, `supervisor.rs`, `verdicts.rs`, `fault_targets.rs`, an entry in `lifecycle.rs` | They allow for the evidence, or require it. | as strict | The words are the same, and `signatures.rs` still compares whole signatures across builds. |
| `checked_files.rs` | A harmless checker passes beside an endless walk. | as strict | Exit 4 is still expected of one that searches. |
| `checkers.rs`, `misspelt_checks.rs` | A file that isn't pinned had to be invisible. Now its bytes must be in no store or run, and read as zeros. | as strict about pinning | Its name and size now show. See P86. |
| `second_runs.rs`, sweeps | Three tests give `--retry`. | as strict | The outcomes are the same, and a new test covers the command without it. |
| `filling.rs` | 98 more hosts, so that a screen still packs. | as strict | `packing.rs` now requires the crash with few hosts. |
| `keepers/disks.rs`, `shelves/sweeps.rs` | A power cut counts only if it lost its witness. A journal's notes aren't counted as facts. | as strict | Every round is still checked, and as many must lose. |
| `workers/status.rs`; the waits for leases in `workers/blame.rs` | The lease is 1 h. A worker comes only when no job is leased. | as strict | The assertions are the same, and a new test lets a lease lapse. |
| `workers/status.rs`, `lanes.rs`, `report/tests/browser.rs` | Lines from `chrome://` are ignored. | as strict | Any line of the page's still fails. |
| `shelves/bucket.rs`, `keepers/{names,upgrade}.rs`, `fleet/installing.rs`, `deletion/user.rs`, `src/loop_disk.rs`, `passages/place.rs` | The trial write isn't counted as a blob, networks and ports are claimed, helpers have new options, and one test moved to `stacks.rs`. | as strict | |
| The other scripts of known bugs and limits; `known_bugs.rs` | They show what is left of their bugs. A script may be marked `by-hand`. | as strict | Only new scripts have that mark, and CI doesn't run those 28. |
| **P85** | One bug has several signatures if its callers, its words or its neighbouring errors vary. | **untrue** | At best it holds for titles. `promises.md` hasn't changed, so this and each row below need a remark there. |
| **P139** | A worker takes a sweep that seems not to fit its memory, unless a larger one is there. | **untrue** | "Takes only what fits" holds only beside a larger worker. |
| **P143**, and the remark on P118 | A recovery that goes on and a terminal are controls too. The error must be named within 100 ms, and not only in a former stderr. | **untrue** in "the only control" | The excuse is narrower, which its "only if" permits. |
| **P40**'s remark | A checker's failure gives way to a pass only within one command, or with `--retry`. | narrower | The line itself holds. |
| **P152** | A majority that is restored with its memory at one moment is no longer noticed when its dates are put right. | narrower in fact | Its weakening already covers this, but the user's rule (P2, P3) doesn't. |
| **P58** | A right program is now in doubt if it names a disk's error after 100 ms, and so is a script that goes on after a loud failure. | narrower | A server that rightly stays unready needs a longer `recovery_time`. |
| **P86** | A checker sees the names and sizes of files that aren't pinned, but not on a fleet's worker. | narrower | Its verdict can so differ between a plain run and a fleet, against P32 (`worker-lacks-stand-ins`). |
| **P23** | `verify` takes the trace's word that packets for any address are one broadcast. | narrower, slightly | Their bytes must still be equal, and their hosts differ. |
| **P27** | The machine's own hard links are joined only within one folder. | narrower | `far-installed-link-splits`. |
| **P204, P210** | A restore, an outage or a jump of the date suspends the retention, which neither line says. Setting it again can delete a store that is in use or kept. | **untrue** in those cases | `slow-keeper-backdates-store`, `resumed-retention-beats-receipts`, `restore-drops-kept-pattern`. |
| **P203, P211** | A client older than 0.11.0 can't use a deleted store's name again. | narrower | The changelog admits it. |
| **P111, P127, P149** | A recovery is judged past the end, a printed entry has its evidence, and a screen packs only from 100 processes. | stronger | |
| P57, P100, P144, P177 | The manual now says "in doubt" where these say "undecided". | wording only | |

## What came of it

`untrusted.rs` has its 900,000 hosts again, `retire` is asked at most five times, and `promises.md` has the remarks. The other eleven rows that say *weaker* are still to be restored.
