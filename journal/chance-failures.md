# Tests that failed by chance

Two of four submissions had been refused for a test or two in thousands. A study ran 992 tests 2,828 times, thirty at once on seven cores, and 213 of them again with bursts that starved them.
It found nine causes. Two were bugs of the product: [status-counts-run-twice](bugs/status-counts-run-twice.md) and [rollback-mended-in-silence](bugs/rollback-mended-in-silence.md).

| tests | failed, busy and starved | cause | now |
|---|---|---|---|
| any of 245 with a fleet on loopback | 3% of full runs, by the 1,871 pairs that overlap in one | each drew one of 65,024 networks, unchecked | a network is claimed by an abstract socket, and so are the ports of `keepers::upgrade` |
| three that drive Chromium | 6 of 55; 1 of 3 | Chromium's own pages log "Slow network is detected" | lines whose source is `chrome://` are not the page's |
| two power cuts | 4 of 11; 1 of 3 | Linux wrote the unsynced witness back before the cut | such a round is still checked, but doesn't count, and another follows |
| `sigterm_acquits…` | 2 of 10; 1 of 3 | the next worker came within the dead one's lease, and got a backup | it comes when no job is leased |
| `a_seed_needs_no_machine…` | 3 of 10; 1 of 3 | the same, and a lapsed lease can spare a worker its control | the same, and the story begins again if that worker had no control |
| `a_keeper_needs_no_room…` | 1 of 3; 1 of 3 | a shelf under `strace` counted as silent | `retire` is asked again while it says so |
| two of the status | 0 of 21; 3 of 6 | the first bug above, and a lease of 1 s that lapsed as they looked | their lease is an hour, and a new test lets one lapse |
| `a_new_keeper_leaves…` | 0 of 3; 1 of 3 | the checker that holds its runs has two minutes | it has ten, like the other tests' hooks |

Two scripts of known bugs gave up after 30 and 40 s on something that must happen. They now wait for 300, like every other test.

A lock file would have done for the claims, but needs a folder that all users share, and outlives a killed test. An abstract socket has exactly the scope of the addresses that it guards.
Calling the power cut's `ioctl` in the test's own process would narrow the gap after the witness, but not close it, and needs `unsafe`.

**Not changed,** since only reading suggests them and none has failed in 12 to 14 tries: a lease of 4 s in `a_duty_that_takes…`, the counts of log lines in `workers::leaving` and `workers::trial`,
the 20 s of `a_certificate_warns…`, and a slow shelf in `a_blob_gets_two_copies…`.
