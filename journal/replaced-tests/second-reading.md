# A second reading of changed tests

Read at 3311cb15 by somebody who wrote none of them. No test was run, and no fault was planted.

## The new changes

**2d2d8967, "Mend the tests that fail by chance".** As strict as before, but for the last two.

- *Power cuts.* As many rounds as before must lose their witness. The extra rounds get every other check, and both loops are bounded.
- *Claimed networks and ports, the gate's ten minutes, `healthy-seed-set-aside`.* No assertion changed.
- *Chromium.* Only lines with `source: chrome://` are ignored, so the page's own still fail.
- *`retire`.* It must still exit with 0 each time, and say "can't delete" in its first answer that doesn't call the shelf silent.
- *`sigterm_acquits…`.* The assertions are the same. It no longer meets a worker that comes within a dead one's lease.
- *`a_seed_needs_no_machine…`.* **Slightly weaker.** A story in which the third worker has no control is dropped unchecked, even if its sweep has failed. Before `return false`, add `if sweep.has_ended() { end(sweep).expect(0).says("2 passed"); }`.
- *`keeper-waits-for-dead`.* **Weaker as evidence.** The trial has 20 s and the control now 300, so a mended fleet that is merely slow is reported as still broken. Time the control, and end in `unsure`, or try again, if it took over 20 s.

**f76d82df, "Count a run once…".** As strict. The two older tests keep every assertion. The lapse that their short lease met by chance is now forced by a test of its own, which demands "1 of 5 runs done" while the run is held.

**aff731a2, "Make the limits of hosts…".** As strict. There are still 2.7 billion pairs of a host and a check, under the same limits of memory and with the same expected error. 129,000 is now the most hosts that a run can make a reader build.

**1f557dd1, "Shuffle a large ring…".** As strict for what it guards. "At most twice a small group's" became "5 to 40, at 100 and at 1,000 hosts", and scattered victims would give about 250.
But nothing tests the new order itself: `in_a_ring_each_host_reaches_a_majority_of_its_own` stops at 9 hosts. Add `(34, 18)` to it. Nor is a large ring of format 11 tested, and `trace scenario` gives another run for one.

## The ten older changes

Two lost something that should be put back, and one is narrower.

| commit | weaker today? | |
|---|---|---|
| b376ce12, turns | **Yes** | The assertion is the same, but all three tests of shares in `workers/team.rs` now have `--rerun-percent 0`, so none has the default. Equal shares don't promise strict turns, so the old assertion shouldn't return. Add the same story with Ann's reruns left on, and demand that Bob has one of any three jobs in a row |
| 88673f2f, a lost bet's memory | No | The guest takes 400 MiB that can't be parked, which is twice the budget. The status, the digest and the message are demanded as before. The old budget was nearly used up by the hosts alone |
| c188f912, blame | No | It waits for a takeover with no control, and no longer assumes that the second death is one. If none comes, it fails after 300 s. The assertions are the same |
| 47953989, a restart's first job | Narrower | The assertions are the same. The first job was one stretch with no call, of half the limit, and is now thirty with calls between, so a long start with no call is no longer tried here. That bears only on whether a run begins again. Nothing to restore unless that is promised |
| a7085925, a detached sweep | No | The sweep's seeds are still held until the hunt has ended, and now by a gate that is shut from the start |
| a01498fe, the promise check | No | The story supposes that no worker can make the beginning again, and one worker had been left out of the cut. Every demand is the same, and that worker comes back with the rest. The check's other new stories were not read |
| d4d76156, `blocked_calls` | No | `in_own_process` still exits with 1 for any status of a case but 0 and 7, and the output must equal Linux's. The four parts of the chaos test have the same seeds and kinds |
| acc89614, `forks` and the fuzzers | No | ae882187 has given the hunts their reruns back. The narrower `ready` still makes a workload that begins at zero, and no fork may be advised. The date lets the fuzzers' guests reach their last checks, which is stricter |
| addd7a4e, descriptors and results | **Slightly** | `engine::a_guest_holds_no_descriptor…` counts the two nameless files, and so allows any number of descriptors of them. A guest has three today. Collect them in a `Vec` again, and demand three descriptors and two names. In `buckets` only the store's own name in a command to fetch is replaced, which hides nothing |
| 1db14897, a draft's files | No | Every file of the draft is still deleted in turn, and at least eight are demanded |

## What came of it

`a_seed_needs_no_machine…`, `keeper-waits-for-dead` and the count of descriptors were changed as advised. A listed ring has its old order again. The story of turns with reruns is not written yet.
