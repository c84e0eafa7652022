# Leads about fleets, stores and sweeps

| lead | outcome | evidence |
|---|---|---|
| A `touch` of an unread input stops a sweep | fixed now | [touched-file-stops-sweep](../bugs/touched-file-stops-sweep.md) |
| A linked file that is overwritten and backdated mixes builds | fixed now | [backdated-link-mixes-builds](../bugs/backdated-link-mixes-builds.md) |
| A resumed sweep takes a rebuilt file that no seed had read | refuted as a mix | Its digests are those of a new sweep: `a_sweep_that_goes_on_with_a_rebuilt_file_has_the_results_of_the_present_files` |
| `--without` doesn't skip a keeper whose disk has failed | fixed now | [failed-disk-keeper-not-skipped](../bugs/failed-disk-keeper-not-skipped.md) |
| A dead keeper stops reads from full ones | fixed now | [dead-keeper-stops-full-reads](../bugs/dead-keeper-stops-full-reads.md) |
| Of three keepers, one that restarts waits for a dead one | open | [keeper-waits-for-dead](../bugs/keeper-waits-for-dead.md) |
| A keeper's restored memory denies a fact | open | [keeper-memory-restored](../bugs/keeper-memory-restored.md) |
| A replaced keeper's etcd keeps ending | already fixed | [keeper-etcd-loops](../bugs/keeper-etcd-loops.md) |
| Rot counts as finished until it is read | fixed now | [rot-counts-as-finished](../bugs/rot-counts-as-finished.md) |
| Copies that the ledger doesn't know stay | fixed | [orphan-copies-stay](../bugs/orphan-copies-stay.md) |
| Dying machines set a healthy seed aside | fixed, unless they die only in that seed | [healthy-seed-set-aside](../bugs/healthy-seed-set-aside.md) |
| A sweep repeats a seed on a new machine | open | [resume-repeats-seed](../bugs/resume-repeats-seed.md) |
| Results can be forged | open | [results-can-be-forged](../bugs/results-can-be-forged.md) |
| `--screen` hides a wild pointer | open | `tests/known_bugs/operator/screen-hides-wild-pointer`. The only cure is the second run that it leaves out |
| A rare second digest goes unseen | open | `tests/known_bugs/operator/rare-second-digest-unseen`. The only cure is to run every seed twice |
| A sick machine's checker is believed | fixed now | [sick-machine-checker-believed](../bugs/sick-machine-checker-believed.md) |
| Workers judge memory by the mean run | already fixed | [worker-misjudges-memory](../bugs/worker-misjudges-memory.md) |
| An unfit bucket loses facts, since nothing probes it | fixed now | [bucket-replaces-confirmed-facts](../bugs/bucket-replaces-confirmed-facts.md) |
| After damage, a lost seed may get a second digest | already fixed | [repair-replaces-failures](../bugs/repair-replaces-failures.md) |
| Two hunts at once, or a resumed `--like`, skip runs | already fixed | [resumed-hunt-skips-seeds](../bugs/resumed-hunt-skips-seeds.md) |
| A guest that is killed for memory counts against its seed | already fixed | [killed-guest-blames-seed](../bugs/killed-guest-blames-seed.md) |
| A checker passes on a full disk | fixed now | [full-disk-passes-checker](../bugs/full-disk-passes-checker.md) |
| A checker that can't fork fails its seed | already fixed | [crowded-checker-fails-seed](../bugs/crowded-checker-fails-seed.md) |
| A seed is left to a hung worker | already fixed | [seed-left-to-hung-worker](../bugs/seed-left-to-hung-worker.md) |
| A first run with no order is never made again | already fixed | [first-run-never-remade](../bugs/first-run-never-remade.md) |
| A worker that calls a new keeper early counts as old | fixed now | [early-worker-misses-postponed](../bugs/early-worker-misses-postponed.md) |
| One refusal after a long local run ends a sweep | already fixed | By reading: `heed` counts from the first refusal in a row |
| A screened seed that waits for a path is never supplied | fixed now | [screened-seed-waits-unseen](../bugs/screened-seed-waits-unseen.md) |
| An undecided run is shown as screened | already fixed | [undecided-called-passed](../bugs/undecided-called-passed.md) |
| An overtaken trial gets no acquittal | already fixed | By reading: `Worker::accept` acquits it |
| A beginning's holders are counted by shelves | fixed now | [beginning-counted-by-shelves](../bugs/beginning-counted-by-shelves.md) |
| A hunt with `--jobs 1` keeps only two jobs on a fleet | not tried | It costs only time |
| An attached submitter waits through any outage | as documented | [The fleet's page](../../docs/fleet.md) now says so |
| An upload starves its own probe | not tried | It takes a link with a queue of seconds |
| A fleet of thousands of stores | not tried | |
| Lost runs take too long to come back | already fixed | [lost-runs-return-slowly](../bugs/lost-runs-return-slowly.md) |
| Runs finish after `--cancel` | as documented | By reading: lost runs are made again whether or not an order stands |
| An old backup ends the warning about a skipped journal | already fixed | [old-backup-ends-warning](../bugs/old-backup-ends-warning.md) |
| A `#` in a prefix leads to another store | already fixed | [prefix-read-as-url](../bugs/prefix-read-as-url.md) |
| Expiry writes the binary again | fixed now | [expiry-rewrites-build](../bugs/expiry-rewrites-build.md) |
| A cache that is cleaned ends a sweep | already fixed | [cleaned-cache-ends-sweep](../bugs/cleaned-cache-ends-sweep.md) |
| A store can't be copied between a bucket and a folder | as documented | [The page on sweeps](../../docs/sweeps.md#in-a-bucket) now says so. Both ways it is refused |
| A large result's rot stops every `fetch` | already fixed | [large-result-stops-store](../bugs/large-result-stops-store.md) |
| A reader's broken checker brands an expired seed | already fixed | [fetch-brands-expired-seed](../bugs/fetch-brands-expired-seed.md) |
| The status leaves out the stored build | already fixed | [status-misses-kept-build](../bugs/status-misses-kept-build.md) |
| A shelf with no inodes has room | already fixed | [status-misses-inodes](../bugs/status-misses-inodes.md) |
| Two retirements leave one machine | already fixed | [two-retirements-stop-fleet](../bugs/two-retirements-stop-fleet.md) |
| The hand-over by `--allow-build` | refuted | It held in an independent test |
| A private file is stored for all to read | already fixed | [private-file-shared](../bugs/private-file-shared.md) |
| etcd's key has mode 644 | already fixed | `no_other_user_can_read_a_servers_keys` |
| A shelf's certificate passes for a keeper's | already fixed | [shelf-passes-for-keeper](../bugs/shelf-passes-for-keeper.md) |
| A stranger's plan replaces a fleet's receipts | already fixed | [strangers-plan-takes-files](../bugs/strangers-plan-takes-files.md) |
| A stranger's plan chooses the bucket that is read | refuted as a leak | By reading: a reader asks only for keys that hold a hash and a random id, and sends their bytes nowhere |
| A second fact takes over a copy's id | already fixed | By reading: `Holdings::apply` keeps the first |
| A worker has a failing run expired | already fixed | [worker-has-copies-deleted](../bugs/worker-has-copies-deleted.md) |
| A reader adds followers to the audit | already fixed | By reading: `on_unvouched` refuses an unknown sweep |
| A reader's facts are decoded before its role is checked | already fixed | By reading: `append` checks first, and a call to the ledger is limited to four batches |
| Connections with no certificate have no limit | fixed now | [strangers-take-all-descriptors](../bugs/strangers-take-all-descriptors.md) |
| A beginning's parts are opened through links | refuted | An independent test found that no run has a link that leads out |
| A stopped seed ends a hunt with 3 | as documented | That is no pass, and `--keep-going` goes on |
| Three postponed seeds hide a failure | fixed now | [unfit-machine-hides-failure](../bugs/unfit-machine-hides-failure.md) |
| A run that gave way counts as a failed control | refuted as a wrong result | By reading: that only keeps one failure from counting against the seed |
| A checker's grandchildren overrun `--core-time` | fixed now | [fleet-hunt-ignores-core-time](../bugs/fleet-hunt-ignores-core-time.md) |
| A failed attempt is charged its wall time | not tried | It can only end a hunt's choosing early |
| A higher `--rerun-percent` reruns no screened seed | fixed now | [screened-seed-never-rerun](../bugs/screened-seed-never-rerun.md) |
| The recipe for CI fetches a branch's trunk | already fixed | [ci-bundles-stopped-run](../bugs/ci-bundles-stopped-run.md) |
| Incomplete credentials ask the metadata service | already fixed | [incomplete-credentials-ask-metadata](../bugs/incomplete-credentials-ask-metadata.md) |
| A journal that gives `EIO` stops its keeper | already fixed | [bad-sector-stops-keeper](../bugs/bad-sector-stops-keeper.md) |
| Of five keepers, one takes 25 s to join beside a paused one | not tried | The other three serve meanwhile |
| A server's own name leads to loopback | as documented | [The servers' page](../../docs/servers.md) now names `--listen` for it |
| nginx hides a shelf's errors, or confirms a failed write | already fixed | [Shelves sync for themselves](../shelves-sync-for-themselves.md) |
| A failed listing hides the newest results | already fixed | [error-taken-for-listing](../bugs/error-taken-for-listing.md) |
| Without `s3:ListBucket` a missing copy is never lost | as documented | Its seeds are unreachable, which is no pass. The page now asks for that right |
| `AWS_ENDPOINT_URL_S3` overrides `AWS_ENDPOINT` | fixed now | [other-variable-wins-endpoint](../bugs/other-variable-wins-endpoint.md) |
| For one digest with two verdicts, `fetch` offers it twice | fixed now | [fleet-corners](../bugs/fleet-corners.md) |
| A second keeper with the same plan evicts the first | not tried | An independent test lost no result by it |
| A silent dispatcher leaves the fleet whole; two users share a series; etcd's last line is a stack frame; `cluster` waits for an added shelf; a lone run ignores `--jobs`; the progress of `--like`; the help on a stopped seed | fixed now | [fleet-corners](../bugs/fleet-corners.md) |
| Forked trials of `--like` aren't independent | already fixed | [like-fixed-by-one-start](../bugs/like-fixed-by-one-start.md) |
| A shelf whose `blobs/` belongs to root is called whole | fixed now | [closed-folder-called-whole](../bugs/closed-folder-called-whole.md) |
| A backup that is restored over running keepers stops new sweeps | fixed now | [live-restore-refuses-inputs](../bugs/live-restore-refuses-inputs.md) |
| A lost nondeterministic run keeps a fleet from being whole | fixed now | [diverged-run-never-whole](../bugs/diverged-run-never-whole.md) |
| A file that is deleted and written again fails seeds | fixed now | [rebuilt-late-file-fails-seed](../bugs/rebuilt-late-file-fails-seed.md) |
| A checker's room is misjudged | fixed now | [checker-room-misjudged](../bugs/checker-room-misjudged.md) |
| A hunt is charged for other users' jobs | fixed now | [hunt-charged-others-cpu](../bugs/hunt-charged-others-cpu.md) |
| `--without` doesn't skip a keeper whose disk hangs | fixed now | [hung-keeper-not-skipped](../bugs/hung-keeper-not-skipped.md) |
| A keeper never joins after a founder was paused | fixed now | [cluster-never-gets-version](../bugs/cluster-never-gets-version.md) |
| The status misses a loss among many copies | fixed now | [status-whole-beyond-1000-copies](../bugs/status-whole-beyond-1000-copies.md) |
