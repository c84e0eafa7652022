# Bugs

<!-- Written by `cargo xtask docs` from the entries' titles. -->

Each entry says how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
Those that are still open are under [Known issues](../../docs/known-issues.md).

- [abandoned-backup-admitted](abandoned-backup-admitted.md): A backup of a history that was given up is let in if nothing proves it
- [abandoned-backup-beside-running-node](abandoned-backup-beside-running-node.md): A backup of a history that was given up wrecked a node that had kept running
- [abandoned-backup-wrecks-store](abandoned-backup-wrecks-store.md): After a rollback, one node's later backup wrecked the two sound nodes
- [abandoned-connect-called-stuck](abandoned-connect-called-stuck.md): The report called an abandoned connect stuck
- [abandoned-osd-replaces-writes](abandoned-osd-replaces-writes.md): A backup of a history that was given up replaced confirmed writes, if it had no `mon`
- [abandoned-run-restarts-job](abandoned-run-restarts-job.md): A run that was abandoned could make a launcher start again
- [abort-excused-by-old-error](abort-excused-by-old-error.md): An old `Input/output error` excused an abort
- [aborting-hides-the-reason](aborting-hides-the-reason.md): MariaDB's `Aborting` hid the reason
- [absent-flag-ignored](absent-flag-ignored.md): An entry of `absent` for a working or misspelt flag did nothing
- [absent-half-a-call](absent-half-a-call.md): The advised `absent` line took away half of a feature
- [acks-starve-uplink](acks-starve-uplink.md): Acknowledgments could take a whole uplink
- [action-splits-quoted-argument](action-splits-quoted-argument.md): The action split a quoted argument
- [added-addresses-are-quadratic](added-addresses-are-quadratic.md): Added addresses cost a notice for each pair of hosts, even with no LAN
- [added-subnet-has-no-broadcast](added-subnet-has-no-broadcast.md): Broadcasts to an added subnet reached nobody
- [address-claim-crosses-partition](address-claim-crosses-partition.md): A claim to an address crossed a partition
- [admitted-corners](admitted-corners.md): Fourteen wrong answers that the limits only admitted
- [allocated-pages-forgotten](allocated-pages-forgotten.md): A full disk refused to overwrite pages that had blocks
- [allocating-spin-silent](allocating-spin-silent.md): A loop that caused calls now and then escaped `cpu_budget`
- [allow-entry-lacks-place](allow-entry-lacks-place.md): A printed entry of `allow` permitted other bugs
- [allow-guests-breaks-old-fetch](allow-guests-breaks-old-fetch.md): `fetch --allow-guests` failed for an expired run of 0.1.0
- [allowed-exit-passes-failed-test](allowed-exit-passes-failed-test.md): Allowed exit passes failed test
- [allowed-exit-stays-down](allowed-exit-stays-down.md): A server that may answer `SIGTERM` with 1 stayed down
- [allowed-helper-kills-server](allowed-helper-kills-server.md): A helper's allowed failure killed the server beside it
- [allowed-number-hides-others](allowed-number-hides-others.md): An allowed report hid those with other numbers
- [anomaly-hides-anomaly](anomaly-hides-anomaly.md): One anomaly of a history hid all others
- [any-disk-error-excuses](any-disk-error-excuses.md): An error of the disk excused a failure that had nothing to do with it
- [any-ip-block-admits-all](any-ip-block-admits-all.md): Any `ipBlock` admitted all pods
- [any-text-excuses-traceback](any-text-excuses-traceback.md): Any text at a Python program's end excused its traceback
- [append-uploads-file](append-uploads-file.md): A sweep uploaded a file that a guest had only appended to
- [archive-hard-link-misread](archive-hard-link-misread.md): A hard link in an image's archive led nowhere
- [argument-test-flaky](argument-test-flaky.md): A property test failed 4 runs in 2,000
- [arithmetic-placeholder-passes](arithmetic-placeholder-passes.md): Arithmetic in a placeholder reached the program as it was written
- [assertion-forges-summary-line](assertion-forges-summary-line.md): A guest's assertion could write a line of a sweep's summary
- [assertion-unheard](assertion-unheard.md): A broken Antithesis assertion could pass unheard
- [audit-ignores-pardons](audit-ignores-pardons.md): The audit called a fleet whole without a run that had been forgiven
- [audit-reads-no-input](audit-reads-no-input.md): `fleet audit` read no input
- [audit-reads-page-cache](audit-reads-page-cache.md): The audit vouched for a copy that had rotted on its disk
- [audit-skips-restarted-shelf](audit-skips-restarted-shelf.md): An audit passed over a shelf that restarted
- [backdated-link-mixes-builds](backdated-link-mixes-builds.md): A linked file that was overwritten and backdated mixed builds
- [background-server-blamed](background-server-blamed.md): A server that went into the background was said to have exited
- [backoff-spinners-never-rest](backoff-spinners-never-rest.md): Idle threads with delay loops retried each other for ever
- [backup-blinds-fleet-status](backup-blinds-fleet-status.md): A restored backup that lacked one large fact blinded `fleet status`
- [bad-buffer-searched-whole](bad-buffer-searched-whole.md): A huge write from a bad address nearly hung the run
- [bad-page-loses-all](bad-page-loses-all.md): A transfer that met a bad page gave up the bytes before it
- [bad-sector-stays-finished](bad-sector-stays-finished.md): One bad sector stopped `verify` and every repair
- [bad-sector-stops-keeper](bad-sector-stops-keeper.md): One bad sector kept a keeper out for ever
- [batch-half-repaired](batch-half-repaired.md): `sweep --verify` made again only the first seed of a batch whose index was damaged
- [batch-loses-bytes-to-reset](batch-loses-bytes-to-reset.md): `recvmmsg` lost the bytes that it had taken, when a reset came while it waited
- [bbr-never-speeds-up-again](bbr-never-speeds-up-again.md): BBR never sped up again
- [beat-hides-tick](beat-hides-tick.md): A crowded core gives a second digest
- [beginning-counted-by-shelves](beginning-counted-by-shelves.md): `collect` left a fork's beginning on too few machines
- [binary-too-large](binary-too-large.md): The fixes took the binary over its limit of 48 MiB
- [bind-shows-home](bind-shows-home.md): An image saw the whole of the scenario's folder, and of a bind's parent
- [bind-uploads-unread](bind-uploads-unread.md): A sweep uploaded bound files that no guest opened
- [bind-zero-exhausted](bind-zero-exhausted.md): All addresses shared one set of ephemeral ports
- [bound-claim-held-to-request](bound-claim-held-to-request.md): A bound claim was held to its request
- [branch-changes-past](branch-changes-past.md): A branch could differ from its seed's run before its own time
- [branch-keeps-sdk-random](branch-keeps-sdk-random.md): A branch could not steer a workload
- [branch-not-repaired](branch-not-repaired.md): No command repaired a hunt's branch
- [branch-replay-unchecked](branch-replay-unchecked.md): A test let a branch replay to another digest
- [breakpoint-after-dlclose](breakpoint-after-dlclose.md): A breakpoint in a library stopped only until the library was closed
- [btrfs-shelf-unsynced](btrfs-shelf-unsynced.md): A shelf on Btrfs synced nothing
- [bucket-error-prints-token](bucket-error-prints-token.md): A bucket's error printed the session token
- [bucket-fleet-cannot-be-installed](bucket-fleet-cannot-be-installed.md): `fleet install` left a bucket's members without its variables
- [bucket-keeps-deleted-store](bucket-keeps-deleted-store.md): A bucket kept the traces of a store that was deleted during its outage
- [bucket-replaces-confirmed-facts](bucket-replaces-confirmed-facts.md): A bucket could replace confirmed facts unnoticed
- [buffer-cap-hides-drops](buffer-cap-hides-drops.md): Socket buffers could be twenty times as large as on Linux 6.1
- [buffered-line-passes](buffered-line-passes.md): A forbidden line passed in its program's buffer
- [buffered-traceback-blamed](buffered-traceback-blamed.md): A handled traceback was blamed if stderr was buffered
- [bundle-alias-bomb](bundle-alias-bomb.md): `bundle` took 2.5 GB for 53 kB of YAML aliases
- [bundle-poses-as-own](bundle-poses-as-own.md): A returned bundle with a swapped checker counted as the user's own
- [bundle-reads-holes](bundle-reads-holes.md): `bundle` read whole any file that a manifest listed
- [buried-report-passes](buried-report-passes.md): A thread's defect passed if much was logged after it
- [burst-aborts-osds](burst-aborts-osds.md): A burst of writes ran small OSDs out of space (K75)
- [bursts-taken-for-wait](bursts-taken-for-wait.md): A job that slept between bursts of polls was taken for a wait
- [busy-fleet-never-races](busy-fleet-never-races.md): A busy fleet never raced a stalled job
- [busy-poller-freezes](busy-poller-freezes.md): A poller that computed in each round froze all hosts
- [busy-receiver-drops-slow-fragments](busy-receiver-drops-slow-fragments.md): A fast peer's fragments pushed out a slow peer's
- [busy-store-is-deleted](busy-store-is-deleted.md): A store was deleted during its submitter's first run
- [bystander-translated](bystander-translated.md): The control of naps translated hosts that had never napped
- [cache-never-refilled](cache-never-refilled.md): A worker never filled its cache again
- [cache-outgrows-padding](cache-outgrows-padding.md): A host that had opened some hundreds of libraries stopped with `TooManyLibraries`
- [cache-shown-to-guests](cache-shown-to-guests.md): Guests see a cache that lies below the scenario's folder
- [caches-outgrow-limits](caches-outgrow-limits.md): A process that lived long took the caches past their limits
- [call-number-taken-for-restart](call-number-taken-for-restart.md): A trapped syscall with the number -514 became another
- [calls-past-seccomp](calls-past-seccomp.md): Two syscalls reached the real kernel
- [cancel-leaves-workers-stuck](cancel-leaves-workers-stuck.md): A cancelled sweep kept its workers
- [capabilities-in-wrong-order](capabilities-in-wrong-order.md): Added and dropped capabilities were combined wrongly
- [capsys-hides-dead-thread](capsys-hides-dead-thread.md): `capsys` hid a dead thread
- [careful-server-blamed](careful-server-blamed.md): A server that looked before it wrote was blamed
- [catalog-is-ignored](catalog-is-ignored.md): A Python assertion that never ran passed
- [catalog-uploads-unread](catalog-uploads-unread.md): A sweep uploaded every source of an Antithesis catalog
- [cgroup-counters-stay-zero](cgroup-counters-stay-zero.md): The control group's counters stayed zero
- [chain-loses-completion](chain-loses-completion.md): A cancelled member of a chain hid the rest
- [chaos-cuts-late-installation](chaos-cuts-late-installation.md): Chaos cut a late host's installation short
- [chaos-ends-naps](chaos-ends-naps.md): Chaos that struck nothing still ended a poller's nap
- [chaos-hid-lost-commit](chaos-hid-lost-commit.md): Chaos hid a real way to lose a commit
- [chaos-line-before-branch](chaos-line-before-branch.md): A branch could change the half second before it
- [checked-line-makes-ready](checked-line-makes-ready.md): An old line that a server both checked for and packed away made it ready
- [checker-folder-not-pinned](checker-folder-not-pinned.md): A checker looped over a folder that was missing
- [checker-gets-empty-history](checker-gets-empty-history.md): A checker was given an empty history
- [checker-imports-not-pinned](checker-imports-not-pinned.md): A Python checker lost its modules
- [checker-loses-negation](checker-loses-negation.md): A checker lost its `!`
- [checker-misses-stuck-replica](checker-misses-stuck-replica.md): A checker never saw a replica that had applied nothing
- [checker-misses-unseen-files](checker-misses-unseen-files.md): A checker passed on files that it was never shown
- [checker-not-installed](checker-not-installed.md): A missing interpreter was stored as a seed's failure
- [checker-operator-passes](checker-operator-passes.md): A check with `run: ./a && ./b` passed without running `./b`
- [checker-pins-hosts-folder-name](checker-pins-hosts-folder-name.md): A checker pinned a folder that it never used
- [checker-pins-unread-binds](checker-pins-unread-binds.md): A checker made inputs of a whole project
- [checker-room-misjudged](checker-room-misjudged.md): A checker's room was judged only in sweeps, and only by free bytes
- [checker-sees-less](checker-sees-less.md): A checker's copy silently lacked links and data behind large holes
- [checker-sees-own-myid](checker-sees-own-myid.md): `diff -r` fails replicas for their unchanged `myid`
- [checker-short-of-inodes](checker-short-of-inodes.md): A checker's room was tried with one file
- [checker-skips-files-beside-scenario](checker-skips-files-beside-scenario.md): A checker that computed the names of its expected files found none, and passed
- [checker-substitution-passes](checker-substitution-passes.md): A checker with `$(…)` could never fail
- [checker-swapped](checker-swapped.md): A store's writers could replace the submitter's checker
- [child-defect-unseen](child-defect-unseen.md): A child's crash passed if its runtime turned it into an exit
- [child-reason-lost](child-reason-lost.md): A descendant's crash had no reason in its signature
- [churn-cuts-grace-short](churn-cuts-grace-short.md): Churn cut a stop short
- [ci-advises-needless-checkers](ci-advises-needless-checkers.md): The CI script advised `--allow-checkers` with no checker
- [ci-bundles-stopped-run](ci-bundles-stopped-run.md): The script for CI bundled a stopped run in place of the failure
- [clean-page-hides-race](clean-page-hides-race.md): A clean page hid a race inside an update
- [cleaned-cache-ends-sweep](cleaned-cache-ends-sweep.md): One cleaning of a worker's cache ended the sweep
- [cleanup-hides-assertion](cleanup-hides-assertion.md): A failed cleanup hid a server's assertion
- [cleanup-replaces-assertion](cleanup-replaces-assertion.md): A cleanup that raised an exception, or was slow, hid an assertion
- [cleared-shm-silences-assertions](cleared-shm-silences-assertions.md): Clearing shared memory silenced assertions
- [client-excuses-server](client-excuses-server.md): A failed client excused its server's assertion
- [clock-read-forgets-recurrence](clock-read-forgets-recurrence.md): A read of the clock gave a counted poller a second digest
- [clock-reads-time-out](clock-reads-time-out.md): A Redis script timed out because it read the clock
- [clone-ids-below-stack](clone-ids-below-stack.md): `clone` stored no id below what a stack had grown to
- [closed-folder-called-whole](closed-folder-called-whole.md): A shelf that may not write in `blobs/` was called whole
- [closed-folder-refuses-python](closed-folder-refuses-python.md): A private folder refuses the scenario beside it
- [closed-pipe-passes](closed-pipe-passes.md): A closed pipe turns a failure into exit status 0
- [closed-run-shown](closed-run-shown.md): A run that the user may not enter is shown to guests
- [closed-sockets-queue](closed-sockets-queue.md): Closed sockets queued datagrams without bound
- [cluster-never-gets-version](cluster-never-gets-version.md): No keeper could join a cluster whose founder was paused at the wrong moment
- [cluster-overwrites](cluster-overwrites.md): `tidelock cluster` deleted and replaced files in any folder
- [collect-counts-too-few](collect-counts-too-few.md): `collect` on a fleet counted too few copies
- [collect-crawls-after-loss](collect-crawls-after-loss.md): `collect` took many minutes once a shelf had been lost
- [collect-hides-lost-batch](collect-hides-lost-batch.md): `collect` deleted a damaged batch for its first seed's sake, and so hid the loss of the others
- [collect-needs-eightfold-room](collect-needs-eightfold-room.md): `collect` needed room for eight runs
- [collect-takes-hunt-for-sweep](collect-takes-hunt-for-sweep.md): `collect` could take a hunt's damaged batch for a sweep's
- [collected-report-passes](collected-report-passes.md): A defect passed under a restart policy if it was only sent to a collector, or written through a ring
- [coloured-line-passes](coloured-line-passes.md): A coloured line escaped `must_not_print`
- [command-line-corners](command-line-corners.md): Three corners of the command line
- [commit-overtakes-writeback](commit-overtakes-writeback.md): A commit may overtake the writeback of a rewritten file
- [common-line-strikes-many-picks](common-line-strikes-many-picks.md): One pick struck several hosts that printed a line together
- [compaction-taken-for-rollback](compaction-taken-for-rollback.md): A compaction was taken for a rollback
- [compare-has-no-lease](compare-has-no-lease.md): `compare` ordered its runs with a lease of zero
- [compare-interval-claims-equality](compare-interval-claims-equality.md): `compare` gave an interval of no width for a rare difference
- [compare-passes-without-interval](compare-passes-without-interval.md): A figure with no interval passed `compare`
- [compose-files-refused](compose-files-refused.md): Compose files refused
- [compose-forms-misread](compose-forms-misread.md): Some forms of Compose were misread
- [compose-network-names](compose-network-names.md): Docker's names with a network's name appended didn't resolve
- [compose-numbers-differ](compose-numbers-differ.md): Compose numbers differ
- [compressed-report-passes](compressed-report-passes.md): A defect passed under a restart policy if it was only sent compressed, or to Sentry
- [computing-job-passes](computing-job-passes.md): A run passed while a daemon was still computing
- [config-map-is-writable](config-map-is-writable.md): Config map is writable
- [config-vanishes-under-others-mount](config-vanishes-under-others-mount.md): A ConfigMap's file vanished under another container's mount
- [confirmed-process-lives-on](confirmed-process-lives-on.md): A confirmed host's process lived on, and took the next host's turns
- [connect-misses-source-rule](connect-misses-source-rule.md): A connection from an unbound socket ignored rules by source
- [container-cpu-limit-silent](container-cpu-limit-silent.md): A container's limit on CPU time never fired
- [container-outlives-command](container-outlives-command.md): Container outlives command
- [containers-share-one-processor](containers-share-one-processor.md): Runs in separate containers pin themselves to the same processors
- [control-ends-amid-partition](control-ends-amid-partition.md): A control ended while a partition still held
- [control-error-unnamed](control-error-unnamed.md): An error in the control of naps looked like the run's own
- [control-for-each-instant](control-for-each-instant.md): Processes that gave up one after another still had a control each
- [control-for-each-quitter](control-for-each-quitter.md): Each process that gave up had the same control again
- [control-keeps-trigger](control-keeps-trigger.md): A fault with `on_output` left a launcher's run without a result
- [controls-cost-nothing](controls-cost-nothing.md): A run's `cpu_s` left out the guests of its controls
- [copied-bucket-store-refused](copied-bucket-store-refused.md): A bucket's store was refused once it had been copied
- [copied-cluster-uses-original](copied-cluster-uses-original.md): A copy of a running cluster said "ready", and led to the original
- [copied-half-line](copied-half-line.md): Half a line that was copied into a log was never matched whole
- [copied-history-undecided](copied-history-undecided.md): A second copy of a history left it undecided
- [copied-pair-breaks](copied-pair-breaks.md): A copy of a function with a moved pair of instructions crashed
- [copy-completes-line](copy-completes-line.md): Copied bytes that completed a new line were left out of it
- [copy-of-stderr-unheard](copy-of-stderr-unheard.md): What `perror` wrote was unheard
- [copy-onto-own-link-empties](copy-onto-own-link-empties.md): A copy onto a file's own hard link emptied the file
- [copy-verified-unread](copy-verified-unread.md): Workers vouched for a copy of their store without reading it
- [cork-stalls-full-buffer](cork-stalls-full-buffer.md): A cork stalled a buffer that is smaller than a segment
- [corked-datagram-ignored-connect](corked-datagram-ignored-connect.md): A corked datagram kept its destination through `connect`
- [counted-emulated-spin](counted-emulated-spin.md): A counted spin with an emulated instruction crawled in silence
- [counted-fault-flags](counted-fault-flags.md): A counted fault's handler saw spoilt flags
- [counted-ignores-sigterm](counted-ignores-sigterm.md): A counted host ignored SIGTERM, and gave no warning
- [counted-splits-mappings](counted-splits-mappings.md): Scattered generated code ran out of real mappings when counted
- [counted-string-whole](counted-string-whole.md): Nothing interrupted a long string instruction
- [counted-undecodable](counted-undecodable.md): Counted, two kinds of bad instruction gave the wrong signal (K84)
- [counted-undefined-flags](counted-undefined-flags.md): A counted program saw the real processor's undefined flags
- [counted-undefined-results](counted-undefined-results.md): A counted program saw the real processor's undefined results
- [counters-test-counted-udp-lite](counters-test-counted-udp-lite.md): The test of the network's counters failed on a kernel with UDP-Lite
- [counters-test-races-igmp](counters-test-races-igmp.md): The test of the network's counters failed on a busy machine
- [cpu-timers-are-silent](cpu-timers-are-silent.md): Far timers on CPU time didn't fire while a process computed
- [cpython-share-depended-on-kernel](cpython-share-depended-on-kernel.md): The share of CPython's cases that pass depended on the host's kernel
- [crash-doubles-history](crash-doubles-history.md): A crash between two copies of a line doubled a history
- [crash-looping-pod-passes](crash-looping-pod-passes.md): A pod in `CrashLoopBackOff` passed
- [crashed-daemon-called-finished](crashed-daemon-called-finished.md): A crashed daemon counted as finished
- [crowded-checker-fails-seed](crowded-checker-fails-seed.md): A sweep's runs took the process ids of each other's checkers
- [cut-at-a-call-loses-answer](cut-at-a-call-loses-answer.md): No power cut could fall between an answer and the sync after it
- [cut-destroys-large-object](cut-destroys-large-object.md): A store's node that was cut off can destroy another client's object of over 64 MiB
- [cut-gateway-destroys-run](cut-gateway-destroys-run.md): A store's node that had been cut off came back, and destroyed a finished run
- [cut-off-tail-blamed](cut-off-tail-blamed.md): `tail -f` was blamed when its reader had had enough
- [cut-replay-claims-divergence](cut-replay-claims-divergence.md): A replay that was cut short was said to diverge
- [daemon-becomes-search](daemon-becomes-search.md): A daemon that became a search passed
- [daemon-defect-unseen](daemon-defect-unseen.md): A daemon's failed assertion passed
- [daemon-fails-before-launcher](daemon-fails-before-launcher.md): A daemon that failed just before its launcher exited passed
- [daemon-job-slowed](daemon-job-slowed.md): A daemon's job was taken for a wait
- [daemon-stays-down](daemon-stays-down.md): A daemon that gave up was never started again
- [damage-counts-as-copy](damage-counts-as-copy.md): `store status` counts a copy that its device has silently damaged
- [damaged-monitor-loops](damaged-monitor-loops.md): A monitor whose store is damaged fails for ever
- [damaged-order-ignored](damaged-order-ignored.md): A damaged order was passed over in silence
- [damaged-osd-loops](damaged-osd-loops.md): An OSD whose disk is damaged fails for ever
- [data-file-hides-named-error](data-file-hides-named-error.md): A data file pushed out a server's fatal message
- [data-file-splits-signature](data-file-splits-signature.md): Rows of a data file became signatures
- [data-races-share-signature](data-races-share-signature.md): All of Go's data races had one signature
- [data-row-excuses-defect](data-row-excuses-defect.md): A row of a data file excused a defect
- [database-tests-lenient](database-tests-lenient.md): Two tests of databases excused too much
- [datagram-hashes-differ](datagram-hashes-differ.md): One datagram had three hashes in the trace
- [date-step-stops-fleet](date-step-stops-fleet.md): A step of one keeper's date stopped a fleet that had a dead keeper
- [dead-claim-hides-backup](dead-claim-hides-backup.md): A dead master hid the backup on another LAN
- [dead-disk-called-serving](dead-disk-called-serving.md): A shelf whose disk had turned read-only was called serving
- [dead-keeper-stops-full-reads](dead-keeper-stops-full-reads.md): A dead keeper stopped reads from full ones
- [dead-name-locks-keepers-out](dead-name-locks-keepers-out.md): A dead keeper's name kept the others out
- [dead-nat-receives](dead-nat-receives.md): Fragments were shown as delivered to a NAT that had lost its power
- [dead-node-not-replaced](dead-node-not-replaced.md): A dead store node's copies are not made again, and a node that restarts waits for it (K15)
- [dead-write-lists-folder](dead-write-lists-folder.md): A write whose gateway died leaves its folder in listings
- [deadline-blames-driver](deadline-blames-driver.md): Deadline blames driver
- [debug-parks-elsewhere](debug-parks-elsewhere.md): `debug` parked a spin at another place than the run had
- [debugger-sees-stack-grow](debugger-sees-stack-grow.md): `debug` stopped twice at an instruction that made the stack grow
- [debugging-never-packs](debugging-never-packs.md): A run that fitted only when packed could not be looked into
- [default-buffers-skip-unix-sockets](default-buffers-skip-unix-sockets.md): The default buffers skipped Unix and netlink sockets
- [default-variable-names-lost-group](default-variable-names-lost-group.md): `shrink` couldn't leave out a host if a default variable named its group
- [defect-quotes-error](defect-quotes-error.md): A defect passed if its message quoted an error of the system
- [defect-shares-excuse](defect-shares-excuse.md): A defect shared the excuse of one like it
- [deferred-ring-guest-hung](deferred-ring-guest-hung.md): The guest `io_uring_rings` hung on Linux 6.18
- [deleted-files-stayed-in-memory](deleted-files-stayed-in-memory.md): The text of deleted files stayed in memory
- [deleted-store-leaves-traces](deleted-store-leaves-traces.md): A killed worker's trace outlasted its store
- [detach-trusts-layer](detach-trusts-layer.md): A sweep that detached didn't notice a changed file
- [detached-queue-lost](detached-queue-lost.md): A detached sweep stopped for good when its queue was lost
- [detached-screen-never-stops](detached-screen-never-stops.md): A detached sweep went on believing its screens
- [dht-hosts-alone](dht-hosts-alone.md): Three of twelve libtorrent hosts never learnt of a node: not our bug
- [diff-misses-discarded-data](diff-misses-discarded-data.md): `diff` called runs identical that moved different data (K76)
- [diff-prints-equal-lines](diff-prints-equal-lines.md): `diff` showed two equal lines as the difference
- [direct-read-cached](direct-read-cached.md): The device seemed to hold the pages that a failed sync had lost
- [direct-writes-atomic](direct-writes-atomic.md): No power cut landed inside a synchronous write
- [discarded-error-excuses-exit](discarded-error-excuses-exit.md): An error that went to `/dev/null` excused an exit
- [disconnect-owes-nothing](disconnect-owes-nothing.md): `SIOCOUTQ` was 0 after a disconnect
- [disguised-instruction](disguised-instruction.md): A disguised instruction in generated code reached the real processor
- [disguised-line-makes-ready](disguised-line-makes-ready.md): A process that repeated its old line, and would have said the same anew, was taken to be ready
- [disk-errors-blame-servers](disk-errors-blame-servers.md): Servers were blamed for refusing to start on a failing disk
- [disk-warning-excuses](disk-warning-excuses.md): A warning about the disk excused an unrelated end
- [dismissed-fork-blamed](dismissed-fork-blamed.md): Redis's saving child was blamed under dumb-init
- [diverged-run-never-whole](diverged-run-never-whole.md): A lost nondeterministic run kept a fleet from ever being whole
- [dlopen-wrong-origin](dlopen-wrong-origin.md): A library that was opened by its name was told a false path
- [dns-same-order](dns-same-order.md): Every host was given the same server first
- [doctor-dies-silently](doctor-dies-silently.md): `doctor` died of SIGXFSZ
- [dont-route-ignored](dont-route-ignored.md): `SO_DONTROUTE` reached hosts behind the gateway
- [dontunmap-leaves-hole](dontunmap-leaves-hole.md): `MREMAP_DONTUNMAP` unmapped a read-only installed file
- [dotnet-iret-stops-auto](dotnet-iret-stops-auto.md): A caught NullReferenceException stopped a counted .NET
- [dotted-name-unverifiable](dotted-name-unverifiable.md): A fleet whose names ended in a dot never started
- [double-free-excused](double-free-excused.md): A double free after a disk error passed
- [downed-link-keeps-neighbours](downed-link-keeps-neighbours.md): A link that went down kept its neighbours
- [downed-link-still-receives](downed-link-still-receives.md): A host whose link was down went on receiving
- [drill-deletes-original](drill-deletes-original.md): A deletion in a drill reached the real fleet
- [driver-lost-with-its-container](driver-lost-with-its-container.md): A sweep passed though its only driver never got to its end
- [driver-stays-in-2000](driver-stays-in-2000.md): Driver stays in 2000
- [dropped-strike-called-struck](dropped-strike-called-struck.md): A strike that the quiet period had dropped counted as struck
- [dual-stack-overhears-groups](dual-stack-overhears-groups.md): A dual-stack socket heard IPv4 groups that it had not joined
- [each-worker-reruns-each-failure](each-worker-reruns-each-failure.md): Each worker had each kind of failure run again
- [earlier-command-blamed](earlier-command-blamed.md): A script was blamed for the assertion of an earlier command
- [early-daemon-loses-words](early-daemon-loses-words.md): A daemon that failed long before its launcher exited lost its last words
- [early-death-taken-for-status](early-death-taken-for-status.md): A worker that died soon after its sign passed
- [early-listener-blamed](early-listener-blamed.md): Redis was blamed for refusing to start, if its sign was a port
- [early-signal-hangs-run](early-signal-hangs-run.md): A signal just after a run's start could leave it asleep
- [early-worker-misses-postponed](early-worker-misses-postponed.md): A worker that came during an election got no postponed seed
- [echo-made-too-early](echo-made-too-early.md): A terminal's echo was made too early, and lost its column
- [echoed-complaint-passes](echoed-complaint-passes.md): A subshell's echoed complaint passes
- [edge-guessed-the-receiver](edge-guessed-the-receiver.md): An edge with a bandwidth handed packets to the wrong host
- [edge-hides-partition-from-recall](edge-hides-partition-from-recall.md): Queued packets crossed a partition by way of an edge
- [emptied-bucket-stays-finished](emptied-bucket-stays-finished.md): Seeds stayed finished after their fleet's bucket was emptied
- [empty-cache-variable](empty-cache-variable.md): An empty `XDG_CACHE_HOME` made `./tidelock` the trusted cache
- [empty-grep-fails-client](empty-grep-fails-client.md): A `grep` that matched nothing failed a correct client
- [empty-version-args-dropped](empty-version-args-dropped.md): A written-out version lost its `args: []`
- [emulated-spin-is-slow](emulated-spin-is-slow.md): A spin loop with `rcpps`, `fsin` or `xgetbv` in generated code took seconds
- [emulated-timer-check](emulated-timer-check.md): The emulated Linux didn't boot on a busy machine
- [emulator-refuses-iret](emulator-refuses-iret.md): The test on an emulated processor failed by chance
- [encoded-prefixes-collide](encoded-prefixes-collide.md): The prefixes `a b` and `a%20b` were one store
- [env-file-differs](env-file-differs.md): Files of variables were read otherwise than by Compose
- [env-files-unchained](env-files-unchained.md): A service's later `env_file` didn't see the variables of an earlier one
- [equal-files-filled-the-disk](equal-files-filled-the-disk.md): Keeping equal files once ended a run on a nearly full disk
- [erlang-stepped](erlang-stepped.md): Most of Erlang's code was stepped
- [errno-of-zero](errno-of-zero.md): A filter's errno of zero was traced as a failure
- [error-queue-lacks-messages](error-queue-lacks-messages.md): The error queue gave no time, address or hop limit
- [error-taken-for-listing](error-taken-for-listing.md): A failed listing made every seed lost
- [errors-beside-two-mistakes](errors-beside-two-mistakes.md): Three more calls gave another error than Linux
- [escaped-quote-passes](escaped-quote-passes.md): A worker's assertion passed inside another exception's message
- [etcd-panic-blamed](etcd-panic-blamed.md): A keeper was blamed for quoting etcd's excused panic
- [exbibyte-volume-refused](exbibyte-volume-refused.md): A volume of `1Ei` was refused
- [excused-by-earlier-words](excused-by-earlier-words.md): An end was excused by words that were not its own
- [excused-spans-pass-reached](excused-spans-pass-reached.md): Spans that were excused or missed let a bound pass
- [exec-forgets-defect](exec-forgets-defect.md): A wrapper that execed after a defect hid it
- [exec-unseen-by-inotify](exec-unseen-by-inotify.md): Running a watched program gave no inotify event
- [exhausted-ports-stall-run](exhausted-ports-stall-run.md): A client without free ports stalled the run
- [exit-swallows-other-reports](exit-swallows-other-reports.md): An exit swallowed the reports before its last
- [exit-taken-for-launch](exit-taken-for-launch.md): A server's exit with 0 was taken for a launch
- [exits-cost-more-with-more-hosts](exits-cost-more-with-more-hosts.md): An exit cost more with each further host
- [expected-failure-fails-test](expected-failure-fails-test.md): `unittest.expectedFailure` failed a marked test
- [expired-key-is-outage](expired-key-is-outage.md): An expired key was taken for an outage
- [expired-loses-its-files](expired-loses-its-files.md): Expired runs became nondeterministic after a repair
- [expiry-rewrites-build](expiry-rewrites-build.md): Expiry failed on a full store
- [explain-blames-its-own-hold](explain-blames-its-own-hold.md): `explain` starred an innocent packet, when its own trials set off the bug
- [explain-blames-strike-beside-packet](explain-blames-strike-beside-packet.md): `explain` points at a harmless strike beside the packet that matters
- [explain-blind-to-orders](explain-blind-to-orders.md): `explain` could not take away an ordered fault
- [explain-denies-failure](explain-denies-failure.md): `explain` said that a run no longer fails, though it replays
- [explain-excerpt-astray](explain-excerpt-astray.md): `explain` found no excerpt for most stalls of Driftnet
- [explain-misses-delayed-fault](explain-misses-delayed-fault.md): `explain` missed a fault that landed after its cue
- [explain-misses-second-stall](explain-misses-second-stall.md): `explain` gave a time at which the packet had not been read
- [explain-never-held](explain-never-held.md): `explain` spoke of late packets that it had never held
- [explain-silent-on-time](explain-silent-on-time.md): `explain` left out a needed fault without a word
- [explain-stars-bystander](explain-stars-bystander.md): `explain` starred a host that had nothing to do with the failure
- [explain-stops-before-read](explain-stops-before-read.md): `explain` took a log line for the reading of a packet
- [explain-stops-early](explain-stops-early.md): `explain` took a failure that was put off for a rescue
- [explain-unproven-answers](explain-unproven-answers.md): `explain` and `shrink` named causes that no run had shown (K23)
- [failed-cat-daemon-passes](failed-cat-daemon-passes.md): A closed stdout excused a filter
- [failed-disk-keeper-not-skipped](failed-disk-keeper-not-skipped.md): `--without` didn't skip a keeper whose disk had failed
- [failed-disk-shelf-cannot-start](failed-disk-shelf-cannot-start.md): A shelf couldn't start on a disk that had failed
- [failed-flush-hides-traceback](failed-flush-hides-traceback.md): Python's status 120 hid its traceback
- [failed-hook-restarts-without-end](failed-hook-restarts-without-end.md): A failing `postStart` hook restarts its container without a pause
- [failed-read-passes](failed-read-passes.md): `no_lost_writes` passed when the final read failed
- [failed-slow-sync-loses-later-writes](failed-slow-sync-loses-later-writes.md): A slow sync that failed lost later writes too
- [failed-sync-frees-code](failed-sync-frees-code.md): A failed sync let code run unswept
- [failed-sync-sealed](failed-sync-sealed.md): A frame whose sync had failed was sealed as durable
- [failed-write-unseen](failed-write-unseen.md): A run with many files could be called stored after a write had failed
- [fallback-nameserver-refused](fallback-nameserver-refused.md): An outside fallback name server was refused
- [far-neighbour-stops](far-neighbour-stops.md): A constructor that opened its neighbour in a directory with a long name stopped the run
- [fault-draws-follow-neighbour](fault-draws-follow-neighbour.md): Removing one fault moved another's strikes
- [fault-in-fence](fault-in-fence.md): A fault in a fence was reported in the trampolines
- [fault-in-trampoline](fault-in-trampoline.md): A fault just before a call had another address under gdb
- [fault-misses-linked-files](fault-misses-linked-files.md): A fault's `files` never matched through a symbolic link
- [fault-never-struck](fault-never-struck.md): A listed fault that never struck passed in silence
- [faults-never-strike](faults-never-strike.md): An unrelated slow queue put all faults off past the end
- [fence-stops-unwinding](fence-stops-unwinding.md): A signal found a fenced loop in a trampoline
- [fenced-spin-freezes](fenced-spin-freezes.md): A spin with a fence was never parked
- [fetch-brands-expired-seed](fetch-brands-expired-seed.md): A reader's `fetch` made an expired seed nondeterministic
- [fetch-past-end-of-file](fetch-past-end-of-file.md): A jump past the end of a file raised the wrong signal
- [fetch-runs-programs](fetch-runs-programs.md): `fetch` runs a stranger's programs
- [fetched-run-tests-guess](fetched-run-tests-guess.md): A fetched run told its store whether a guess at a file was right
- [file-code-unlike-in-cache](file-code-unlike-in-cache.md): Code from a file did something else when generated code had called it
- [file-operand-panics](file-operand-panics.md): A prepared file's text was taken for a width
- [file-size-limit-misnamed](file-size-limit-misnamed.md): A large `ulimit -f` was reported as a lack of memory
- [filter-ignores-source-rule](filter-ignores-source-rule.md): The reverse path filter ignored rules by source
- [filter-misses-clock](filter-misses-clock.md): A `seccomp` filter never saw a read of the clock (K27)
- [filtered-server-cannot-give-up](filtered-server-cannot-give-up.md): A server behind a filter was blamed for giving up
- [final-reads-disagree-passes](final-reads-disagree-passes.md): Of two final reads at once, only one was judged
- [finally-hides-lookup](finally-hides-lookup.md): A cleanup that failed hid the failed lookup beside it
- [finished-before-synced](finished-before-synced.md): A seed was reported before its record was synced
- [finished-job-reruns-step](finished-job-reruns-step.md): A step was run again for a background job that had done its work
- [finished-order-stands](finished-order-stands.md): A finished order stood for good
- [firewall-hits-wrong-holder](firewall-hits-wrong-holder.md): A firewall against the old master dropped the new one's packets
- [firewall-leaks](firewall-leaks.md): A firewall let in what was already queued
- [firewall-stalls-store](firewall-stalls-store.md): A firewall on only Ceph's ports between two nodes stalled writes
- [first-run-never-remade](first-run-never-remade.md): An interrupted sweep's first run was never made again
- [first-runs-unconfirmed](first-runs-unconfirmed.md): A small sweep ran no seed twice
- [first-seed-outlasted-by-rebuild](first-seed-outlasted-by-rebuild.md): A file that stayed away for the whole first seed failed a sweep
- [first-variant-taken](first-variant-taken.md): First variant taken
- [fleet-corners](fleet-corners.md): Small faults in the commands for sweeps and fleets
- [fleet-hunt-ignores-core-time](fleet-hunt-ignores-core-time.md): A hunt on a fleet never ended beside a looping seed
- [fleet-hunt-overspends](fleet-hunt-overspends.md): A hunt on a fleet spent many times its core time
- [fnstenv-taken-for-number](fnstenv-taken-for-number.md): An `fnstenv` whose displacement was a multiple of 65,536 ran natively
- [folder-kind-stops-a-run](folder-kind-stops-a-run.md): A second `test -d` of a shared folder stopped a run
- [folder-walker-voids-runs](folder-walker-voids-runs.md): A `du` beside a checker left its run without a result
- [follow-ignores-ipv6-fragments](follow-ignores-ipv6-fragments.md): `trace follow` didn't see IPv6's fragments
- [foreign-disk-wins](foreign-disk-wins.md): A disk from an earlier store of the same plan could replace the present store
- [foreign-worker-cache](foreign-worker-cache.md): Another user could own a worker's scratch folder
- [forged-output-lines](forged-output-lines.md): A stranger's names could forge lines of output
- [fork-advice-skips-chaos](fork-advice-skips-chaos.md): A hunt advised a fork that came after all chaos
- [fork-after-the-end](fork-after-the-end.md): A sweep passed whose runs all ended before their fork
- [fork-freezes-seed-placeholder](fork-freezes-seed-placeholder.md): A fork gave every seed the same `{seed}`
- [fork-freezes-wiped-host](fork-freezes-wiped-host.md): A forked hunt wiped the same replica in every seed
- [fork-freezes-workload](fork-freezes-workload.md): After a fork, every seed made the same operations
- [forked-comparison-claims-noise](forked-comparison-claims-noise.md): A comparison of forks called noise a difference
- [forked-store-dies](forked-store-dies.md): Five store nodes forked their history, and never answered again
- [forks-multiply-memory-limit](forks-multiply-memory-limit.md): Forks and untouched memory broke a container's limit
- [forks-order-alike](forks-order-alike.md): All the seeds of a fork ordered the same faults
- [forward-breaks-connections](forward-breaks-connections.md): Connections broke when a NAT's forward came or went
- [forwarded-signal-loses-grace](forwarded-signal-loses-grace.md): A server to which its script forwarded `SIGTERM` lost its grace
- [forwarded-signal-unjudged](forwarded-signal-unjudged.md): A server's answer to a forwarded signal wasn't judged
- [four-socket-corners](four-socket-corners.md): Four small differences of sockets from Linux's
- [fourth-outcome](fourth-outcome.md): `results --json` gave an outcome that scripts don't know
- [freed-room-hides-excess](freed-room-hides-excess.md): Freed room hid what scattered stores had overdrawn
- [full-blocks-reads](full-blocks-reads.md): Writes that waited on a full store stopped all reads
- [full-bucket-is-whole](full-bucket-is-whole.md): A fleet whose bucket took no writes was called whole
- [full-disk-blamed](full-disk-blamed.md): A server that saw no room and stopped was blamed
- [full-disk-never-tears](full-disk-never-tears.md): A disk that filled up never cut a write short
- [full-disk-overwrite](full-disk-overwrite.md): A full disk refused to overwrite an installed file
- [full-disk-passes-checker](full-disk-passes-checker.md): A checker on a full disk passed a wrong run
- [full-disk-unpacks-for-good](full-disk-unpacks-for-good.md): A full disk was remembered as a trait of the program
- [full-file-system-loses-writes](full-file-system-loses-writes.md): A store on full file systems confirmed writes, and then lacked them
- [full-keeper-stops-repairs](full-keeper-stops-repairs.md): An elected keeper with a full disk mended no blob
- [full-keepers-block-reads](full-keepers-block-reads.md): Full keepers answered no read
- [full-keepers-hide-added-shelves](full-keepers-hide-added-shelves.md): Full keepers hid the shelves that a client's plan lacked
- [full-pipe-ends-catching-up](full-pipe-ends-catching-up.md): A poller that filled a pipe while it caught up stopped the run
- [full-restart-stuck](full-restart-stuck.md): A full store that was restarted never served again
- [full-shelf-called-failing](full-shelf-called-failing.md): The status didn't tell a full shelf from a failing one
- [full-shelf-cannot-restart](full-shelf-cannot-restart.md): A shelf couldn't start on a full or read-only disk
- [full-spill-blames-seed](full-spill-blames-seed.md): A full disk under a mapped file was counted against the seed
- [full-worker-fails-checker](full-worker-fails-checker.md): A nearly full worker failed seeds through their checker
- [futex-wake-lost](futex-wake-lost.md): A futex in an installed file lost its wake-up
- [future-stream-wins](future-stream-wins.md): A queue from a clock that was ahead could always win
- [fuzz-claim-stale](fuzz-claim-stale.md): The promise about bad input rested on old fuzzing (K70)
- [fuzzer-fails-at-named-stop](fuzzer-fails-at-named-stop.md): The mutator of calls took a documented stop for a failure
- [fuzzers-rounds-pass-for-servers](fuzzers-rounds-pass-for-servers.md): A fuzzer's rounds passed for servers
- [gate-port-starved](gate-port-starved.md): A few idle connections silenced a store node
- [gate-test-race](gate-test-race.md): A test of the gate raced with the nodes that it watched (K46)
- [gdb-loses-read-debug-file](gdb-loses-read-debug-file.md): gdb missed a debug file among the run's inputs
- [gdb-prints-controls](gdb-prints-controls.md): gdb sent a stranger's control characters to the terminal (K86)
- [gdb-reads-old-image](gdb-reads-old-image.md): gdb read the old image's program
- [gdb-reads-replaced-program](gdb-reads-replaced-program.md): gdb read the program that used to have the path
- [gdb-without-xml](gdb-without-xml.md): A gdb with no XML parser showed values from the file
- [generated-name-drops-job](generated-name-drops-job.md): Generated name drops job
- [generated-rdrand](generated-rdrand.md): `rdrand` in generated code reached the real processor
- [generated-x87-state](generated-x87-state.md): `fnstenv` and segment loads in generated code ran natively
- [give-up-stops-fleet](give-up-stops-fleet.md): `--give-up` stopped the fleet
- [given-up-attempt-inputs](given-up-attempt-inputs.md): A packed run listed inputs that only a given-up attempt had read
- [given-up-costs-nothing](given-up-costs-nothing.md): `cpu_s` left out a packed attempt that was given up
- [given-up-journal-missed-again](given-up-journal-missed-again.md): A journal that was given up was missed again
- [given-up-result-called-rollback](given-up-result-called-rollback.md): A result that was given up was called a rollback
- [go-copier-blamed](go-copier-blamed.md): A program with Go's race detector was blamed for a sanitizer's lines that it copied
- [go-handler-panic-named-by-client](go-handler-panic-named-by-client.md): A panic in a handler of Go's was named by its client
- [go-race-passes](go-race-passes.md): A finding of Go's race detector passed
- [go-signal-excuses-dead-daemon](go-signal-excuses-dead-daemon.md): The excuse for Redis's saving child covers a failed daemon
- [go-stack-hides-fatal-line](go-stack-hides-fatal-line.md): Go's stack hid the fatal line before it
- [graph-attribute-ignored](graph-attribute-ignored.md): A graph's unknown attributes were skipped
- [graph-changes-defaults](graph-changes-defaults.md): A graph switched a scenario to Shadow's defaults
- [graph-limit-unreachable](graph-limit-unreachable.md): The 10,000 graph nodes that are allowed didn't fit
- [grep-of-sign-taken-for-server](grep-of-sign-taken-for-server.md): A grep of the log was taken for the server
- [group-limit-not-obeyed](group-limit-not-obeyed.md): A socket could join any number of IPv4 groups
- [growing-log-stops-pytest](growing-log-stops-pytest.md): A growing log stopped a marked test
- [guests-need-newer-linux](guests-need-newer-linux.md): Two conformance guests failed in a container, and on Linux before 6.7
- [guide-test-misses-other-failure](guide-test-misses-other-failure.md): The test of the guide failed if the hunt met the guide's second problem
- [half-credentials-use-instance](half-credentials-use-instance.md): Half a role's variables fell back to the instance's role
- [half-deleted-receipts](half-deleted-receipts.md): A client kept no receipts after its folder was half deleted
- [half-met-monitor](half-met-monitor.md): An OSD waited for a monitor that was paused in their handshake
- [halted-daemon-blamed](halted-daemon-blamed.md): A daemon was blamed for time in which a disk fault kept it down
- [handled-at-top-blamed](handled-at-top-blamed.md): An exception that was handled at the top was blamed
- [handled-stack-elsewhere-blamed](handled-stack-elsewhere-blamed.md): A stack in a reply, or bad input in a log file, kept a later exit from passing
- [handled-traceback-blamed](handled-traceback-blamed.md): A handled exception was taken for the reason of a later exit
- [handler-logs-elsewhere](handler-logs-elsewhere.md): A defect passed if a handler in Java logged it only to a file
- [handler-raises-another](handler-raises-another.md): A handler's own exception or status hid the defect that it printed
- [handover-in-memory-is-late](handover-in-memory-is-late.md): Spinning handovers that showed only in memory were late
- [handover-in-vectors-is-late](handover-in-vectors-is-late.md): Handovers that showed only in a vector register were late
- [handover-job-passes](handover-job-passes.md): A job that handed over by spinning was too slow to fail
- [hang-up-spares-job](hang-up-spares-job.md): A job outlived the terminal that had hung up
- [harmless-sharing-stops-run](harmless-sharing-stops-run.md): Harmless sharing stopped a run
- [heal-widens-partition](heal-widens-partition.md): A heal widened a partition
- [healed-hold-borrows-evidence](healed-hold-borrows-evidence.md): A healed fault counted as struck by a later one's packet
- [healthy-seed-set-aside](healthy-seed-set-aside.md): Machines that died as often as a run ends got a healthy seed set aside
- [healthy-set-aside](healthy-set-aside.md): A healthy seed was set aside because workers died of other things
- [held-pace-outlasts-slow-link](held-pace-outlasts-slow-link.md): A briefly slow link during a hold blocked a socket for seconds
- [held-packets-escape-hold](held-packets-escape-hold.md): Packets left one hold in the middle of another
- [held-packets-shown-delivered](held-packets-shown-delivered.md): Held packets that a power cut lost were shown as delivered
- [held-write-fails](held-write-fails.md): An OSD confirmed a write that seccomp had made fail
- [helm-chart-moved-to-exporters-namespace](helm-chart-moved-to-exporters-namespace.md): A chart moved to its exporter's namespace
- [helm-objects-lose-namespace](helm-objects-lose-namespace.md): A chart's objects fell into two namespaces
- [hidden-defect-excused](hidden-defect-excused.md): A defect was excused if its report was redirected
- [history-check-waits](history-check-waits.md): The history check waits for a whole store before it empties a disk (K58)
- [history-floats-misread](history-floats-misread.md): Two spellings of a double were different values
- [history-line-skipped](history-line-skipped.md): An operation amid other output was dropped from the history
- [history-search-stalls](history-search-stalls.md): The search of a history could take minutes, and ignored SIGTERM
- [hold-starves-other-peers](hold-starves-other-peers.md): A hold on one peer stopped a socket's datagrams to the others
- [holes-take-hours](holes-take-hours.md): Holes took hours to check (K21)
- [home-far-from-its-router](home-far-from-its-router.md): A host lay an ocean away from its own NAT
- [hooks-of-one-weight-race](hooks-of-one-weight-race.md): Hooks of one weight race
- [hung-after-restart-passes-liveness](hung-after-restart-passes-liveness.md): A server that hung after its restart passed
- [hung-command-passes](hung-command-passes.md): A test command that hung passed
- [hung-disk-spares-reads](hung-disk-spares-reads.md): A hung disk served reads that no cache could have had
- [hung-disk-stalls-store](hung-disk-stalls-store.md): One hung disk stopped all writes of the store
- [hung-driver-passes-beside-eventually](hung-driver-passes-beside-eventually.md): A driver that hung now and then passed beside an `eventually_`
- [hung-keeper-not-skipped](hung-keeper-not-skipped.md): `--without` didn't skip a keeper whose disk hung
- [hung-keeper-takes-upload](hung-keeper-takes-upload.md): A sweep waited for ever on a keeper whose disk hung
- [hung-shelf-not-replaced](hung-shelf-not-replaced.md): A shelf whose disk hung was not replaced
- [hunt-billed-for-others](hunt-billed-for-others.md): A hunt paid for other sweeps, and passed after a few runs
- [hunt-charged-others-cpu](hunt-charged-others-cpu.md): A hunt was charged for other users' jobs
- [hunt-drops-crashed-run](hunt-drops-crashed-run.md): A hunt drops a costly run, crash and all
- [hunt-drops-failure](hunt-drops-failure.md): A hunt stored a failure, and exited with 0
- [hunt-drops-faults](hunt-drops-faults.md): A hunt dropped the scenario's own faults
- [hunt-drops-seen-failure](hunt-drops-seen-failure.md): A hunt drops a run that has already failed
- [hunt-ends-detached](hunt-ends-detached.md): A hunt that ended deleted a detached sweep's jobs
- [hunt-exit-status](hunt-exit-status.md): A hunt exited with 0 after failures, and with 1 after none
- [hunt-forgets-lost](hunt-forgets-lost.md): A resumed hunt forgot the runs that were set aside
- [hunt-is-silent-on-excused-failures](hunt-is-silent-on-excused-failures.md): A hunt didn't name what it had let pass
- [hunt-moves-date](hunt-moves-date.md): A hunt put off the jump that sets the date
- [hunt-never-begins](hunt-never-begins.md): Chaos waited for a spare that never started
- [hunt-never-recovers](hunt-never-recovers.md): A hunt never recovers from a machine that was too small
- [hunt-overspends](hunt-overspends.md): Runs without a result cost a hunt nothing
- [hunt-passes-hung-seed](hunt-passes-hung-seed.md): A hunt passes over a seed that hangs
- [hunt-passes-unmet-sometimes](hunt-passes-unmet-sometimes.md): A hunt passed though no run met a `sometimes` assertion
- [hunt-skips-trigger](hunt-skips-trigger.md): A hunt skipped a fault whose line came early
- [hunt-waits-for-dead-hunts-rerun](hunt-waits-for-dead-hunts-rerun.md): A hunt waited for ever for the rerun of a hunt that had died
- [idle-fault-called-struck](idle-fault-called-struck.md): Faults that met nothing counted as struck
- [idle-network-fault-called-struck](idle-network-fault-called-struck.md): Faults of the network counted as struck though no packet met them
- [idle-service-refused](idle-service-refused.md): A service with no replicas was refused
- [idle-spinlock-never-rests](idle-spinlock-never-rests.md): Idle threads on one spinlock retried each other for ever
- [idle-stop-hook-refuses-file](idle-stop-hook-refuses-file.md): A hook that never ran got its file refused
- [idle-ticket-lock-never-rests](idle-ticket-lock-never-rests.md): Idle threads on a ticket lock never come to rest
- [ignored-exception-runs-on](ignored-exception-runs-on.md): A harmless "Exception ignored" got a handled exception blamed
- [ignored-relocation-hides-newline](ignored-relocation-hides-newline.md): A relocation that gdb ignores hid a newline from the cleaning
- [ignored-signal-ends-service](ignored-signal-ends-service.md): An ignored signal was taken to have ended a service
- [image-names-file](image-names-file.md): An image's own command showed it a file of the project
- [image-run-writable](image-run-writable.md): An image's `/run` was writable by all, and it got a `/var/tmp` that it lacked
- [image-upgrade-drops-logs](image-upgrade-drops-logs.md): A new image lost the old one's kept files
- [image-upgrade-skips-steps](image-upgrade-skips-steps.md): A new image's steps never ran
- [image-uploads-file](image-uploads-file.md): An image's `PATH` made a sweep upload any file
- [import-drops-options](import-drops-options.md): `import` still dropped some things in silence
- [import-drops-silently](import-drops-silently.md): `import` changed four things in silence
- [import-hides-sharing](import-hides-sharing.md): `import` didn't name all that stops being shared
- [import-omissions-pass](import-omissions-pass.md): Runs passed though an omission had changed them
- [import-pulls-by-default](import-pulls-by-default.md): A stranger's file could send secrets to a registry
- [import-takes-other-tag](import-takes-other-tag.md): `import` took an image with another tag, and said nothing
- [impossible-pattern-accepted](impossible-pattern-accepted.md): A pattern with `$` before a class or a group was accepted
- [incoming-delay-not-shown](incoming-delay-not-shown.md): The trace didn't show the delay of an incoming packet
- [incoming-latency-drops](incoming-latency-drops.md): Added latency dropped incoming packets
- [incomplete-credentials-ask-metadata](incomplete-credentials-ask-metadata.md): Incomplete `AWS_` variables would have led to the metadata service
- [indented-error-unheard](indented-error-unheard.md): An indenting logger's errors were taken for frames
- [inflated-memory-refuses-workers](inflated-memory-refuses-workers.md): An estimate of memory refused a sweep that would have fitted
- [init-cannot-seed-volume](init-cannot-seed-volume.md): An init container could not seed a volume
- [init-open-to-all](init-open-to-all.md): Any user could look inside process 1
- [injected-sigbus-fails-run](injected-sigbus-fails-run.md): A process was blamed for the SIGBUS of a `disk_full` fault
- [install-restarts-cut-off-keeper](install-restarts-cut-off-keeper.md): `fleet install` restarted a keeper whose vote was needed
- [installation-lost](installation-lost.md): A power cut took back a server's installation
- [installed-hard-links-split](installed-hard-links-split.md): Installed hard links were separate files
- [installed-link-hides-shared-change](installed-link-hides-shared-change.md): An installed hard link hid a change in a shared volume
- [installed-private-map-stale](installed-private-map-stale.md): A writable private mapping of an installed file missed a later write
- [installed-worker-cannot-run-checkers](installed-worker-cannot-run-checkers.md): An installed worker could not run checkers under systemd 257
- [instant-daemon-stays-down](instant-daemon-stays-down.md): A server that gave up while bash ran only builtins stayed down
- [instant-restart-skips-recovery](instant-restart-skips-recovery.md): A start in the instant of the first readiness was never judged
- [ip-block-misses-name-server](ip-block-misses-name-server.md): An `ipBlock` for the name server admitted no lookup
- [java-catalog-unread](java-catalog-unread.md): Java's catalog wasn't read
- [javas-redirected-report-passes](javas-redirected-report-passes.md): Java's uncaught assertion passed after `System.setErr`
- [job-beside-spinner](job-beside-spinner.md): A job passed before its failure if something spun beside it
- [job-cut-before-deadline](job-cut-before-deadline.md): A Job was failed before its deadline
- [job-fails-before-first-probe](job-fails-before-first-probe.md): A Job failed the run before its server was ready
- [job-outlasts-budget](job-outlasts-budget.md): A daemon's job that worked for longer than `cpu_budget` was taken for a wait
- [job-outlasts-credit](job-outlasts-credit.md): A job of over 20 million polls was taken for a wait
- [joined-mounts-go-astray](joined-mounts-go-astray.md): A joined service's mounts could land in the first service's files
- [joined-service-lacks-scenario](joined-service-lacks-scenario.md): A joined service had no `/scenario`
- [joined-services-cross-networks](joined-services-cross-networks.md): Joined services could talk across `networks`, and pass
- [joiner-starts-doomed-etcd](joiner-starts-doomed-etcd.md): A keeper started an etcd that was bound to exit
- [journal-and-definition-stop-repair](journal-and-definition-stop-repair.md): A damaged journal and a damaged definition stopped each other's repair
- [journalless-shelf-unsynced](journalless-shelf-unsynced.md): A shelf on ext4 with no journal lost confirmed copies
- [junit-command-lost-store](junit-command-lost-store.md): The commands in the script's JUnit file named a deleted store
- [jvm-misses-memory-limit](jvm-misses-memory-limit.md): A JVM didn't see its container's limit
- [keep-pattern-never-matches](keep-pattern-never-matches.md): A `--keep` that could match nothing was accepted
- [keep-stores-inits-copy](keep-stores-inits-copy.md): A checker got an init container's copy
- [keepalive-acknowledges](keepalive-acknowledges.md): A keepalive acknowledged data, and so slowed a stream for hours
- [keeper-date-ends-workers](keeper-date-ends-workers.md): One keeper's wrong date ended the workers
- [keeper-etcd-loops](keeper-etcd-loops.md): A keeper with an older etcd tried to join for ever
- [keeper-in-memory](keeper-in-memory.md): A keeper accepted a folder in memory
- [keeper-link-loses-runs](keeper-link-loses-runs.md): A bad link to the elected keeper had every copy recorded as lost
- [keeper-memory-restored](keeper-memory-restored.md): A keeper whose memory goes back with no clock to show it can deny a fact
- [keeper-waits-for-dead](keeper-waits-for-dead.md): Of three keepers, one that restarts waits for a dead one
- [kept-head-keeps-old-files](kept-head-keeps-old-files.md): A worker stored runs of an old file in a store that had kept only its head
- [kept-task-passes](kept-task-passes.md): A failed task that is kept passes
- [kernel-buffer-ring](kernel-buffer-ring.md): A ring of buffers in the kernel's memory could not be mapped
- [kill-hits-nothing](kill-hits-nothing.md): A kill that found no process counted as struck
- [kill-spares-wrapped-server](kill-spares-wrapped-server.md): A kill spared a server behind a script
- [killed-assertion-blamed](killed-assertion-blamed.md): A true assertion that a kill cut in two failed the run
- [killed-call-not-traced](killed-call-not-traced.md): A call that waited when its thread was ended was missing from the trace
- [killed-command-no-excuse](killed-command-no-excuse.md): A harmless assertion left its wrapper's run undecided
- [killed-confirmation-blames-kind](killed-confirmation-blames-kind.md): A guest that was killed during its confirmation had its kind unpacked for good
- [killed-for-untouched-memory](killed-for-untouched-memory.md): A process was killed for memory that Linux doesn't charge
- [killed-guest-blames-seed](killed-guest-blames-seed.md): A guest that was killed for its memory was counted against the seed
- [killed-helper-blamed-under-chaos](killed-helper-blamed-under-chaos.md): A helper that was slow to obey was blamed
- [killed-process-stores-on](killed-process-stores-on.md): A process that was killed for memory ran on until its next call
- [killed-pull-leaves-draft](killed-pull-leaves-draft.md): Killed pull leaves draft
- [killed-snapshot-stays](killed-snapshot-stays.md): A killed run left its unfinished snapshot in the cache
- [killed-submitter-loses-freed-input](killed-submitter-loses-freed-input.md): A killed submitter could leave a store without an input
- [known-anomaly-hides-one-at-its-key](known-anomaly-hides-one-at-its-key.md): A known anomaly hid another at its key
- [known-crash-excuses-any-hang](known-crash-excuses-any-hang.md): One known crash excused every hang
- [known-cycle-hides-another](known-cycle-hides-another.md): A known anomaly of transactions hid another
- [known-doubt-excuses-every-run](known-doubt-excuses-every-run.md): A server that answered no read passed the night
- [known-hash-read](known-hash-read.md): Whoever knew the hash of a file could have it sent (K21)
- [known-issues-empty](known-issues-empty.md): The known issues list nothing
- [known-reports-hide-another](known-reports-hide-another.md): Sixteen known reports hid a new one
- [kubelet-differs](kubelet-differs.md): Four pods passed that fail under the kubelet
- [kubernetes-liveness](kubernetes-liveness.md): Kubernetes liveness
- [kubernetes-unready-pods](kubernetes-unready-pods.md): Kubernetes unready pods
- [lag-forgotten](lag-forgotten.md): Time lost to slowed polls was forgotten, unless the same process still polled at the end
- [lag-stays-with-poller](lag-stays-with-poller.md): A poller's lag hid another host's failure
- [landing-pad-in-doubt](landing-pad-in-doubt.md): Rust's landing pads put pages of ordinary programs in doubt
- [lapsed-hold-never-returns](lapsed-hold-never-returns.md): A paused submitter lost its hold for good
- [large-fact-swells-keepers](large-fact-swells-keepers.md): A worker's references to one large fact swelled the keepers
- [large-fact-unrepairable](large-fact-unrepairable.md): A long list of files could not be repaired
- [large-facts-multiply](large-facts-multiply.md): References to one large fact multiplied a reader's memory
- [large-input-kills-sweep](large-input-kills-sweep.md): A large input got a sweep killed where a plain run fitted
- [large-may-fail-is-quadratic](large-may-fail-is-quadratic.md): Chaos in a large group cost the square of the group
- [large-orders-unseat-keeper](large-orders-unseat-keeper.md): A few large orders unseated every keeper that was elected
- [large-result-stops-store](large-result-stops-store.md): One rotten byte in a large result stopped a whole store
- [large-sectors-cover-snapshot](large-sectors-cover-snapshot.md): A device with sectors of 4 KiB went back to a snapshot unnoticed
- [large-seed-rounded](large-seed-rounded.md): The recipes for CI lost the failing run if the build's number was large
- [late-close-fails-trial](late-close-fails-trial.md): A node now and then took its file system for one that can't be watched
- [late-end-excuses-missed-span](late-end-excuses-missed-span.md): A host that got a message after its reboot was excused for having missed it
- [late-entry-reorders-triggers](late-entry-reorders-triggers.md): A later entry swapped two earlier faults
- [late-file-mixes-builds](late-file-mixes-builds.md): A late seed could read a file of a newer build
- [late-goodbye-hides-disk-error](late-goodbye-hides-disk-error.md): A server that took 200 ms to give up was blamed
- [late-history-blamed](late-history-blamed.md): A history that reached the output late, and not through `tee` or `cat`, could blame a correct store
- [late-image-times](late-image-times.md): An image's times after 2242 became zero
- [late-link-followed](late-link-followed.md): A link that was put in a store during a sweep was followed
- [late-parent-blamed](late-parent-blamed.md): A parent that shut down slowly was blamed for not naming the error
- [late-process-changes-past](late-process-changes-past.md): A late process changed when an earlier job ended
- [late-quitter-stays-down](late-quitter-stays-down.md): A background server that gave up with 0 after the fault stayed down
- [late-recovery-passes](late-recovery-passes.md): A late recovery passed its `recovery_time`
- [late-result-ignored](late-result-ignored.md): A sweep threw away a late result that disagreed
- [latency-entry-moves-losses](latency-entry-moves-losses.md): Removing an entry that slowed links moved the losses of another
- [later-etcd-accepted](later-etcd-accepted.md): A keeper took an etcd that it wasn't made for
- [later-lines-lack-evidence](later-lines-lack-evidence.md): Only the first line of a message was evidence
- [later-spans-unmeasured](later-spans-unmeasured.md): Only the first span with an id was measured
- [later-stop-forgets-zombie](later-stop-forgets-zombie.md): A later fault excused a server that had long been dead
- [layer-asks-any-work](layer-asks-any-work.md): A forged layer could ask for any number of runs
- [layer-names-seed](layer-names-seed.md): A store's writer could choose a seed that your machine ran
- [layout-link-escapes](layout-link-escapes.md): A link in an OCI layout showed an image the machine's root
- [lent-page-after-fork](lent-page-after-fork.md): The reader of a pipe saw the first store after a `fork` into a lent page
- [lent-page-corners](lent-page-corners.md): Two corners of the pages that `vmsplice` lends
- [lent-page-stop-moves](lent-page-stop-moves.md): The stop for a changed lent page depended on the horizon
- [lent-page-unmasks-line](lent-page-unmasks-line.md): A line that `sendfile` had read was not masked
- [lent-page-untouched](lent-page-untouched.md): The reader of a pipe saw a store into a page that was untouched when `vmsplice` lent it
- [libraft-not-blamed-falsely](libraft-not-blamed-falsely.md): Three kinds of libraft's failures might have been false blames: they are its own (K31)
- [library-forges-line](library-forges-line.md): A newline in a name that gdb took from a process's memory forged a line
- [library-frame-names-crash](library-frame-names-crash.md): Crashes in a standard library shared one signature
- [library-report-passes](library-report-passes.md): A defect passed if a library that we didn't know printed it and went on
- [liburing-rerun](liburing-rerun.md): liburing's tests, and thousands of reads on one pipe
- [like-calls-fixed](like-calls-fixed.md): `hunt --like` called an unchanged program fixed
- [like-calls-idle-strike-fixed](like-calls-idle-strike-fixed.md): `hunt --like` called a race fixed that its strike no longer met
- [like-calls-livelock-fixed](like-calls-livelock-fixed.md): `hunt --like` calls a livelock fixed
- [like-calls-unfixed-hang-fixed](like-calls-unfixed-hang-fixed.md): `hunt --like` called a hang fixed whose kill no longer struck
- [like-counts-undecided](like-counts-undecided.md): `hunt --like` called a bug fixed on trials that were all undecided
- [like-fixed-by-known-crash](like-fixed-by-known-crash.md): A known crash made another bug look fixed
- [like-fixed-by-one-start](like-fixed-by-one-start.md): `hunt --like --fork-at` called an unchanged bug fixed
- [like-fixed-despite-failures](like-fixed-despite-failures.md): `hunt --like` says "fixed" while trials fail
- [like-fixed-unstruck](like-fixed-unstruck.md): `hunt --like` says "fixed" though the fault never struck
- [like-fixed-without-chaos](like-fixed-without-chaos.md): `hunt --like` called a bug fixed on trials with no fault
- [like-ignores-failure-in-store](like-ignores-failure-in-store.md): `hunt --like` ignored a failure in its store
- [like-ignores-lost](like-ignores-lost.md): `hunt --like` left out the trials that never ended
- [like-never-calls-hang-fixed](like-never-calls-hang-fixed.md): `hunt --like` never called a hang fixed
- [like-unlists-known-failure](like-unlists-known-failure.md): `hunt --like` took a known failure for the bug
- [line-appended-to-lent-page](line-appended-to-lent-page.md): A line that was appended into a spliced page made a hung server pass
- [line-kept-in-names](line-kept-in-names.md): An old line that was kept in a name, a time or the environment made a server ready
- [line-overwrites-lent-page](line-overwrites-lent-page.md): A line that overwrote a spliced page made a hung server pass
- [link-excuses-other-thread](link-excuses-other-thread.md): One thread's chain of exceptions excused another thread's defect
- [linked-copy-shares-queue](linked-copy-shares-queue.md): A copy of a store that was made of hard links shared the original's queue
- [linked-file-outside-mixes-builds](linked-file-outside-mixes-builds.md): A linked file outside the scenario's folder could be overwritten during a sweep
- [linked-file-stops-sweep](linked-file-stops-sweep.md): A hard link to an unchanged file stopped a sweep
- [linked-input-walks-disk](linked-input-walks-disk.md): A backup's link to an installed file became an input
- [linked-upgrade-mixes-builds](linked-upgrade-mixes-builds.md): A version that was linked into place mixed two builds
- [linked-write-sigpipe](linked-write-sigpipe.md): A write that was linked behind a worker's request raised `SIGPIPE`
- [linked-write-unseen](linked-write-unseen.md): An io_uring request didn't see an earlier one's write in a mapping
- [links-differ-by-fstat](links-differ-by-fstat.md): Hard links that are compared only by `fstat` look like two files
- [listener-stands-in-for-server](listener-stands-in-for-server.md): A helper that listened stood in for the server
- [live-restore-refuses-inputs](live-restore-refuses-inputs.md): A backup that was restored over running keepers stopped new sweeps
- [loan-ended-early](loan-ended-early.md): A page's loan to a pipe ended at `mremap`, and at a `fork` that left the page out
- [local-run-has-zeros](local-run-has-zeros.md): A local run stored zeros for a file's old bytes
- [locked-pages-not-resident](locked-pages-not-resident.md): Locked pages were not resident, and moved ones counted twice
- [log-behind-link](log-behind-link.md): A directory of logs that became a link was no longer followed
- [log-holes-written](log-holes-written.md): The holes of a file that became a log were stored as output
- [log-line-split](log-line-split.md): A line of a log that a failing process began was matched only as two halves
- [logged-error-excuses-exit](logged-error-excuses-exit.md): An error that a script sent to a file excused its silent exit
- [logged-panic-blamed](logged-panic-blamed.md): etcd was blamed for giving up on a full disk
- [logged-retry-fails-test](logged-retry-fails-test.md): A logged retry failed a marked test
- [logging-poller-freezes](logging-poller-freezes.md): A poller that logs now and then froze its run, and any poller hid plain verdicts
- [lone-message-followed-wrongly](lone-message-followed-wrongly.md): `trace follow` linked two lone messages by their boilerplate
- [lone-nested-sort-freezes](lone-nested-sort-freezes.md): A counted job with code on its stack almost stood still
- [long-invalid-instruction](long-invalid-instruction.md): A long invalid instruction raised the wrong signal
- [long-job-blamed](long-job-blamed.md): A daemon's long job was taken for a wait, and blamed
- [long-line-entry-allows-all](long-line-entry-allows-all.md): The entry for a long line stopped before its reason
- [long-list-of-uses-is-cut](long-list-of-uses-is-cut.md): A deletion ignored uses beyond its first 10,000
- [long-loop-is-late](long-loop-is-late.md): A loop of many calls saw its flag late
- [long-names-refused](long-names-refused.md): Long names refused
- [long-panic-hides-disk-error](long-panic-hides-disk-error.md): A long stack hid the error that a panic had named
- [long-pause-unlists-writes](long-pause-unlists-writes.md): A node that was paused for over two minutes confirmed writes that no listing had
- [long-read-from-full-keeper](long-read-from-full-keeper.md): A long read from a full keeper never ended
- [long-stall-restarts-run](long-stall-restarts-run.md): A machine's stall of 400 ms had a run begin again
- [long-within-passes-reached](long-within-passes-reached.md): `reached: 99%..` passed with one host in ten
- [long-write-searched-again](long-write-searched-again.md): A long text was searched again at every partial write
- [loosened-examples](loosened-examples.md): Examples and the corpus were loosened after they had failed (K31, K56, K57)
- [loser-inherits-name](loser-inherits-name.md): The loser of a race inherited a deleted store's name
- [lost-bet-exhausts-machine](lost-bet-exhausts-machine.md): A lost bet could use up the machine
- [lost-bet-ran-out-of-memory](lost-bet-ran-out-of-memory.md): A lost bet could end a run as out of memory
- [lost-build-stalls-sweep](lost-build-stalls-sweep.md): A sweep waited for a build that only it could upload
- [lost-fragment-blames-receiver](lost-fragment-blames-receiver.md): `trace follow` blamed the receiver for a lost fragment
- [lost-input-hangs](lost-input-hangs.md): A damaged input made a sweep with workers hang
- [lost-layer-blames-rerun](lost-layer-blames-rerun.md): A run that was lost with its list of files was called nondeterministic
- [lost-pages-saved](lost-pages-saved.md): A large mapped file lost nothing in a failed sync
- [lost-run-called-whole](lost-run-called-whole.md): A lost run was taken for nondeterministic, and the fleet called whole
- [lost-runs-return-slowly](lost-runs-return-slowly.md): Lost runs came back too slowly, and the promise check never ended
- [lost-server-called-defect](lost-server-called-defect.md): A client that lost its server was taken to have a defect
- [low-water-too-early](low-water-too-early.md): TCP was readable before its low-water mark
- [many-absences-panic](many-absences-panic.md): `trace hosts` panicked at a month of churn
- [many-deletions-come-back](many-deletions-come-back.md): Hundreds of deleted stores were shown after a rollback
- [many-holes-stop-container](many-holes-stop-container.md): Memory that was given back in many holes still counted
- [many-mappings-are-quadratic](many-mappings-are-quadratic.md): Calls on a mapped file took time in proportion to all mappings
- [many-names-never-replay](many-names-never-replay.md): A run with many names fitted its budget, and its replay didn't
- [many-readers-jam-shelves](many-readers-jam-shelves.md): Hundreds of readers after an election jammed the shelves
- [many-traces-unseat-keepers](many-traces-unseat-keepers.md): With 400,000 traces the elected keeper kept losing its seat
- [mapped-holes-vanish](mapped-holes-vanish.md): A file that had been mapped reported no holes
- [mapped-log-unsearched](mapped-log-unsearched.md): A defect passed under a restart policy if its mapped log was renamed, mostly binary or large
- [mapped-sync-is-quadratic](mapped-sync-is-quadratic.md): Each sync of a mapped file compared all of it
- [mapped-write-mtime](mapped-write-mtime.md): Stores through a mapping moved no times
- [mapping-corners](mapping-corners.md): Two corners of mappings were not Linux's
- [mapping-right-below-stack](mapping-right-below-stack.md): A mapping was put right below a stack
- [masked-data-hides-defect](masked-data-hides-defect.md): A defect that needed data like a frame was taken for a copy
- [measures-with-forgets-set](measures-with-forgets-set.md): `measures --with` forgot the run's `--set`
- [medley-detours](medley-detours.md): A random series hid the errnos of `splice`
- [memfd-noexec-stops-runs](memfd-noexec-stops-runs.md): `vm.memfd_noexec=1` stopped every run
- [memory-budget-child-passes](memory-budget-child-passes.md): A child could break a budget of memory again and again
- [memory-goes-back](memory-goes-back.md): A store's node can't tell that its machine has gone back to a snapshot with its memory
- [memory-high-stalls-run](memory-high-stalls-run.md): A run under `memory.high` was throttled, and never parked pages
- [memory-limit-counts-untouched](memory-limit-counts-untouched.md): The fault `memory_limit` counts untouched pages
- [memory-limit-holes-exhaust-mappings](memory-limit-holes-exhaust-mappings.md): Holes in a limited container's memory ended the run
- [memory-limit-misses-reservations](memory-limit-misses-reservations.md): A large reservation escapes a limit on memory
- [merged-pages-thrash](merged-pages-thrash.md): A run read its merged pages from the disk for ever
- [merging-exhausts-mappings](merging-exhausts-mappings.md): Merging pages used up a process's real mappings
- [message-from-beyond-user-space](message-from-beyond-user-space.md): Sockets, `vmsplice`, AIO and `getrandom` took a range beyond user space
- [metered-far-branch-freezes](metered-far-branch-freezes.md): A metered loop with a far branch froze the run
- [metered-pack-loops](metered-pack-loops.md): A wild pointer could keep a pack of metered hosts from ending
- [metered-worker-never-charged](metered-worker-never-charged.md): A metered loop that moved new data was never charged
- [metered-x87-spinner-counted](metered-x87-spinner-counted.md): A spinner that used the x87 unit had two digests
- [metering-lifts-watchpoints](metering-lifts-watchpoints.md): Metering lifted a debugger's watchpoints
- [metrics-port-stalls](metrics-port-stalls.md): Idle connections to the metrics port stopped a worker
- [mishandled-error-excused](mishandled-error-excused.md): An assertion that a mishandled error of the disk causes was excused
- [missed-instruction-before-generated-page](missed-instruction-before-generated-page.md): An instruction that the patcher had missed was emulated only in the cache
- [missed-instruction-in-file](missed-instruction-in-file.md): An instruction that was hidden in a file reached the real processor
- [missed-scrapes-pass-bound](missed-scrapes-pass-bound.md): Missed scrapes let a bound pass
- [missing-claim-passes](missing-claim-passes.md): A pod with a missing claim passed
- [mixed-lines-blamed](mixed-lines-blamed.md): An exception that is no report is blamed among other threads' text
- [more-mappings-than-the-machine](more-mappings-than-the-machine.md): Guests may have more mappings than the machine allows
- [mount-hides-working-directory](mount-hides-working-directory.md): A bind could hide the working directory, and processes still started in it
- [mount-points-move](mount-points-move.md): Volumes and bound files could be renamed over, moved and removed
- [mount-size-misses-unlinked-files](mount-size-misses-unlinked-files.md): Unlinked files take no room in a mount
- [mount-sizes-pass](mount-sizes-pass.md): A mount's size and a limit on processes were left out
- [move-loses-synced-hosts-file](move-loses-synced-hosts-file.md): A new address lost synced lines of `/etc/hosts`
- [moved-backup-stays-silent](moved-backup-stays-silent.md): A backup that had moved in announced nothing
- [moved-holes-escape-limit](moved-holes-escape-limit.md): Holes that were moved or made executable escaped a container's limit
- [multicast-crosses-gap](multicast-crosses-gap.md): Multicasts passed a link that had no carrier
- [mutator-wrecks-itself](mutator-wrecks-itself.md): The fuzzer `call_mutator` could wreck its own C library
- [mute-shelf-is-whole](mute-shelf-is-whole.md): A shelf that could not call the keepers refused all clients, and was called serving
- [name-decides-verdict](name-decides-verdict.md): A program's name decided its verdict
- [name-taken-twice-hides-failures](name-taken-twice-hides-failures.md): A failing sweep vanished behind another of the same name
- [named-error-excuses-defect](named-error-excuses-defect.md): A server that went on after an error of the disk was excused by naming it later
- [named-errors-unrecognised](named-errors-unrecognised.md): Go's logged panics and MariaDB's errors were not taken to name the disk
- [named-exception-passes](named-exception-passes.md): A handler in Python hid a defect by naming it, and a server was blamed for the words "Unhandled exception in"
- [named-process-passes](named-process-passes.md): A named Python process could die unheard
- [namesake-stops-fleet-sweep](namesake-stops-fleet-sweep.md): A file that no guest had asked for stopped a fleet's sweep
- [namesake-stops-sweep](namesake-stops-sweep.md): A file that no guest had asked for stopped a sweep
- [nap-misses-neighbour](nap-misses-neighbour.md): A poller napped through another poller's store
- [nap-proof-stalls-poller](nap-proof-stalls-poller.md): Proving a poller idle cost far more than its polls
- [narrow-hold-silences-host](narrow-hold-silences-host.md): A hold on one port silenced its whole host
- [nat-deaf-with-orders](nat-deaf-with-orders.md): A NAT dropped every packet if some process could give orders
- [nat-joins-fragments-for-good](nat-joins-fragments-for-good.md): A NAT sent joined fragments on whole
- [native-loop-is-late](native-loop-is-late.md): A limit: under `execution: native`, a loop of many calls sees its event late
- [native-xbegin](native-xbegin.md): `xbegin` ran on the real processor
- [near-cpu-timer-silent](near-cpu-timer-silent.md): Profiling timers and a low `RLIMIT_CPU` didn't fire by default
- [nested-dlopen-outranks-path](nested-dlopen-outranks-path.md): A constructor's `dlopen` took the cache's library before that of the search path
- [nested-dlopen-wrong-path](nested-dlopen-wrong-path.md): A library that a constructor opened within `dlopen` was told a false path
- [nested-search-misjudged](nested-search-misjudged.md): The linker's search within a search was missed, or seen where there was none
- [network-settings-ignored](network-settings-ignored.md): Five settings of the network were accepted and did nothing
- [never-recovering-server-passes](never-recovering-server-passes.md): A server that never came back passed a whole hunt
- [new-consequence-not-shrunk](new-consequence-not-shrunk.md): `hunt --shrink` skipped a new failure that followed a known one
- [new-stack-beyond-limit](new-stack-beyond-limit.md): A new program's stack was larger than a small limit
- [newer-build-ignored](newer-build-ignored.md): The linker loaded a library's plain build where Linux loads one for newer processors
- [next-over-spin](next-over-spin.md): `next` never left a loop that waits for another thread (K22)
- [nfs-folder-gives-new-digest](nfs-folder-gives-new-digest.md): Each run in a folder on NFS had another digest
- [no-break-space-unnamed](no-break-space-unnamed.md): A no-break space gave an error that did not name it
- [no-default-gateway](no-default-gateway.md): The default route had no gateway
- [no-home-no-receipts](no-home-no-receipts.md): With no `HOME`, a store's rollback went unnoticed
- [no-host-unreachable](no-host-unreachable.md): No call ever gave EHOSTUNREACH
- [nocopy-volume-filled](nocopy-volume-filled.md): `nocopy` didn't keep an image out of a volume
- [node-assertions-share-signature](node-assertions-share-signature.md): All of Node.js's `strictEqual` had one signature
- [node-checker-opens-package](node-checker-opens-package.md): A checker in Node.js failed beside a `package.json`
- [node-folder-public](node-folder-public.md): Every local user could read a store node's keys
- [nodes-read-all-sockets](nodes-read-all-sockets.md): Store nodes that shared a machine slowed each other down, until none started in time
- [nohz-full-digest](nohz-full-digest.md): A second digest was suspected under `nohz_full`
- [odd-branch-in-file](odd-branch-in-file.md): A branch with an odd prefix in a file differed between vendors
- [odd-folder-unreplayable](odd-folder-unreplayable.md): A run in a folder whose name isn't UTF-8 could not be replayed
- [old-backup-ends-warning](old-backup-ends-warning.md): A backup of a skipped journal ended the warning
- [old-client-cannot-reuse-name](old-client-cannot-reuse-name.md): An old client was not told why it couldn't use a deleted name
- [old-deletion-takes-new-results](old-deletion-takes-new-results.md): An old deletion took results that were confirmed after a rollback
- [old-disk-votes](old-disk-votes.md): A store node with an old disk voted
- [old-layout-hides-results](old-layout-hides-results.md): An earlier release's files hid all of a store's results
- [old-log-blamed](old-log-blamed.md): A bound file's old lines counted as output once it became a log
- [old-log-line-satisfies-check](old-log-line-satisfies-check.md): A start script's `tail` of the old log satisfied `must_print`
- [old-receipts-shown](old-receipts-shown.md): A stranger's plan saw one of an earlier release's receipts
- [old-request-excuses-kill](old-request-excuses-kill.md): An old request to end excused any later kill
- [old-run-gets-other-faults](old-run-gets-other-faults.md): `trace scenario` gave an old run faults that it never had
- [old-run-replayed-with-other-faults](old-run-replayed-with-other-faults.md): `replay` gave an old run faults that it never had
- [old-run-unreadable](old-run-unreadable.md): A run of an earlier build could be neither read, replayed nor bundled
- [old-store-links-multiply](old-store-links-multiply.md): Hard links multiplied an old store's budget
- [older-store-hides-damage](older-store-hides-damage.md): `verify` of an older build's store hid real damage
- [older-trace-called-damaged](older-trace-called-damaged.md): An older build's intact trace was called damaged, or could be misread
- [omitted-limits-pass](omitted-limits-pass.md): Some omitted limits still change a verdict
- [once-writable-code-stale](once-writable-code-stale.md): Code that had been writable missed a later write to its file
- [one-daemon-stays-down](one-daemon-stays-down.md): One of several daemons stayed down after an error of the disk
- [one-fact-ends-all-workers](one-fact-ends-all-workers.md): One fact ended every worker for good
- [one-fault-never-starred](one-fault-never-starred.md): `explain` took one fault for two
- [one-full-keeper-stops-founding](one-full-keeper-stops-founding.md): One full keeper kept two healthy ones from founding a cluster
- [one-link-stalls](one-link-stalls.md): One broken link between two store nodes stopped all writes
- [one-pods-policy-bars-all](one-pods-policy-bars-all.md): One pod's policy barred its whole set
- [one-seed-unpacks-all](one-seed-unpacks-all.md): One seed's note in the cache cost other seeds their results
- [one-signature-two-bugs](one-signature-two-bugs.md): `shrink` and `explain` took one bug for another with the same signature (K23)
- [oom-adjustment-ignored](oom-adjustment-ignored.md): `oom_kill` ignored `oom_score_adj`
- [open-plan-never-renewed](open-plan-never-renewed.md): `fleet plan` passed over plans that it couldn't read
- [order-misses-unseen](order-misses-unseen.md): A fault that a guest had ordered could do nothing, and its test passed
- [order-runs-in-dead-init](order-runs-in-dead-init.md): An order ran in an ended init container
- [ordered-history-undecided](ordered-history-undecided.md): A history that `order run` printed was undecided
- [ordered-history-unheard](ordered-history-unheard.md): An ordered client's operations were in no history
- [ordered-poller-stops-run](ordered-poller-stops-run.md): An ordered command's polls stopped a correct run
- [ordered-report-unheard](ordered-report-unheard.md): An ordered command's report was heard nowhere
- [orphan-copies-stay](orphan-copies-stay.md): Copies that the ledger never heard of were never deleted
- [orphan-rerun-screens-for-ever](orphan-rerun-screens-for-ever.md): A seed of which only a rerun was left was screened for ever
- [other-buffers-unread](other-buffers-unread.md): A forbidden line in Perl's or musl's buffer passed
- [other-registrys-image-used](other-registrys-image-used.md): Other registry’s image used
- [other-search-makes-no-run](other-search-makes-no-run.md): A second search in a store makes no run
- [other-threads-end-unheard](other-threads-end-unheard.md): The end of a Ruby or Perl thread was no report
- [other-variable-wins-endpoint](other-variable-wins-endpoint.md): `AWS_ENDPOINT_URL_S3` silently replaced `AWS_ENDPOINT`
- [outages-join-beyond-longest](outages-join-beyond-longest.md): Outages joined to far more than `longest_outage`
- [outlived-defect-passes](outlived-defect-passes.md): A defect that ended only a thread passed
- [output-filter-fails-client](output-filter-fails-client.md): A filter of a client's output failed the run
- [output-line-bomb](output-line-bomb.md): Unfinished lines took a thousand times the size of the trace
- [outq-forgets-unsent](outq-forgets-unsent.md): `SIOCOUTQ` counted lost bytes as delivered
- [outside-claim-hijacks-nat](outside-claim-hijacks-nat.md): An outsider's claim took a NAT's replies
- [outside-tests-in-ci](outside-tests-in-ci.md): CI ran neither liburing's tests nor the corpus's controls (K61)
- [overlapping-crashes-stay-reachable](overlapping-crashes-stay-reachable.md): Crashes that overlapped gave no EHOSTUNREACH
- [overlapping-orders-disagree](overlapping-orders-disagree.md): Two orders for the same seeds showed different rates
- [override-keeps-condition](override-keeps-condition.md): Override keeps condition
- [overwritten-call-stays](overwritten-call-stays.md): A `syscall` that a program had overwritten was still made
- [own-address-goes-stale](own-address-goes-stale.md): A moved host's server was started with the old address
- [own-byte-taken-for-trap](own-byte-taken-for-trap.md): A program's own privileged or invalid byte was taken for a patch
- [own-folder-bars-resume](own-folder-bars-resume.md): A sweep's own folder kept it from going on
- [own-lost-span-not-missed](own-lost-span-not-missed.md): A client's lost requests were counted nowhere
- [own-private-files-refuse-runs](own-private-files-refuse-runs.md): Tidelock's own private files had the runs beside them refused
- [own-report-copied-blamed](own-report-copied-blamed.md): A program that copied a report of its very own code was blamed for it
- [own-secret-makes-bind-shared](own-secret-makes-bind-shared.md): A service shared its bind with its own secret
- [own-secret-misses-write](own-secret-misses-write.md): A service's secret missed what it wrote through a bind
- [own-traffic-has-no-interface](own-traffic-has-no-interface.md): What a host sent to itself always came by its destination's interface (K82)
- [own-words-quote-error](own-words-quote-error.md): A panic passed if its message quoted an error of the system
- [pack-error-unconfirmed](pack-error-unconfirmed.md): A packed run ended with an error that the unpacked run doesn't have
- [pack-far-pointer](pack-far-pointer.md): A pointer that was a whole home out passed in a pack
- [pack-index-wraps](pack-index-wraps.md): A wrapped index wrote into the next host of a pack
- [packed-copy-blamed](packed-copy-blamed.md): A program was blamed, by a guess, for a report that it had only unpacked
- [packed-hunt-never-passes](packed-hunt-never-passes.md): A packed hunt made second runs that could not fit
- [packed-line-makes-ready](packed-line-makes-ready.md): An old line that was mapped, or packed away before the restart, made a hung server ready
- [packed-report-passes](packed-report-passes.md): A defect passed if its report was only sent encrypted or packed
- [packed-restore-begins-again](packed-restore-begins-again.md): A restored packed run near its memory budget began again at time zero
- [packets-cross-after-end](packets-cross-after-end.md): Packets crossed the uplink after the run had ended
- [packets-outlive-power](packets-outlive-power.md): Packets left a host that had no power
- [panic-hook-hides-defect](panic-hook-hides-defect.md): A report of a defect passed if it went to another descriptor than stderr
- [parked-lateness-passes](parked-lateness-passes.md): A parked thread was not retried before the end
- [parked-rseq-continues](parked-rseq-continues.md): A parked thread went on inside a restartable sequence
- [parked-scan-stops-run](parked-scan-stops-run.md): A long cycle was no longer parked once its host was counted
- [parked-server-ever-later](parked-server-ever-later.md): A spinning server answered ever later
- [parked-sleeper-restarts-run](parked-sleeper-restarts-run.md): A restored run began again, since its sleeping processes had parked pages
- [parked-turns-in-digest](parked-turns-in-digest.md): A parked thread's turns reached the digest
- [parked-worker-called-computing](parked-worker-called-computing.md): A parked worker was said to be computing
- [parting-words-blamed](parting-words-blamed.md): A server was blamed for bad input that it had logged just before it failed for a peer
- [partition-leaks](partition-leaks.md): Queued packets crossed a partition
- [partition-of-dark-host-struck](partition-of-dark-host-struck.md): A partition of a host with no power counted as struck
- [passed-before-the-audit](passed-before-the-audit.md): A run was shown as finished while no copy of it counted
- [passed-hunt-leaves-failure](passed-hunt-leaves-failure.md): The script for CI left a failure after a hunt that passed
- [passed-on-signal-unjudged](passed-on-signal-unjudged.md): A server's answer to a signal from its dying script was not judged
- [passed-on-status-judged-twice](passed-on-status-judged-twice.md): A status that a script passed on needed a second allowance
- [patches-can-be-read](patches-can-be-read.md): A limit: a program can read its patches
- [path-mtu-is-quadratic](path-mtu-is-quadratic.md): Each "too big" rerouted all of a host's connections
- [path-placeholder-literal](path-placeholder-literal.md): Placeholders in paths were neither filled in nor refused
- [pause-clears-hung-recovery](pause-clears-hung-recovery.md): A pause cleared a recovery that hung
- [paused-keeper-serves-revoked-plan](paused-keeper-serves-revoked-plan.md): A keeper that had stood still served a revoked plan
- [paused-stamper-stalls-store](paused-stamper-stalls-store.md): One paused node stopped all writes of the store
- [pax-sparse-file-missing](pax-sparse-file-missing.md): Pax sparse file missing
- [pcap-phantom-packets](pcap-phantom-packets.md): A capture showed packets that never arrived
- [periodic-neighbour](periodic-neighbour.md): A neighbour that keeps step with the kernel's tick gives a second digest
- [picked-line-makes-ready](picked-line-makes-ready.md): One old line, picked out by a filter, made a hung server ready
- [picked-partition-is-cubic](picked-partition-is-cubic.md): A partition that picked anew took gigabytes
- [picked-split-never-starts](picked-split-never-starts.md): Splitting a large group at a line kept a run from starting
- [pinned-archive-unchecked](pinned-archive-unchecked.md): Pinned archive unchecked
- [pinned-page-grows-stack](pinned-page-grows-stack.md): Calls that look up pages grew a stack
- [piped-data-is-last-words](piped-data-is-last-words.md): Data in a pipe was taken for last words
- [piped-history-blamed](piped-history-blamed.md): A correct store was called not linearizable if its clients' history went through a pipe
- [piped-rotation-makes-ready](piped-rotation-makes-ready.md): Old lines that came through a pipe made a hung server ready
- [piped-server-never-signalled](piped-server-never-signalled.md): A server that read a pipe was never signalled
- [piped-zeros-crawl](piped-zeros-crawl.md): Zeros through a pipe crawl on a host that watches its lines
- [piped-zombie-passes](piped-zombie-passes.md): A failed child passed because its stdout was a pipe
- [pipes-copied-files](pipes-copied-files.md): A pipe held copies of what was spliced into it
- [pktinfo-wrong-address](pktinfo-wrong-address.md): `IP_PKTINFO` named the wrong local address
- [plain-daemon-stays-down](plain-daemon-stays-down.md): A plain background job that gave up stayed down
- [planted-store-attribute](planted-store-attribute.md): A run's extended attribute could name the user's store
- [plugin-carries-distant-dates](plugin-carries-distant-dates.md): A distant date brought the real clock into a simulation
- [plugin-carries-real-clock](plugin-carries-real-clock.md): A test's parameter brought the real date into its simulation
- [plugin-changes-shadow-defaults](plugin-changes-shadow-defaults.md): Plugin changes shadow defaults
- [plugin-disables-basic-config](plugin-disables-basic-config.md): The plugin disabled `logging.basicConfig`
- [plugin-drops-repeated-key](plugin-drops-repeated-key.md): Plugin drops repeated key
- [plugin-lacks-cache](plugin-lacks-cache.md): pytest's cache fixture was missing
- [plugin-mixed-part-loses-variable](plugin-mixed-part-loses-variable.md): A parameter from the clock and a variable lost the variable
- [plugin-option-moves-rootdir](plugin-option-moves-rootdir.md): The binary's folder became pytest's rootdir
- [plugin-parameter-differs-inside](plugin-parameter-differs-inside.md): A test ran with another parameter
- [plugin-refuses-now-with-fixed-date](plugin-refuses-now-with-fixed-date.md): A parameter with `now()` and a fixed date failed its test
- [pod-dns-names-missing](pod-dns-names-missing.md): Pods weren't known by their addresses
- [pod-keeps-root-files](pod-keeps-root-files.md): Pod keeps root files
- [pod-log-behind-link-unheard](pod-log-behind-link-unheard.md): A pod's log behind a link was not heard
- [pod-shell-shows-image](pod-shell-shows-image.md): A pod's shell showed the untouched image
- [pod-shm-volume-leaks](pod-shm-volume-leaks.md): A volume at /dev/shm showed in every container
- [policy-misses-namespace-labels](policy-misses-namespace-labels.md): A policy missed a namespace's labels
- [poller-unpacks-world](poller-unpacks-world.md): One polling daemon kept a whole world from being packed
- [pollers-cannot-be-packed](pollers-cannot-be-packed.md): A world of pollers that fits only packed had no result
- [polling-job-passes](polling-job-passes.md): A run passed before a daemon's job of many small parts was done
- [popen-answer-blamed](popen-answer-blamed.md): A command whose output was all that was wanted is blamed
- [port-fault-misses-fragments](port-fault-misses-fragments.md): A fault on a port missed fragments
- [possible-defect-lost](possible-defect-lost.md): A wrapper, a thread or an exit handler hid a Python program's defect
- [post-start-not-awaited](post-start-not-awaited.md): Post start not awaited
- [powl-traps](powl-traps.md): Every call of glibc's `powl` took a signal
- [preallocated-range-is-data](preallocated-range-is-data.md): A range that was allocated and never written counted as data
- [prefix-read-as-url](prefix-read-as-url.md): `s3://b/build#41` and `s3://b/build#42` were one store
- [prefixed-loop](prefixed-loop.md): A `loop` with a prefix showed the address of the code cache
- [prefixed-traceback-passes](prefixed-traceback-passes.md): A traceback with a prefix on each line, or logged as a list, passed
- [prefixed-xgetbv](prefixed-xgetbv.md): An invalid form of `xgetbv` was carried out
- [preload-inherited](preload-inherited.md): What gdb started could load a library from a path that was free for anybody
- [preload-path-split](preload-path-split.md): `debug` loaded a stranger's library if TMPDIR had a space in it
- [printed-path-is-uploaded](printed-path-is-uploaded.md): A file that a traceback only named went into the bundle
- [printing-deadline-loop-freezes](printing-deadline-loop-freezes.md): A loop that printed until a deadline froze all hosts
- [private-broadcast-fails-verify](private-broadcast-fails-verify.md): `verify` guessed which packets were broadcasts
- [private-file-shared](private-file-shared.md): A private file became readable by all in a store or a bundle
- [private-folder-file-shared](private-folder-file-shared.md): A key that was private by its folder or its group was shared
- [private-map-stale](private-map-stale.md): A private mapping of an installed file missed later writes
- [private-pages-unshifted](private-pages-unshifted.md): A private mapping kept its changes to pages that `fallocate` had moved
- [private-side-file-published](private-side-file-published.md): A private template, checker's file, image or scenario was copied for all to read
- [probe-blames-server](probe-blames-server.md): A server was blamed for the assertion of its probe
- [probe-blames-side-listener](probe-blames-side-listener.md): A probe is credited to the wrong program
- [probe-never-tried](probe-never-tried.md): A probe was never tried after its launcher had finished
- [probe-timeout-blames-service](probe-timeout-blames-service.md): A probe's children were blamed as daemons
- [probed-server-status-dropped](probed-server-status-dropped.md): A script dropped the status of a server that a probe had found ready
- [proc-1-fd-denied-to-user](proc-1-fd-denied-to-user.md): A container's user couldn't reach /proc/1/fd
- [proc-of-the-dead](proc-of-the-dead.md): The directory of a reaped process still had its entries, and other corners of `/proc`
- [process-1-outlives-shutdown](process-1-outlives-shutdown.md): Process 1 outlived its shutdown
- [process-corners](process-corners.md): Rare requests got another answer than on Linux
- [processors-seem-idle](processors-seem-idle.md): `/proc/stat` showed a busy host as idle
- [progress-omits-stored-seeds](progress-omits-stored-seeds.md): A sweep's progress left out seeds that were stored
- [proxy-404-drops-result](proxy-404-drops-result.md): A proxy's 404 made `results` and `verify` leave out finished seeds
- [pull-outlives-import](pull-outlives-import.md): A pull outlived its import
- [pytest-dot-spoils-line](pytest-dot-spoils-line.md): pytest's dot spoiled a line
- [pytest-drops-warning-rules](pytest-drops-warning-rules.md): The inner pytest dropped `-W` and `unittest.skip`
- [pytest-hides-dead-thread](pytest-hides-dead-thread.md): Pytest hides dead thread
- [pytest-hides-logged-reports](pytest-hides-logged-reports.md): Pytest hides logged reports
- [pytest-option-not-picklable](pytest-option-not-picklable.md): One option failed every marked test
- [pytest-plugin-misjudges-two-edges](pytest-plugin-misjudges-two-edges.md): A broken `setUp` was an expected failure
- [question-crashes-osd](question-crashes-osd.md): Asking an OSD for its groups' states can crash it
- [queue-without-leader](queue-without-leader.md): Why two of three NATS servers elected no leader (K10)
- [quick-retry-reruns-step](quick-retry-reruns-step.md): A step was run again for a job that retried quickly
- [quick-shutdown-failure-passes](quick-shutdown-failure-passes.md): A server that failed its shutdown quickly passed
- [quick-test-blames-helm-hook](quick-test-blames-helm-hook.md): A quick test was blamed for a Helm hook
- [quiet-job-stays-down](quiet-job-stays-down.md): A background server that gave up with 0 stayed down
- [quote-in-chain-passes](quote-in-chain-passes.md): A defect passed if its chain of exceptions quoted a peer's traceback
- [quoted-boundary-never-matches](quoted-boundary-never-matches.md): A pattern in double quotes never matched
- [quoted-history-skipped](quoted-history-skipped.md): Operations that a logger had quoted were passed over
- [quoted-report-fails-run](quoted-report-fails-run.md): A copy of a manual that quotes a panic failed the run
- [quoted-traceback-blamed](quoted-traceback-blamed.md): A client was blamed for a stranger's traceback that its exception quoted on stderr
- [random-sockets-detours](random-sockets-detours.md): The random series of socket calls steered round our differences
- [range-ends-beyond-user-space](range-ends-beyond-user-space.md): A transfer whose range only ended beyond user space went ahead
- [raw-clock-steered](raw-clock-steered.md): `adjtimex` steered `CLOCK_MONOTONIC_RAW` (K27)
- [raw-fragment-header-panics](raw-fragment-header-panics.md): Four bytes from a raw socket panicked the simulator
- [raw-mapped-bind](raw-mapped-bind.md): A raw socket bound to a mapped address crashed the simulator
- [rdrand-beside-data](rdrand-beside-data.md): `rdrand` with a table after it was left unpatched
- [read-committed-blames-buffering](read-committed-blames-buffering.md): `read_committed` blamed a store that buffers appends
- [read-cut-inside-segment](read-cut-inside-segment.md): Chaos cut a read inside a segment
- [read-error-fails](read-error-fails.md): A real disk's error was reported as a failed run
- [read-fills-disk](read-fills-disk.md): Installed bytes were charged to the disk's size
- [read-sends-no-ack](read-sends-no-ack.md): A read sent no acknowledgment
- [reader-fills-keepers-disk](reader-fills-keepers-disk.md): A reader could fill every keeper's disk
- [reader-holds-layers-lock](reader-holds-layers-lock.md): A submitter could wait for ever for its own read of the layers
- [reader-key-writes](reader-key-writes.md): The store's read-only key could write
- [readers-wait-for-no-shelf](readers-wait-for-no-shelf.md): `fetch` and `verify` gave up on a shelf that was restarting
- [reasons-not-recognised](reasons-not-recognised.md): ThreadSanitizer's reports and common Python tracebacks gave no reason
- [reboot-ends-inward-hold](reboot-ends-inward-hold.md): A reboot ended a hold of all that comes in
- [reboot-skips-after](reboot-skips-after.md): A group's own step was not awaited after a reboot
- [reboot-storm](reboot-storm.md): Chaos cut a host's power hundreds of times in one seed
- [rebuild-mixes-builds](rebuild-mixes-builds.md): A rebuild during a sweep mixed two builds
- [rebuilt-image-ignored](rebuilt-image-ignored.md): A second import ran the old build
- [rebuilt-late-file-fails-seed](rebuilt-late-file-fails-seed.md): A file that a build deleted and wrote again failed seeds for good
- [receive-buffer-stops-growing](receive-buffer-stops-growing.md): TCP's receive buffer stopped growing at about 100 MB
- [records-miss-new-address](records-miss-new-address.md): The scenario's own DNS records kept a host's old address
- [redial-from-fixed-port](redial-from-fixed-port.md): A fixed port could not dial the same peer again
- [redirected-report-passes](redirected-report-passes.md): Python's assertion passed if `sys.stderr` was not descriptor 2
- [refusal-hides-summary](refusal-hides-summary.md): A hunt that was refused at its end didn't say what it had found
- [refused-input-locks-keepers-out](refused-input-locks-keepers-out.md): An input that was never confirmed kept keepers from starting
- [refused-maps-exhaust](refused-maps-exhaust.md): Refused mappings used up the host's memory file
- [rejecting-nat-forwards](rejecting-nat-forwards.md): A rejecting NAT let in packets for private addresses
- [relative-docker-config-lost](relative-docker-config-lost.md): A relative DOCKER_CONFIG was lost
- [relay-by-name-hides-death](relay-by-name-hides-death.md): A relay that opens its input by name hides a sign's author
- [relay-makes-reader-keeper](relay-makes-reader-keeper.md): A relayed call had a keeper's rights
- [relayed-pieces-blamed](relayed-pieces-blamed.md): A relay's copy of a harmless traceback was blamed
- [relayed-sign-hides-server](relayed-sign-hides-server.md): A dead server passed behind `tee`
- [released-address-is-lost](released-address-is-lost.md): An address was lost when its second holder gave it up
- [released-pull-refused-offline](released-pull-refused-offline.md): An image that 0.1.0 had pulled was refused offline
- [reload-ends-restart-for-good](reload-ends-restart-for-good.md): A reload in a graceful restart held the server down for good
- [reload-entry-moves-kills](reload-entry-moves-kills.md): Removing a reload moved the kills of the same hosts
- [reload-excuses-later-exit](reload-excuses-later-exit.md): A reload excused a server's later failure
- [reload-taken-for-death](reload-taken-for-death.md): A reload by a successor was taken for a death
- [relocated-otherwise-by-gdb](relocated-otherwise-by-gdb.md): gdb relocated an object in another way than the cleaning did
- [remembered-poll-misses-ring](remembered-poll-misses-ring.md): A remembered poll missed a change to an io_uring
- [removing-addresses-is-cubic](removing-addresses-is-cubic.md): Removing a device's addresses cost the cube of their number
- [renamed-closed-run-shown](renamed-closed-run-shown.md): A private copy of a run gave two users two digests
- [renewal-is-missed](renewal-is-missed.md): A weekly `fleet plan` missed renewals
- [reopened-stdout-freezes](reopened-stdout-freezes.md): A loop that printed to `/dev/stdout` held the clock back
- [repair-advises-itself](repair-advises-itself.md): A repair advised itself for ever
- [repair-drops-trace](repair-drops-trace.md): A repair that keeps only failures didn't bring back a run whose record was damaged
- [repair-only-screens](repair-only-screens.md): `sweep --verify --keep-failing-only` didn't replace a rotten trace
- [repair-replaces-failures](repair-replaces-failures.md): A repair turned two failures into passes
- [repair-revives-overruled-failure](repair-revives-overruled-failure.md): A repair brought an overruled failure back
- [repair-stops-early](repair-stops-early.md): A repair gave up on a file that this machine had
- [repair-waited-for-rounds](repair-waited-for-rounds.md): The repair of many small copies waited for the keepers' rounds
- [repeated-exception-has-four-signatures](repeated-exception-has-four-signatures.md): One exception that ended many threads had four signatures
- [replaced-copy-unseen](replaced-copy-unseen.md): A shelf missed a file that was moved over a copy
- [replaced-working-directory](replaced-working-directory.md): A host that replaced its working directory lost what it then saved there
- [replay-believes-forgery](replay-believes-forgery.md): `replay` called forged runs identical
- [replay-exceeds-budget](replay-exceeds-budget.md): A run that just fitted its `memory_budget` couldn't be replayed
- [replay-hides-checkers-failure](replay-hides-checkers-failure.md): The advised replay of a checker's failure showed none
- [replica-has-services-name](replica-has-services-name.md): A replica had another service's name
- [report-after-nuls-passes](report-after-nuls-passes.md): A report after a line that only looks wide was not heard
- [report-before-exec-misfiled](report-before-exec-misfiled.md): A report just before `exec` was filed under the next program
- [report-false-figures](report-false-figures.md): The report miscounted broadcasts and connections
- [report-hides-named-hosts](report-hides-named-hosts.md): The report hid the hosts that a failure names, and called idle connections stopped
- [report-multiplies-name](report-multiplies-name.md): `report` repeated a forged name for each seed
- [reports-excuse-each-other](reports-excuse-each-other.md): What excused one report could hide another
- [rerun-hides-rebuild](rerun-hides-rebuild.md): An old rerun confirms files that have changed
- [rerun-waits-forever](rerun-waits-forever.md): A rerun that looked at a new path was queued for ever
- [reset-forgets-deaths](reset-forgets-deaths.md): A new queue forgot how many workers a seed had killed
- [restart-always-kills-daemon](restart-always-kills-daemon.md): `restart: always` killed a healthy daemon
- [restart-delay-guessed](restart-delay-guessed.md): Whether `restart_delay` applied was guessed
- [restart-delay-never-resets](restart-delay-never-resets.md): A restart's delay never went back
- [restart-for-each-path](restart-for-each-path.md): A run began again for each of its programs
- [restart-hides-assert](restart-hides-assert.md): A restart policy hid failed assertions
- [restart-opens-backup](restart-opens-backup.md): An OSD that was started again took a backup past the gate
- [restart-waits-for-dead](restart-waits-for-dead.md): Letting a restarted node do without a dead one lost writes (K15, taken out again)
- [restarted-launcher-blamed](restarted-launcher-blamed.md): A launcher was blamed for a start that the run cut short
- [restarted-relays-restart-run](restarted-relays-restart-run.md): A relay that made a new key after a crash had the run begin again
- [restore-drops-kept-pattern](restore-drops-kept-pattern.md): A restore dropped a confirmed `--keep`
- [restore-forgets-moved-copies](restore-forgets-moved-copies.md): A restore of the keepers forgot the copies that had been moved since
- [restore-outruns-guard](restore-outruns-guard.md): Restoring a snapshot went far beyond the budget
- [restored-folder-is-not-synced](restored-folder-is-not-synced.md): Copies counted that a restore had not synced
- [restored-retention-deletes-kept-store](restored-retention-deletes-kept-store.md): A restored retention deleted a store that a confirmed `--keep` protected
- [result-returns-without-its-files](result-returns-without-its-files.md): Receipts brought a result back without the list of its files
- [results-can-be-forged](results-can-be-forged.md): Whoever may write to a store can forge a result
- [resume-repeats-seed](resume-repeats-seed.md): A limit: a sweep that is resumed on a new machine repeats a finished seed
- [resumed-hunt-skips-seeds](resumed-hunt-skips-seeds.md): A resumed hunt skips the runs that workers were still making
- [resumed-retention-beats-receipts](resumed-retention-beats-receipts.md): A resumed retention deleted a store before its receipts came
- [retire-waits-for-dead-twin](retire-waits-for-dead-twin.md): Retiring a dead shelf waited for another dead one
- [retried-spinner-two-digests](retried-spinner-two-digests.md): A retried spinner had a digest for each number of workers
- [retry-never-succeeds-passes](retry-never-succeeds-passes.md): A worker that never succeeded passed between two tries
- [returning-journal-deletes-new-store](returning-journal-deletes-new-store.md): A skipped journal's return deleted a store that had been begun again
- [returning-keeper-undoes-deletion](returning-keeper-undoes-deletion.md): A skipped keeper's return brought back a deleted store
- [returning-keeper-undoes-keep](returning-keeper-undoes-keep.md): A skipped keeper's return undid a later setting of the retention
- [reverse-after-exec](reverse-after-exec.md): `reverse-continue` set its traps in the program before the `execve`
- [reverse-skips-write](reverse-skips-write.md): `reverse-continue` passed over the last write
- [rewritten-shared-code](rewritten-shared-code.md): Shared code was swept only once
- [ring-keeps-reset](ring-keeps-reset.md): A ring's `MSG_WAITALL` left a reset for the next call, which Linux forgets
- [ring-known-answers](ring-known-answers.md): A fixed buffer followed `mmap`, and requests completed during `vfork`
- [ring-reads-quadratic](ring-reads-quadratic.md): Thousands of io_uring reads on one pipe looked like a hang
- [rollback-at-end-passes](rollback-at-end-passes.md): A sweep passed with results that had gone back
- [rollback-loses-inputs](rollback-loses-inputs.md): After a rollback, inputs were neither missed nor restored
- [rollback-mended-in-silence](rollback-mended-in-silence.md): A rollback was mended with no warning
- [rollback-revives-deleted-store](rollback-revives-deleted-store.md): A deleted store came back after a rollback of all keepers
- [rollback-strands-sweep](rollback-strands-sweep.md): A sweep waited for an order that had gone back
- [rot-counts-as-finished](rot-counts-as-finished.md): A rotten trace counted as finished until something read it
- [rotation-makes-ready](rotation-makes-ready.md): A copy of an old log made a hung server ready
- [rotten-duplicate-stays](rotten-duplicate-stays.md): `collect` never removed a rotten batch that was the later duplicate
- [rotten-header-called-newer](rotten-header-called-newer.md): One rotten bit made a journal seem to be a later release's
- [rotten-layer-runs](rotten-layer-runs.md): Rotten layer runs
- [rotten-pull-never-mended](rotten-pull-never-mended.md): A damaged pull was never mended
- [rotten-result-never-remade](rotten-result-never-remade.md): A large result that had rotted was not made again
- [rotten-trace-finished](rotten-trace-finished.md): A seed whose trace had rotted was called finished (K14)
- [route-with-bbr-was-invalid](route-with-bbr-was-invalid.md): A route with `congctl bbr` got `EINVAL`, and didn't stop the run
- [router-without-a-process-forwarded-nothing](router-without-a-process-forwarded-nothing.md): A router with no process ignored its `sysctls`
- [routine-line-splits-signature](routine-line-splits-signature.md): A routine line before a traceback split a signature
- [rseq-cpu-not-rewritten](rseq-cpu-not-rewritten.md): A correct MongoDB crashed, since a thread's `rseq` area was not rewritten
- [rseq-not-aborted](rseq-not-aborted.md): A switch at `rdtsc` or a fence left a restartable sequence running
- [running-osd-keeps-backup](running-osd-keeps-backup.md): An OSD went on with a backup in its file, and vouched for copies that it had lost
- [running-program-mode-3](running-program-mode-3.md): A running program could not be opened with access mode 3
- [running-program-written](running-program-written.md): A running program could be written once it was no longer executable
- [runs-crowd-out-mappings](runs-crowd-out-mappings.md): Scattered stores left too little room for a process's own mappings
- [s3-endpoint-variable](s3-endpoint-variable.md): `AWS_ENDPOINT_URL_S3` could name no plain HTTP store
- [s3-mismatches](s3-mismatches.md): The S3 client misread three of Amazon's answers
- [same-length-hides-defect](same-length-hides-defect.md): A defect passed if its program logged as many bytes without it
- [same-lines-taken-for-copy](same-lines-taken-for-copy.md): A server that began a new log with the same lines was never ready again
- [sample-multiplies-large-process](sample-multiplies-large-process.md): One large process in a sample counted many times
- [sampled-ticks-two-digests](sampled-ticks-two-digests.md): A job near the limit had two digests
- [sanitizer-report-named-by-interceptor](sanitizer-report-named-by-interceptor.md): A sanitizer's report was named by its interceptor
- [saved-image-outranks-pin](saved-image-outranks-pin.md): Saved image outranks pin
- [scattered-stores-pass-disk-size](scattered-stores-pass-disk-size.md): Scattered stores outgrew the disk, and passed
- [scattered-zeros-take-no-room](scattered-zeros-take-no-room.md): Zeros that a scattered loop stored took no room
- [screen-crashed-on-merged-pages](screen-crashed-on-merged-pages.md): A screen crashed on merged pages, if the disk was `noexec`
- [screen-hides-wild-pointer](screen-hides-wild-pointer.md): A screen packed even a few hosts, and so hid a wild pointer
- [screened-hides-aside](screened-hides-aside.md): A seed that had a result hid that it was set aside
- [screened-hunt-skips-control](screened-hunt-skips-control.md): A screened hunt passed an exit that only looked like giving up
- [screened-seed-never-rerun](screened-seed-never-rerun.md): A higher `--rerun-percent` passed over seeds that had kept no trace
- [screened-seed-waits-unseen](screened-seed-waits-unseen.md): A screened seed that waited for a file was run without end
- [screens-failure-lost-to-a-kill](screens-failure-lost-to-a-kill.md): A screen's failure was lost if its worker was killed, or if a checker had found it
- [screens-failure-lost-to-a-second-try](screens-failure-lost-to-a-second-try.md): A screen's failure was lost if its exact run gave no result
- [script-allowance-covers-any-daemon](script-allowance-covers-any-daemon.md): A script's allowance covered any daemon
- [script-still-drops-server](script-still-drops-server.md): A script still hid some failures of its server
- [sdk-search-gives-up-silently](sdk-search-gives-up-silently.md): `import` gave up its search for the SDK in silence
- [seal-passes-copies](seal-passes-copies.md): The seal of a disk held for two kinds of copy
- [sealed-write-refused-whole](sealed-write-refused-whole.md): A write past the end of a file with `F_SEAL_GROW` was refused whole
- [search-excuses-daemon](search-excuses-daemon.md): A search that found nothing excused a daemon
- [search-taken-for-wait](search-taken-for-wait.md): A daemon's search for files was taken for a wait
- [second-daemon-loses-grace](second-daemon-loses-grace.md): The slower of two daemons lost its grace
- [second-entry-corrupted](second-entry-corrupted.md): A detour overwrote bytes into which another function branches
- [second-failure-blurs-blame](second-failure-blurs-blame.md): A wrapper that plainly failed for a defect was only undecided
- [second-forward-is-dead](second-forward-is-dead.md): Of two forwards to one port, only the lower worked
- [second-repair-loses-beginning](second-repair-loses-beginning.md): A second repair left a forked run without its beginning
- [second-repair-trusts-order](second-repair-trusts-order.md): A second repair left expired runs without their files
- [second-run-repeats-first-seed](second-run-repeats-first-seed.md): `--detach` looked for drawn names with the first seed again
- [second-sdk-check-hides-first](second-sdk-check-hides-first.md): One check of assertions hid the silence of another
- [second-start-shares-excuse](second-start-shares-excuse.md): A wrapper's second start shared the excuse of its first
- [section-disguised-for-gdb](section-disguised-for-gdb.md): A section that gdb read otherwise than we did forged a line
- [seed-left-to-hung-worker](seed-left-to-hung-worker.md): A seed that had failed once was left to a hung worker
- [seeds-differ-before-fork](seeds-differ-before-fork.md): Seeds differed before their fork
- [seen-write-hides-loss](seen-write-hides-loss.md): A write that had timed out hid a later loss
- [segment-selector](segment-selector.md): A segment selector gave two digests
- [self-driving-package-passes](self-driving-package-passes.md): An imported package passed with a false assertion
- [sent-report-passes](sent-report-passes.md): A defect passed under a restart policy if it was only reported to syslog, or with `pwrite`
- [seqpacket-sigpipe](seqpacket-sigpipe.md): `SOCK_SEQPACKET` raised `SIGPIPE`
- [service-leads-to-test-pod](service-leads-to-test-pod.md): Service leads to test pod
- [service-ports-unchecked](service-ports-unchecked.md): Service ports unchecked
- [service-variables-missing](service-variables-missing.md): Service variables missing
- [service-without-pods-answers](service-without-pods-answers.md): Service without pods answers
- [serving-before-listening](serving-before-listening.md): `store status` could say "serving" of a gateway that didn't listen yet
- [setting-hides-broken-yaml](setting-hides-broken-yaml.md): `--set` blamed a missing parameter for broken YAML
- [settings-not-obeyed](settings-not-obeyed.md): Limits under `/proc/sys` were accepted and ignored
- [setuid-ignored](setuid-ignored.md): A set-user-id program ran as its caller
- [shared-append-follows-name](shared-append-follows-name.md): Appends to a rotated shared log went to the new file
- [shared-bind-filled-from-image](shared-bind-filled-from-image.md): A shared bind of a missing folder was filled from another's image
- [shared-buffer-blamed](shared-buffer-blamed.md): A harmless exception was blamed beside a thread that logged
- [shared-change-enters-inner-mount](shared-change-enters-inner-mount.md): A shared volume's changes landed in a private one
- [shared-control-costs-verdict](shared-control-costs-verdict.md): A failing run lost its verdict to a control that it shared
- [shared-control-too-long](shared-control-too-long.md): A shared control went on for too long, and cost the run its result
- [shared-copies-part-at-power-cut](shared-copies-part-at-power-cut.md): A power cut parted the copies of a shared volume
- [shared-folder-rename-hides-writes](shared-folder-rename-hides-writes.md): A renamed shared folder hid another's writes
- [shared-folder-time-seen-once](shared-folder-time-seen-once.md): A single look at a shared folder's time could miss another service's change
- [shared-folder-time-stands](shared-folder-time-stands.md): A shared folder's time missed another's renames and removals
- [shared-folder-watch-misses](shared-folder-watch-misses.md): A watch on a shared folder missed changes of its files
- [shared-hard-link-hides-change](shared-hard-link-hides-change.md): A hard link hides a change in a shared volume
- [shared-home-workers-delete-runs](shared-home-workers-delete-runs.md): Workers that shared a home on NFS removed each other's runs
- [shared-idle-look-stops-run](shared-idle-look-stops-run.md): A look whose answer is ignored stops a run
- [shared-lock-has-two-holders](shared-lock-has-two-holders.md): A lock on a shared volume had two holders
- [shared-log-credits-others-lines](shared-log-credits-others-lines.md): A host was credited with another's lines of a common log
- [shared-mkdir-overtakes-rename](shared-mkdir-overtakes-rename.md): A new folder in a shared volume outlasted earlier changes
- [shared-mkdir-stops-run](shared-mkdir-stops-run.md): Two services can't both make one shared folder
- [shared-mount-point-missing](shared-mount-point-missing.md): A mount point in a shared volume was missing in the other copies
- [shared-news-syncs-all](shared-news-syncs-all.md): News of a shared volume hid a missing sync
- [shared-size-and-mode-missed](shared-size-and-mode-missed.md): A stale size or mode in a shared volume passed
- [shared-store-never-races](shared-store-never-races.md): A stalled job was never raced while its store had other work
- [shared-under-two-names](shared-under-two-names.md): A volume under two names was not shared
- [shared-volume-seeded-apart](shared-volume-seeded-apart.md): Each copy of a shared volume started with its own image's files
- [shared-zeros-are-not-resident](shared-zeros-are-not-resident.md): Shared memory that was filled with zeros didn't count as resident
- [shebang-script-drops-status](shebang-script-drops-status.md): A script that was run by its `#!` line dropped its server's status
- [shebang-subshell-fails-server](shebang-subshell-fails-server.md): A subshell that had found nothing failed a healthy server
- [shelf-date-stalls-whole-fleet](shelf-date-stalls-whole-fleet.md): A shelf whose date was past the plans' end stopped all runs in silence
- [shelf-ends-with-killed-nginx](shelf-ends-with-killed-nginx.md): A shelf ended when its nginx was killed
- [shelf-passes-for-keeper](shelf-passes-for-keeper.md): A shelf's certificate passed for a keeper's
- [shelf-start-waits-for-others-writes](shelf-start-waits-for-others-writes.md): A shelf's start waited for other programs' writes
- [shell-goes-back-silently](shell-goes-back-silently.md): A shell began earlier than it was asked to
- [shell-has-old-variables](shell-has-old-variables.md): A shell had the old version's variables
- [shell-sets-off-faults](shell-sets-off-faults.md): A shell's calls set off faults
- [shelves-tests-under-load](shelves-tests-under-load.md): Three tests of shelves failed on a loaded machine
- [shift-charges-spare-blocks](shift-charges-spare-blocks.md): A collapse or an insert could fill the disk
- [shift-loses-blocks](shift-loses-blocks.md): Collapsing or inserting a range gave and took blocks by what the pages held
- [shm-size-changes-owner](shm-size-changes-owner.md): `shm_size` gave `/dev/shm` to the service's user
- [short-instruction-in-operand](short-instruction-in-operand.md): A limit: a short instruction inside another reaches the real processor
- [short-queue-too-fast](short-queue-too-fast.md): TCP seemed faster than Linux's behind a very short queue
- [shrink-drops-install-sync](shrink-drops-install-sync.md): `shrink` kept a power cut, and dropped the sync before it
- [shrink-drops-remedy](shrink-drops-remedy.md): `shrink` left a scenario that fails with the bug fixed
- [shrink-result-unconfined](shrink-result-unconfined.md): `shrink` didn't check what its final run read
- [shrunk-fork-stays-undecided](shrunk-fork-stays-undecided.md): A shrunk scenario could never pass
- [shrunk-loses-sometimes](shrunk-loses-sometimes.md): A shrunk scenario cut off an assertion's time
- [shrunk-scenario-freezes-seed](shrunk-scenario-freezes-seed.md): A shrunk scenario had `{seed}` as a number
- [shrunk-site-fails-fix](shrunk-site-fails-fix.md): A shrunk scenario failed for ever once its bug was fixed
- [shrunk-waives-failed-assertion](shrunk-waives-failed-assertion.md): `shrink` waived the very assertion that had failed
- [shrunk-waives-listed-trigger](shrunk-waives-listed-trigger.md): `shrink` waived the user's own trigger
- [shut-down-upgrade-passes](shut-down-upgrade-passes.md): An upgrade passed though a shutdown kept it from running
- [shutdown-blames-finished-helper](shutdown-blames-finished-helper.md): A helper's answer was taken for a failure
- [shutdown-spares-daemon](shutdown-spares-daemon.md): `shutdown_time` did nothing to a daemon
- [siblings-share-history](siblings-share-history.md): Two clients that one script started were paired as one
- [sick-machine-checker-believed](sick-machine-checker-believed.md): A checker's failure on a sick machine was believed
- [sick-pass-overrules-failure](sick-pass-overrules-failure.md): A sweep that was resumed on a sick machine overruled its true failures
- [sick-worker](sick-worker.md): One sick worker used up the tries of healthy seeds
- [side-programs-blamed-at-stop](side-programs-blamed-at-stop.md): Programs beside a server were blamed at its stop
- [sidecar-awaited-until-ready](sidecar-awaited-until-ready.md): Sidecar awaited until ready
- [sigcont-leaves-children-paused](sigcont-leaves-children-paused.md): A guest's `SIGCONT` left a stopped script's children paused
- [sigio-spinner-freezes](sigio-spinner-freezes.md): A spinner never got its SIGIO
- [signal-check-ends-job-early](signal-check-ends-job-early.md): A job that polled between its parts was taken for an event loop
- [signalled-zombie-passes](signalled-zombie-passes.md): A server that died of `SIGPIPE` passed if nobody waited for it
- [signature-keeps-units-and-addresses](signature-keeps-units-and-addresses.md): One bug had a signature for each unit and address
- [signatures-vary](signatures-vary.md): A leak's size and a host's name stayed in signatures
- [signed-numbers-split-signature](signed-numbers-split-signature.md): A number's sign split a signature
- [sigstop-leaves-su-stopped](sigstop-leaves-su-stopped.md): A fault's `SIGSTOP` left `su` stopped for good
- [sigstop-misses-wrapped-server](sigstop-misses-wrapped-server.md): `SIGSTOP` stopped only a start script
- [simulated-test-passes-unrun](simulated-test-passes-unrun.md): A test could pass in pytest without having run as it was asked to
- [skewed-waits](skewed-waits.md): A wait from a clock that was ahead hid later ones
- [skippable-frame-refused](skippable-frame-refused.md): Skippable frame refused
- [slow-anytime-is-asked-about](slow-anytime-is-asked-about.md): A slow `anytime_` command was taken to hang
- [slow-clock-deletes-new-store](slow-clock-deletes-new-store.md): The retention deleted a new store whose submitter's date was behind
- [slow-disk-copy-hangs](slow-disk-copy-hangs.md): A copy between two slow files never returned
- [slow-disk-wakes-all](slow-disk-wakes-all.md): Under `slow_disk`, each finished sync woke every waiter
- [slow-keeper-backdates-store](slow-keeper-backdates-store.md): A keeper's slow date made a new store old
- [slow-link-stores-nothing](slow-link-stores-nothing.md): A worker on a slow link could store no large run
- [slow-msync-copies-whole-file](slow-msync-copies-whole-file.md): A slow `msync` compared the whole file
- [slow-path-other-bytes](slow-path-other-bytes.md): `--no-fast-path` changed the digest of a program with a stray pointer (K32, K51)
- [slow-poller-never-counted](slow-poller-never-counted.md): A worker that polled seldom froze all hosts
- [slow-sample-excuses-leavers](slow-sample-excuses-leavers.md): One slow sample excused every host that left
- [slow-slices-escape-budget](slow-slices-escape-budget.md): Slow generated code escaped `cpu_budget`
- [slow-spinner-no-result](slow-spinner-no-result.md): A slow loop used up `cpu_budget` on its way to being counted
- [slow-store-multiplies-writes](slow-store-multiplies-writes.md): A slow link got a write for every shelf
- [slow-sync-covers-later-writes](slow-sync-covers-later-writes.md): A slow sync also saved what was written while it waited
- [slow-whole-sync-covers-later-writes](slow-whole-sync-covers-later-writes.md): A slow `sync`, `syncfs` or synchronous write saved later writes
- [slow-write-cancelled](slow-write-cancelled.md): A write that had been made was called cancelled
- [slowed-job-passes](slowed-job-passes.md): A daemon's job was slowed, and what failed at its end was never reached
- [small-lag-passes](small-lag-passes.md): Small lags added up, and hid a failure
- [small-node-lacks-copies](small-node-lacks-copies.md): Nodes of very different sizes kept only two copies of some objects
- [small-receive-buffer-never-grows](small-receive-buffer-never-grows.md): A small receive buffer never grew
- [small-write-cut](small-write-cut.md): Chaos cut a small write to a nearly empty socket
- [snapshot-beneath-stalled-node](snapshot-beneath-stalled-node.md): A store's node missed that its disk had gone back to a snapshot
- [snapshot-exceeds-budget](snapshot-exceeds-budget.md): A snapshot of a preforking server took many times its budget
- [snapshot-misses-later-link](snapshot-misses-later-link.md): A snapshot served a scenario whose later link differed
- [snapshot-of-skipped-journal](snapshot-of-skipped-journal.md): A snapshot of a skipped keeper's whole disk ended the warning
- [snapshot-unsaved-near-budget](snapshot-unsaved-near-budget.md): A snapshot was sometimes not saved near the memory budget
- [snapshot-unused-on-6.1](snapshot-unused-on-6.1.md): A restored run could begin again from time zero
- [snmp6-short](snmp6-short.md): `/proc/net/snmp6` lacked most of its keys
- [socket-changes-role](socket-changes-role.md): A TCP socket could listen after it had connected
- [socket-corners](socket-corners.md): Some thirty small answers of sockets were not Linux's
- [sockets-copied-pages](sockets-copied-pages.md): Sockets got copies of the pages that `sendfile` and `splice` lend
- [sought-store-in-trace](sought-store-in-trace.md): A limit: a program that looks for the shim's state can overwrite it
- [sound-osd-called-forked](sound-osd-called-forked.md): A sound node without its monitor can be kept out as if it had another history
- [source-taken-for-object](source-taken-for-object.md): gdb could not search a source that began with `%`
- [sourceless-report-passes](sourceless-report-passes.md): A defect passed if its class or its program had no source
- [sparse-copy-called-damaged](sparse-copy-called-damaged.md): An exact copy of a store was called damaged, if it had holes for its zeros
- [sparse-file-swallowed](sparse-file-swallowed.md): The holes of an input file filled the memory
- [spent-hunt-hides-waiting](spent-hunt-hides-waiting.md): A hunt whose core time is spent hides a waiting seed
- [spin-handover-slows](spin-handover-slows.md): Threads that handed over by spinning got ever slower
- [spin-not-parked](spin-not-parked.md): A plain spin was not parked after an earlier back-off
- [spin-through-many-pages](spin-through-many-pages.md): A spin through many pages of writable code was never parked
- [spinner-awaits-cued-signal](spinner-awaits-cued-signal.md): A spinner never got the signal of a cued fault
- [spinner-awaits-signal](spinner-awaits-signal.md): A lone spinner never got its signal
- [spinning-daemon-stopped](spinning-daemon-stopped.md): A daemon that had polled and then slept stopped the run
- [spinning-handover-freezes](spinning-handover-freezes.md): Threads that handed over by spinning froze all hosts
- [splice-hides-reset](splice-hides-reset.md): `splice` took a reset for the end of the stream
- [split-placeholder-passes](split-placeholder-passes.md): A placeholder with a space reached the program in halves
- [split-sweep-passes](split-sweep-passes.md): A split sweep passed, and went on
- [split-symbols-forge-line](split-symbols-forge-line.md): A newline in a file that gdb opened itself forged a line
- [spool-outlives-power-cut](spool-outlives-power-cut.md): A spooled report was taken for an old copy after a power cut
- [spooled-report-passes](spooled-report-passes.md): The control that masks old frames excused new reports
- [sqlite-names-a-read-only-disk](sqlite-names-a-read-only-disk.md): A program was blamed for giving up on a read-only disk in SQLite's words
- [stack-ends-at-a-gibibyte](stack-ends-at-a-gibibyte.md): The main stack ended at 1 GiB, whatever its limit
- [stack-grows-ahead](stack-grows-ahead.md): A stack grew 1 MiB further than on Linux
- [stack-mapped-whole](stack-mapped-whole.md): A lowered limit on the stack took back pages that had been touched
- [stack-not-grown](stack-not-grown.md): A `read` below a stack stopped the run
- [stale-disk-first-loses-group](stale-disk-first-loses-group.md): An old disk that meets two empty ones wins for good
- [stale-junit-stays](stale-junit-stays.md): An old green JUnit file stays after a refusal
- [stale-stack-in-last-instant](stale-stack-in-last-instant.md): gdb showed a stale stack for a crash in the last instant of a `stop_after`
- [stale-worker-mixes-files](stale-worker-mixes-files.md): A worker ran a new sweep with an old sweep's files
- [stall-hides-last-words](stall-hides-last-words.md): A stall in a process's last line misled `explain`
- [stall-restarts-run](stall-restarts-run.md): 50 ms of unseen CPU time had a whole run begin again
- [stalled-control-two-digests](stalled-control-two-digests.md): A control that ran out of real time gave a slow machine another digest
- [stalled-keep-permits](stalled-keep-permits.md): Stalled workers kept a machine's permits
- [stalled-write-of-old-files](stalled-write-of-old-files.md): A stalled worker stored one job of old files in a store that had kept only its head
- [start-date](start-date.md): A server that refuses the year 2000 could not be started
- [stat-error-holes-stored-file](stat-error-holes-stored-file.md): One failed `stat` of the real disk left a gap in a stored file
- [state-folder-changes-home](state-folder-changes-home.md): The first sweep changed what guests saw of a home directory
- [stated-differences](stated-differences.md): Differences from Linux that only the manual tells of
- [static-go-sdk-blamed](static-go-sdk-blamed.md): The Go SDK failed every program that was built without cgo
- [status-command-taken-for-server](status-command-taken-for-server.md): A status command was taken for the server
- [status-counts-run-twice](status-counts-run-twice.md): The status counted a run as both running and queued
- [status-hides-outlived-defect](status-hides-outlived-defect.md): A thread's defect passed if its process later left with 143
- [status-misses-full-keepers](status-misses-full-keepers.md): The status called a fleet whole whose keepers had no room for an input
- [status-misses-inodes](status-misses-inodes.md): A shelf with no inodes was called serving
- [status-misses-kept-build](status-misses-kept-build.md): The status missed the loss of the build for expired runs
- [status-misses-lost-group](status-misses-lost-group.md): `store status` exited with 0 while some data was on no disk
- [status-too-early](status-too-early.md): `store status` said that all copies were there before they were
- [status-whole-beyond-1000-copies](status-whole-beyond-1000-copies.md): A large fleet was called whole after a blob had vanished
- [stdout-false-pipe](stdout-false-pipe.md): Standard output was a pipe only to `fstat`
- [steady-workload-is-overdue](steady-workload-is-overdue.md): A steady workload left `reached` undecided
- [step-after-ss](step-after-ss.md): A load of `ss` hid the next instruction from a step
- [step-into-patch](step-into-patch.md): A debugger's replay didn't stop at a step into a patch
- [step-unlike-translation](step-unlike-translation.md): The watchdog's step did something else than the translation
- [stepped-for-ever](stepped-for-ever.md): A hot page of generated code was stepped for ever
- [stepped-trap-flag](stepped-trap-flag.md): Stepped code lost its own trap flag, and could see ours
- [stepping-program-uncovered](stepping-program-uncovered.md): A program that stepped over a load of `ss` had another digest under `coverage`
- [stop-after-cuts-startup](stop-after-cuts-startup.md): `stop_after` stopped a run in a server's start
- [stop-after-cuts-tee](stop-after-cuts-tee.md): `stop_after` cut off a client's last lines
- [stop-after-outruns-hold](stop-after-outruns-hold.md): `stop_after` passed in the middle of a computation
- [stop-after-spares-daemon](stop-after-spares-daemon.md): `stop_after` excused a daemon from its shutdown
- [stop-excuses-silent-zombie](stop-excuses-silent-zombie.md): A later fault excused a dead worker
- [stop-faults-is-missing](stop-faults-is-missing.md): A workload could not stop the faults
- [stopped-mid-instruction](stopped-mid-instruction.md): A counted thread stayed inside an `inc` across a stop
- [stopped-reader-blames-filter](stopped-reader-blames-filter.md): A stop blames the filter whose reader it has ended
- [stopped-worker-excuses-master](stopped-worker-excuses-master.md): A master that stopped its worker passed on that excuse
- [store-dated-late](store-dated-late.md): A store through a mapping was dated by the next look at its file
- [store-fills-disk](store-fills-disk.md): A small store could fill the disk, or earn any budget (K21)
- [store-index-bomb](store-index-bomb.md): A store's archive could unpack to a trace index of any size
- [store-names-millions](store-names-millions.md): A store that named ten million seeds took 2 GB (K21)
- [store-overwrites-itself](store-overwrites-itself.md): A repeated store that overwrote itself ended where real time said
- [store-tests-guess](store-tests-guess.md): A store's writer could test a guess at the submitter's file (K21)
- [store-to-last-page](store-to-last-page.md): A store through `MAP_FAILED` overflowed a sum
- [stored-formula-computed](stored-formula-computed.md): A stored run with a formula in a script gave another run
- [stores-ignore-disk-size](stores-ignore-disk-size.md): Stores into a mapping ignored the disk's size
- [strangers-plan-takes-files](strangers-plan-takes-files.md): `results` with a stranger's plan uploaded the user's files
- [strangers-take-all-descriptors](strangers-take-all-descriptors.md): Connections with no certificate could take all of a server's descriptors
- [strangers-traceback-hides-own](strangers-traceback-hides-own.md): Another script's traceback hid a program's own in the same write
- [streams-that-break-without-a-crash](streams-that-break-without-a-crash.md): Streams broke in random networks where nothing crashed: not our bug
- [stress-corners](stress-corners.md): Three answers that `stress-ng --verify` took for failures
- [strict-pytest-passes-dead-thread](strict-pytest-passes-dead-thread.md): A project whose warnings are errors passes a dead thread
- [strike-given-to-twin-entry](strike-given-to-twin-entry.md): A strike was put down to an entry that waited for another line
- [su-probe-refused](su-probe-refused.md): A probe under `su -c` was refused
- [su-shell-drops-request](su-shell-drops-request.md): A server below `su -c` was never told to end
- [submitter-misses-own-input](submitter-misses-own-input.md): A submitter ended for lack of its own file
- [subpath-file-is-folder](subpath-file-is-folder.md): Subpath file is folder
- [subshell-borrows-search](subshell-borrows-search.md): A subshell that had told of a loss borrowed the excuse of its `grep`
- [supplement-forges-line](supplement-forges-line.md): Symbols that were forged across two files forged a line
- [sweep-overfills-ids](sweep-overfills-ids.md): A sweep kept starting more runs than had process ids
- [sweep-spares-too-many](sweep-spares-too-many.md): A sweep left too many hosts unpacked for the process ids
- [sweep-stopped-exits-1](sweep-stopped-exits-1.md): A sweep whose seeds were only stopped exited with 1
- [symbol-draws](symbol-draws.md): A symbol drew on the terminal through gdb (K86)
- [symbol-forges-line](symbol-forges-line.md): A newline in a symbol forged a line of gdb's output
- [symbol-overwrites-line](symbol-overwrites-line.md): In gdb's TUI, a symbol wrote over its own line, and over others
- [sync-moves-mtime](sync-moves-mtime.md): A sync moved the time of a mapped file that nobody had changed
- [synced-zeros-lose-blocks](synced-zeros-lose-blocks.md): Synced zeros lost their blocks in a power cut
- [syncfs-hides-loss](syncfs-hides-loss.md): `syncfs` hid a failed sync
- [sysroot-path-cut](sysroot-path-cut.md): `debug` looked in the wrong folder if TMPDIR had a newline in it, or wasn't UTF-8
- [task-defect-passes](task-defect-passes.md): An assertion that ended only a task or a request passed
- [tcp-probe-is-no-connection](tcp-probe-is-no-connection.md): Tcp probe is no connection
- [tee-excuses-sigpipe](tee-excuses-sigpipe.md): A `tee` excused a `SIGPIPE` from a socket
- [tee-hides-assertion](tee-hides-assertion.md): A pipe into `tee` hid an assertion from a restart policy
- [temp-folders-public](temp-folders-public.md): Temporary copies of a run could be read by every user
- [temporary-name-idles-fleet](temporary-name-idles-fleet.md): A guest's `mkstemp` left every seed waiting
- [temporary-names-slow-sweep](temporary-names-slow-sweep.md): Temporary names made a sweep cost the square of its seeds
- [terminal-echo](terminal-echo.md): A terminal echoed what an interrupt had discarded
- [terminal-flow](terminal-flow.md): A key undid `tcflow`, and `TIOCNOTTY` left a job stopped
- [test-commands-escape-memory-limit](test-commands-escape-memory-limit.md): A test command could use any memory
- [test-project-corners](test-project-corners.md): Small differences that the Linux Test Project found
- [tests-that-could-not-fail](tests-that-could-not-fail.md): Three things that the tests never compared
- [tests-without-limits](tests-without-limits.md): A hang in a test blocked CI for ever, and tests depended on what else was installed
- [thousands-comma-from-zero](thousands-comma-from-zero.md): `--seeds 0..2,000` swept three seeds
- [thousands-comma-sweeps-three](thousands-comma-sweeps-three.md): `--seeds 1..2,000` swept three seeds
- [thousands-read-as-list](thousands-read-as-list.md): `--seeds 1..2,500` swept three seeds
- [tight-budget-ends-forks](tight-budget-ends-forks.md): A process that forked under a tight budget ended the run
- [tight-keeper-stalls-sweep](tight-keeper-stalls-sweep.md): An elected keeper with little room held up sweeps
- [timer-overruns-short](timer-overruns-short.md): A fast timer lost overruns, and its next signal was late
- [timer-signal-merged](timer-signal-merged.md): Of two timers with one signal, the second was lost
- [tmpfs-hides-secrets](tmpfs-hides-secrets.md): A tmpfs at `/var/run` hid the secrets in `/run/secrets`
- [tmpfs-load-unseen](tmpfs-load-unseen.md): A load on tmpfs was unseen if its mapping was executable
- [tmpfs-store-dated](tmpfs-store-dated.md): A store on tmpfs dated its file where Linux's doesn't
- [tmpfs-zeros-unseen](tmpfs-zeros-unseen.md): On tmpfs a hole could stay a hole in a very scattered loop
- [tolerated-error-reruns-step](tolerated-error-reruns-step.md): A step was run again for a job that tolerated an error
- [too-many-hosts-misadvised](too-many-hosts-misadvised.md): More hosts than any run can have were not refused as bad input
- [torn-backup-counts](torn-backup-counts.md): `store status` counted the copies on a torn backup
- [touched-file-stops-sweep](touched-file-stops-sweep.md): A `touch` stopped a sweep, and a deleted file failed its seeds
- [trace-false-values](trace-false-values.md): `trace` showed half lines, wrong signs, and no change of partition
- [trace-spells-key](trace-spells-key.md): A trace spelled out a key that was read byte by byte
- [traced-helper-is-blamed](traced-helper-is-blamed.md): A shell's trace was taken for a complaint
- [trailing-job-reruns-step](trailing-job-reruns-step.md): A step was run again for a job that it had left to finish
- [trampolines-overwritten](trampolines-overwritten.md): A fixed mapping below a program took its trampolines away
- [translated-fault-run-again](translated-fault-run-again.md): Generated code that had faulted was run again on the processor
- [translated-signal-fails-server](translated-signal-fails-server.md): A server was blamed for answering its script's signal
- [trap-flag-dropped](trap-flag-dropped.md): The trap flag gave one `SIGTRAP`, and was then silently off (K27)
- [trap-flag-lost-in-kernel](trap-flag-lost-in-kernel.md): A program's trap flag was lost if its next instruction entered the kernel
- [trap-flag-steps-trampoline](trap-flag-steps-trampoline.md): A program's trap flag stepped the way to a trampoline
- [triggered-pick-never-changes](triggered-pick-never-changes.md): A fault that a line set off always picked one host
- [tuples-let-killed-test-pass](tuples-let-killed-test-pass.md): Tuples let killed test pass
- [twin-checks-share-signature](twin-checks-share-signature.md): Two checks shared a signature
- [two-bugs-one-ending](two-bugs-one-ending.md): A limit: two bugs that leave the very same trace can stand in for each other
- [two-fleets-one-prefix](two-fleets-one-prefix.md): One fleet's audit deleted another's traces
- [two-mistakes-one-errno](two-mistakes-one-errno.md): Four calls gave another error than Linux
- [two-retirements-stop-fleet](two-retirements-stop-fleet.md): Two retirements at once left one shelf
- [two-stalled-workers](two-stalled-workers.md): A job waited for good for two stalled workers
- [udp-send-gives-no-edge](udp-send-gives-no-edge.md): A datagram to the same host gave its sender no edge
- [unasked-instructions](unasked-instructions.md): An instruction beyond the model gave a second digest
- [undecided-called-passed](undecided-called-passed.md): An undecided seed is stored as a pass
- [undefined-flags](undefined-flags.md): A limit: in native code, undefined flags are the vendor's
- [undeletable-copy-stops-repair](undeletable-copy-stops-repair.md): A copy that couldn't be deleted kept its blob from being mended
- [undelivered-kill-called-struck](undelivered-kill-called-struck.md): A kill that nobody felt was said to have struck
- [unfit-machine-hides-failure](unfit-machine-hides-failure.md): A sweep that gave up on its machines didn't report its failure
- [unhashable-churn-crawls](unhashable-churn-crawls.md): Idle threads on a spinlock never rested beside a large mapping
- [unhealthy-dependency-passes](unhealthy-dependency-passes.md): Unhealthy dependency passes
- [unheard-log-passes](unheard-log-passes.md): A defect passed under a restart policy if it was only logged in a way that was not searched
- [unheard-reports](unheard-reports.md): The end of Python's main thread was not heard
- [unheld-writes-go-back](unheld-writes-go-back.md): Without seccomp, a store's node can miss that its disk has gone back
- [unindexed-image-missed](unindexed-image-missed.md): An image that Docker's index lacks was missed
- [unix-buffer-miscounted](unix-buffer-miscounted.md): Unix sockets held other numbers of messages than on Linux
- [unknown-class-passes](unknown-class-passes.md): A defect that Java logged only to a file passed if its class came from no file that we know
- [unknown-must-reach-passes](unknown-must-reach-passes.md): A message in `must_reach` that no run declared asked for nothing
- [unknown-sickness-blames-seeds](unknown-sickness-blames-seeds.md): A machine that was sick in an unknown way set healthy seeds aside for good
- [unlisted-corners](unlisted-corners.md): Sixteen flags, limits and entries were refused or ignored in silence
- [unlisted-fatal-line-passes](unlisted-fatal-line-passes.md): A fatal line in an unlisted log let an earlier error excuse the end
- [unlisted-run-forgotten](unlisted-run-forgotten.md): A run whose layer was lost with its witness could be forgotten
- [unmatched-image-ignored](unmatched-image-ignored.md): Unmatched image ignored
- [unmet-without-results](unmet-without-results.md): An assertion failed as never met, though a run without a result may have met it
- [unnamed-image-ignored](unnamed-image-ignored.md): An archive given by `--image` was ignored
- [unopened-source-passes](unopened-source-passes.md): A defect that Python logged to a file passed if it had not opened the source of some frame
- [unpadded-layer-refused](unpadded-layer-refused.md): Unpadded layer refused
- [unparsed-job-ends-worker](unparsed-job-ends-worker.md): A worker exited at a job that it couldn't read
- [unprinted-report-passes](unprinted-report-passes.md): A report passed in a binary file or a mapped log
- [unprovoked-end-splits-signature](unprovoked-end-splits-signature.md): One failure of Redis had two signatures
- [unread-netlink-answers](unread-netlink-answers.md): Netlink kept every answer that nobody read
- [unreadable-folder-stops-store](unreadable-folder-stops-store.md): One unreadable folder stopped a whole store
- [unreadable-object-called-whole](unreadable-object-called-whole.md): An object that could never be read was called whole
- [unreadable-shelf-bars-machine](unreadable-shelf-bars-machine.md): An unreadable shelf kept copies from its whole machine
- [unreadable-shelf-never-retires](unreadable-shelf-never-retires.md): A shelf that could read no copy could not be retired
- [unready-server-blamed-for-reads](unready-server-blamed-for-reads.md): A server with no `ready` was blamed for refusing to start
- [unrecognised-report-passes](unrecognised-report-passes.md): A defect passed if a library caught it, printed it and went on
- [unreported-defect-passes](unreported-defect-passes.md): A defect that a program kept to itself passed under a restart policy
- [unseen-loss-untold](unseen-loss-untold.md): A sync succeeded after a loss that nobody had been told of
- [unsent-mark-cuts-first-flight](unsent-mark-cuts-first-flight.md): `TCP_NOTSENT_LOWAT` cut a write that any Linux takes whole
- [unstarted-upgrade-passes](unstarted-upgrade-passes.md): A sweep passed an upgrade whose new version never ran
- [unsupported-start-is-verdict](unsupported-start-is-verdict.md): An unsupported program that the scenario started gave a verdict, and no named error
- [unswept-code](unswept-code.md): Generated code reached the real processor by a second entry to its page
- [unusable-image-pinned](unusable-image-pinned.md): An image for arm64 was pinned
- [unused-archive-blamed](unused-archive-blamed.md): A client was blamed, by a guess, for a zipapp's traceback that it had logged
- [unused-state-accessible](unused-state-accessible.md): A wild pointer into the shim's range crashed in most runs of a seed, but not in all
- [unwaited-cat-fails-server](unwaited-cat-fails-server.md): The zombie of a `cat` failed a healthy server
- [unwaited-grep-fails-server](unwaited-grep-fails-server.md): The zombie of a `grep` failed a healthy server
- [unwaited-server-passes](unwaited-server-passes.md): Three failures that nobody read passed
- [unwatched-log-passes](unwatched-log-passes.md): A log that nothing opened, or a silent SDK, let its check pass
- [upgrade-blames-once-daemon](upgrade-blames-once-daemon.md): An upgrade blamed a daemon for its own `SIGKILL`
- [upgrade-deafens-assertions](upgrade-deafens-assertions.md): After an upgrade, the SDK's assertions went unheard
- [upgrade-misses-last-step](upgrade-misses-last-step.md): An upgrade missed if its last host had nothing to run
- [upgrade-never-set-up](upgrade-never-set-up.md): After an upgrade, `setup_complete` could not come
- [upgrade-skips-daemons-ready](upgrade-skips-daemons-ready.md): An upgrade didn't wait for a server that daemonizes
- [upgrade-starts-empty-folders](upgrade-starts-empty-folders.md): The manual's upgrade started servers on empty folders
- [upgrade-strikes-in-quiet](upgrade-strikes-in-quiet.md): An upgrade took hosts down in the quiet period
- [upgraded-hunt-loses-first-run](upgraded-hunt-loses-first-run.md): The first run of a hunt of 0.1.0 was never made again
- [upgraded-journal-stays-skipped](upgraded-journal-stays-skipped.md): A journal that was skipped during an upgrade stayed missing
- [uplink-drops-when-slowed](uplink-drops-when-slowed.md): A host dropped its own packets when its link slowed down
- [upnp-description-is-incomplete](upnp-description-is-incomplete.md): The NAT's description of UPnP had no types
- [user-timeout-cuts-healthy-connection](user-timeout-cuts-healthy-connection.md): TCP_USER_TIMEOUT ended connections that had lost nothing
- [usr-link-escapes](usr-link-escapes.md): A listing could reach behind a link
- [utf16-report-passes](utf16-report-passes.md): A report in UTF-16 was not heard
- [vanished-series-counts-as-growth](vanished-series-counts-as-growth.md): A series that vanished counted as growth
- [variant-drops-settings](variant-drops-settings.md): A variant was another scenario than the run's
- [vendor-results-silent](vendor-results-silent.md): `rsqrtps` and `rcpps` gave the vendor's own results
- [venv-source-taken-for-report](venv-source-taken-for-report.md): Making a virtual environment failed the run
- [venv-starts-slowly](venv-starts-slowly.md): A virtual environment started slowly unless its times were kept
- [verify-misdescribed](verify-misdescribed.md): The page on `verify` misdescribed its check of bandwidth (K72)
- [verify-skips-new-seeds](verify-skips-new-seeds.md): `sweep --verify` ran no new seed, and passed
- [verify-skips-rot](verify-skips-rot.md): `sweep --verify` found a rotten trace, and reported its seed as passed
- [version-omits-translate](version-omits-translate.md): The version left out counted execution
- [versions-test-commands-unnoticed](versions-test-commands-unnoticed.md): Test commands in a version's image went unnoticed
- [virtual-address-only-in-subnet](virtual-address-only-in-subnet.md): An added address could be reached only from its own /24
- [vmsplice-copied](vmsplice-copied.md): `vmsplice` copied, and so hid a buffer that was used again too soon
- [volume-in-memory](volume-in-memory.md): A volume below `/run` or a tmpfs lost its synced files at a power cut
- [volume-stays-moved](volume-stays-moved.md): After a reboot, a volume was not at its place
- [volumes-from-seeded-backwards](volumes-from-seeded-backwards.md): An inherited volume was filled from the heir's image
- [voter-holds-up-full-reads](voter-holds-up-full-reads.md): A keeper that kept its vote held up reads from full keepers
- [waitall-cut-short](waitall-cut-short.md): `MSG_WAITALL` gave up on data that had arrived
- [waiter-blamed](waiter-blamed.md): A process was blamed for waiting on a step that a fault had halted
- [waiter-never-returns](waiter-never-returns.md): A server waited for ever for a sidecar that was shut down
- [waiting-call-not-in-json](waiting-call-not-in-json.md): `trace syscalls --json` left out the calls that never returned
- [waiting-corners](waiting-corners.md): Four more small answers of sockets were not Linux's
- [waiting-poller-stopped](waiting-poller-stopped.md): A poller that only waited stopped the run, once its host was counted
- [wal-reset-unproven](wal-reset-unproven.md): The README claimed a find that might have had another cause (K71)
- [walker-hides-unpinned-folder](walker-hides-unpinned-folder.md): Another program's walk passed for a checker's
- [watch-freed-memory](watch-freed-memory.md): A watchpoint on memory that was unmapped ended the session
- [watch-note-exhausts-mappings](watch-note-exhausts-mappings.md): Watching first stores used up a process's real mappings
- [watchdog-steps-odd-branches](watchdog-steps-odd-branches.md): The watchdog stepped far branches, and instructions that the translator refuses
- [whiteout-undoes-file](whiteout-undoes-file.md): Whiteout undoes file
- [whole-list-called-lost](whole-list-called-lost.md): A whole list of files was called lost
- [whole-sync-never-struck](whole-sync-never-struck.md): A fault that held up `sync` was said not to have struck
- [whole-without-a-beginning](whole-without-a-beginning.md): A fleet was called whole while every run of a fork was lost
- [wide-text-misread](wide-text-misread.md): A forbidden word in UTF-16 passed behind a narrow prefix
- [wild-stores](wild-stores.md): A wild store into the shim's state left a wrong trace
- [windowed-triggers-swap](windowed-triggers-swap.md): Two faults with a `between` swapped places when written out
- [wipe-keeps-room](wipe-keeps-room.md): A wiped disk stayed full
- [wipe-leaves-directories](wipe-leaves-directories.md): A wipe of `data/*` left the directories in `data`
- [withheld-history-passes](withheld-history-passes.md): A checker passed without its history
- [work-taken-for-spinning](work-taken-for-spinning.md): Loops that moved data by AIO or message queues were slowed
- [worker-assertion-lost](worker-assertion-lost.md): A worker under another account couldn't open the SDK's file
- [worker-cache-shared](worker-cache-shared.md): A worker gave one store the files of another
- [worker-has-copies-deleted](worker-has-copies-deleted.md): A worker's facts had all copies of a failing run deleted
- [worker-hoards-descriptors](worker-hoards-descriptors.md): A worker ran out of descriptors after many short sweeps
- [worker-keeps-old-files](worker-keeps-old-files.md): A worker stored runs of an old file in a store that had been emptied
- [worker-misjudges-memory](worker-misjudges-memory.md): Workers kept room only for a sweep's mean run
- [worker-orders-runs](worker-orders-runs.md): A worker could have seeds run that nobody ordered
- [worker-room-measured-once](worker-room-measured-once.md): A worker that started beside a large program stayed small
- [worker-spoils-finished-run](worker-spoils-finished-run.md): A worker's fact made a finished run unfetchable
- [worker-stands-in-for-daemon](worker-stands-in-for-daemon.md): A worker stood in for the master of a daemon
- [worker-starts-slowly-behind-a-cut](worker-starts-slowly-behind-a-cut.md): A worker that started while it was cut off from the elected keeper waited 7 s for a job
- [workers-share-no-ids](workers-share-no-ids.md): Workers on one machine took each other's process ids, and seeds were set aside
- [working-relay-has-no-result](working-relay-has-no-result.md): A relay that worked between its polls could never pass
- [wrapped-exception-named-by-catcher](wrapped-exception-named-by-catcher.md): A wrapped error was known by the place that passed it on
- [wrapped-reports-unheard](wrapped-reports-unheard.md): Reports went unheard for what was around them
- [wrapped-server-ignores-shutdown](wrapped-server-ignores-shutdown.md): A wrapped server that ignored its shutdown passed
- [wrapper-drops-status](wrapper-drops-status.md): `server; cleanup` passed though the server had failed
- [wrapper-goes-past-defect](wrapper-goes-past-defect.md): A wrapper that went past its server's assertion hid it
- [write-from-beyond-user-space](write-from-beyond-user-space.md): A write to `/dev/null` from beyond user space succeeded
- [written-chaos-differs](written-chaos-differs.md): Chaos that was written out as faults gave another run
- [written-chaos-other-control](written-chaos-other-control.md): Chaos that was written out could have the same digest and another verdict
- [written-chaos-other-jobs](written-chaos-other-jobs.md): Chaos that was written out as faults could give another digest
- [written-chaos-other-program](written-chaos-other-program.md): A written scenario could give no result once its program had changed
- [written-chaos-other-seed](written-chaos-other-seed.md): Other seeds of a written scenario were lost to chaos that it doesn't have
- [written-scenario-drops-picked-partition](written-scenario-drops-picked-partition.md): A partition that picked at a line was not written out
- [written-scenario-drops-unstruck](written-scenario-drops-unstruck.md): `trace scenario` wrote a failed run as one that passes
- [written-scenario-seen-by-guests](written-scenario-seen-by-guests.md): A written-out scenario changed the run by being there
- [written-triggers-swap](written-triggers-swap.md): Two faults at one line swapped places when written out
- [wrong-library-loaded](wrong-library-loaded.md): The linker was handed another library than it had asked for
- [wrong-service-name-resolves](wrong-service-name-resolves.md): Wrong service name resolves
- [x87-pointers-vanish](x87-pointers-vanish.md): `fegetenv` showed when the real processor was interrupted
- [x87-undefined-codes](x87-undefined-codes.md): A counted program saw the real x87 unit's undefined condition codes
- [xfail-without-test](xfail-without-test.md): Xfail without test
- [yields-to-hung-node](yields-to-hung-node.md): A node went on standing aside for one whose disk hung
- [zeros-are-not-resident](zeros-are-not-resident.md): Memory that was filled with zeros didn't count as resident
- [zeros-stay-a-hole](zeros-stay-a-hole.md): A hole could stay a hole after a store of zeros
- [zeros-take-time](zeros-take-time.md): Zeros in a stranger's store took any time to unpack
- [zombie-files-differ](zombie-files-differ.md): Root could not open a zombie's `environ` or `auxv`
- [zombie-kept-its-proc-files](zombie-kept-its-proc-files.md): A zombie's files in `/proc` still belonged to its user
- [zstd-image-not-pulled](zstd-image-not-pulled.md): Zstd image not pulled
