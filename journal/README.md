# The journal

Each entry records one design decision or one investigation: the problem, the options that were tried, the figures that settled it, and the wrong
guesses. An entry tells how things stood when it was written. The book and [ARCHITECTURE.md](../ARCHITECTURE.md) say how they stand now.

To understand the design, begin with [catching calls](interception.md), [when hosts run](scheduling.md) and [the trace's format](trace-format.md).

[The list of bugs](bugs/README.md) has a short entry for each that has been found since `b49ecbf`.

## Running unmodified programs

- [Catching calls and running threads](interception.md): how every syscall and clock read reaches us, and what each way of doing that costs.
- [Patching code](patching.md): changing instructions in a program whose code can't always be told from its data.
- [Running code in place](in-place.md): how pages in doubt leave the translator, and why generated code stays there.
- [Lean translations](lean-translations.md): generated code with no counts and real returns, and which code of a file is translated at all.
- [Smaller code caches](smaller-caches.md): where a Node.js process's memory goes, and why 300 still take more than in Shadow.
- [Asking for files](inputs.md): how thousands of processes look up real files, and how each look-up is recorded.
- [The linker's cache](linker-cache.md): why a run must not depend on libraries that it doesn't use.
- [Parking loops that make no call](spins.md): proving that a spinning thread changes nothing.
- [Threads that push each other out of their cycles](churn.md): telling a handover from idle contention.
- [A loop that counts, in the JVM](preemption-points.md): preemption points, and the counting of fences that made them needless for Java.
- [Counting work in software](counted-execution.md): the translator that gives computation a cost and lets threads race.
- [Counting a host from where it must be counted](automatic-counting.md): one rule in place of naps, controls and trunk runs.
- [A slowed poller catches up](catching-up.md): how a job that polls is heard, and why some bound must stay.
- [How fast a counted processor is](counted-time.md): the default speed, against a real core.
- [Jitter in the clock](clock-jitter.md): why entropy sources need a clock that doesn't tick in equal steps.
- [Keys of random streams](random-streams.md): how neighbouring seeds came to share their hosts' random numbers.
- [A poll has one fixed price](fixed-prices.md): why slowing and catching up gave way, and what that costs.
- [Only past work decides that a host is counted](past-work.md): no exemptions, and ticks as a true bound.
- [Making a key is no spin](work-limit.md): a higher limit, what a real spinner pays for it, and runs that never search twice.
- [A relay that counts its polls](empty-polls.md): remembered results, records in bulk, and the clock's fast path under metering.
- [Paths that horizons choose](paths-that-horizons-choose.md): a fast path and its slow path keep the same books.

## The simulated kernel

- [The kernel's layers](layers.md): which part may use which, and testing the kernel with no process.
- [Signals, kills and futexes](signals.md): Linux's rules, for handlers that have no stack to sleep on.
- [A blocked call owns what it read](blocked-calls.md): what a call keeps while it waits.
- [Mappings](memory.md): addresses and residency that owe nothing to the machine.
- [Resident memory, when a guest asks](residency.md): figures that every machine agrees on, and what looking for them costs.
- [A file system for each host](files.md): all of the machine's files, at no cost for those that aren't used.
- [What a power cut leaves](power-cuts.md): modelling ext4's journal and writeback, and faults of the disk.
- [Spilling files to a real disk](spilling.md): writing more than fits in memory, and storing a kept file once.
- [One account of a disk's room](room.md): what takes room, for writes, mappings and faults alike.
- [Knowing which private pages have had a store](first-stores.md): why a run begins again for `vmsplice`, and what else was tried.
- [What survives a reboot](reboots.md): why resetting the kernel piece by piece was not enough.
- [Guests that order faults](orders.md): where an order is parsed, how it travels, upgrades, and a pytest that runs inside.
- [One supervisor for each process](supervisor.md): carrying out faults that overlap, and knowing why a process died.
- [Sockets](sockets.md): four kinds of socket behind a dozen calls.
- [io_uring](io-uring.md): who carries out a request that has had to wait.

## The network

- [A target, an effect and a trigger](fault-targets.md): faults of one pair, connection or file, slow disks, new addresses and limits on memory.
- [What a hold does to senders](holds.md): losing nothing, and delaying only the target.
- [A population with no script](population.md): parameters, drawn hosts, the map, churn, and keys that are made before the run.
- [The world as one table](world.md): how every host knows every address, latency and network fault.
- [Links that fill, and are shared](links.md): queues whose packets' times are fixed when they are queued.
- [Interfaces and routes as data](routes.md): Linux's tables, tunnels, and random requests as the oracle.
- [Multicast, NAT and other queues](multicast-and-nat.md): work between hosts, in a design that has only hosts.
- [Finding the holder of an added address](address-resolution.md): by packets, which meet every fault.
- [A NAT's state for each connection](nat-connections.md): compared with Linux's netfilter.

## Speed

- [The baseline](baseline.md): the commit against which later versions are timed.
- [When hosts run](scheduling.md): waking hosts seldom, and keeping many workers busy.
- [Starting hosts early](early-starts.md): a checked bet that lets staggered starts run in parallel.
- [A log of packets, and packs that move](packet-log.md): what routing costs, and how packed runs use many workers.
- [Waking a host](waking.md): the cache misses that make a call slow in a large network.
- [Snapshots](snapshots.md): beginning a run in its middle.
- [Parking pages](parking.md): fitting a run into less memory than its programs take.
- [Keeping equal pages once](equal-pages.md): merging the equal memory of thousands of hosts, and giving free pages back.
- [Sweeping a large network on a small machine](parking-between-turns.md): workers that park pages, snapshots that are restored as parked pages, and a dictionary that was not taken.
- [Where the time goes](where-the-time-goes.md): the main job at full size on one machine, beside its limit, and what stands in the way.
- [Against `2d8b375` and Shadow](against-2d8b375.md): the main job, 3,900 Tors and other real networks, three times each.
- [A large Tor network](large-tor.md): thousands of real relays and clients, and what took their memory.
- [Thousands of real programs](many-programs.md): locks of Linux, starting hosts, and Tor, Go, Node.js and Python beside Shadow.
- [What Tor pays beside its own work](tors-overhead.md): a profile, one page in doubt, what takes Node.js's memory, and a sweep through a small fleet.
- [Packing](packing.md): many hosts in one real process.
- [A replay confirms itself](packed-replays.md): packs with no second run.
- [One way to run a seed again](running-again.md): changes that are no errors, one plan, one loop, and what was left apart.
- [Packing only the hosts that are cheap to confirm](cheaper-confirmation.md): a share of the process ids for each run, and packets that stay in memory.
- [A bound for each region](regions.md): warm turns on one worker.
- [Clients run until a peer can reach them](peers.md): a checked bet that saves a third of the wake-ups.
- [A trial in place of a slow first run](first-seed.md): how soon a fleet can begin.
- [A profile-guided shim](guided-shim.md): optimising with a profile, in an ordinary build.
- [What a cold turn costs](cold-turns.md): measuring the memory that a host's turn touches.
- [The hot path inside a host](hot-path.md): small cuts to calls, packets and text, and what is left.
- [Starting processes](starting.md): what a start costs, and what real programs pay.
- [Cheaper starts and ends](cheaper-starts.md): forkers, spare processes, and why there are no templates.
- [Staying warm between seeds](staying-warm.md): what a sweep keeps from one run to the next.
- [Filling a machine](filling-a-machine.md): runs at once, workers for each, when packing wins, and a real limit on core time.
- [Screening](screening.md): the cheapest way to the seeds that fail.
- [What the fixes cost](cost-of-fixes.md): speed, availability and formats, against `b49ecbf`.
- [What the fixes cost against `f1768f9`](cost-against-f1768f9.md): Driftnet, real servers and a sweep.
- [What changed in `77cac5d`](changes-of-77cac5d.md): its changelog, with every cost.
- [Measuring, and what didn't help](performance.md): timing the steady state, the profiler, and the figures before packing.
- [A ladder of plans](ladder-of-plans.md): no shortcut or cached note costs a run its result.
- [Merged pages in the page cache](merged-pages-in-the-page-cache.md): counting memory as Linux does.

## Finding a bug and its cause

- [A bug that is rare on purpose](driftnet.md): the design of Driftnet's stall.
- [Chaos](chaos.md): the delays and failures that make rare orders of events common.
- [More failures for chaos](chaos-failures.md): presets, overlaps and damage, what they find, and what they cost.
- [Long outages, and failures during recovery](wider-seeds.md): finding a group's hub, the steps of a start, and a target that was missed.
- [The search, and the check of a fix](search.md): why a hunt tries fresh seeds.
- [Seeds that share their start](forks.md): how a run changes its seed, and how its beginning is stored once.
- [What forks and branches share](what-forks-share.md): which fork is advised, which is refused, and why a branch reseeds.
- [A limit on restarts](restart-limit.md): ending storms of reboots, and what that costs the corpus.
- [The date, and whose defaults a file gets](date-and-defaults.md): a fixed recent date, and telling Shadow's files from ours.
- [A corpus of bugs](corpus.md): measuring chaos on bugs that it wasn't tuned on.
- [Verdicts that fail closed](verdicts.md): the ways in which Tidelock once gave a false verdict.
- [A contract, and no guesses](contract.md): judging ends by what the scenario allows.
- [Ends by facts](ends-by-facts.md): why the kernel no longer judges a descendant's failure, and why a verdict may be a question.
- [Text in unlisted files](unlisted-text.md): why only output and listed logs are what a program said.
- [Text: one sieve](reports.md): how a host finds reports, signs and triggers without knowing a language.
- [Matching every reading of a stream](every-reading.md): wide text with no guess at its encoding.
- [Checking histories](history-check.md): the built-in check of linearizability.
- [Transactions and queues](transactions.md): four levels of isolation from one search for cycles.
- [Saying what was tested](coverage.md): faults, assertions, and line coverage from the translator.
- [Lanes in the report](lanes.md): thousands of faults and hosts in one picture.
- [The trace's format](trace-format.md): recording every event in a few bytes.
- [Keeping stored runs readable](formats.md): numbered formats, and old events that are read by name.
- [Shrinking](shrinking.md): making a failure small without turning it into another.
- [What a shrunk scenario claims](shrunk-claims.md): sweeping one once its bug is fixed.
- [Finding the moment at which a run went wrong](explaining.md): how `explain` spends its few runs.
- [A debugger that can't disturb](debugging.md): gdb on a replay, forwards and backwards.
- [A service has one life cycle](one-life-cycle.md): when a start ends, who gets a signal, and what becomes of the rest of its family.
- [Pods](pods.md): Services, probes and roots, by the rules of their platforms.
- [Known failures](known-failures.md): what names a failure through a rebuild, and how none hides another.
- [Two nights](two-nights.md): what a report could and could not tell, and what hid a new bug.
- [The runs that a hunt owes](owed-runs.md): where a chosen run is recorded, and when to stop choosing.
- [Futures by strikes](futures-by-strikes.md): how `explain` leaves out a fault, whatever set it off.
- [A title, and the evidence behind it](title-and-evidence.md): what makes two failures the same.
- [What wasn't judged hasn't passed](unjudged.md): controls that seek the evidence, and what each costs.
- [Spans that come again, or never end](spans-that-come-again.md): one rule for measures.
- [What a fork freezes](what-a-fork-freezes.md): each draw is a seed's own, or is named.

## Many machines

- [Sweeps](sweeps.md): one result for each seed, as that was first built.
- [The store](store.md): why Ceph replaced Garage, and the gate that a returning node must pass.
- [Stores on a ledger](ledger.md): facts that only grow, and blobs that are believed by their hash.
- [Keepers](keepers.md): journals around stock etcd, and how a keeper starts.
- [Letting passing traces expire](expiry.md): the owner's deed, with the build and the inputs kept.
- [Shelves in place of Ceph](shelves.md): two copies behind nginx, and their audit.
- [Jobs without a queue](jobs.md): the dispatcher, leases that a new keeper relearns, and shares.
- [The fleet on real machines](real-machines.md): 1,000 workers on one, then 94 machines and 500.
- [Certificates that end](certificates.md): expiry and revocation, and how shelves learn of it.
- [Idle workers and slow ones](slow-machines.md): filling a fleet with a hunt, and a sweep's end.
- [What grows with the number of workers](thousand-workers.md): keepers under a thousand clients, and the driver for real machines.
- [The window](window.md): giving a store no more work than it can take.
- [The history check, and the real hunt](hunt.md): the first sweeps on real machines under faults.
- [Results of the history check](history-check-results.md): the tables of those runs, and of later ones.
- [A machine's trouble is never a seed's result](machines-trouble.md): typed faults, and when a checker is believed.
- [Damage in a store](damage-in-a-store.md): a read is sound, damaged or unknown, and a repair replaces no result.
- [Shelves sync for themselves](shelves-sync-for-themselves.md): why a shelf serves its own requests in place of nginx.
- [A ledger of ten million traces](large-ledgers.md): work that follows changes, and duties that cannot delay an election.
- [Deleting from a ledger that only grows](deleting-stores.md): deletions that absorb facts, compaction, and freeing shared inputs.
- [Whose receipts](whose-receipts.md): receipts belong to an authority, and how earlier ones are proved.
- [What is whole](what-is-whole.md): "whole" as evidence, and whose fault a failed read is.
- [In doubt, keep the store](in-doubt-keep-the-store.md): deletions and retentions through rollbacks, with a model.
- [What a whole fleet is, whose date counts, and who pays](fleet-health.md).

## Testing Tidelock

- [Testing Tidelock against itself](ourselves.md): catching a run that depends on real time.
- [Hunting for leaks, escapes and crashes](leaks.md): an outsider's attack on determinism and isolation.
- [Finding what only looks as if it works](probing-against-linux.md): comparing every option with Linux's answer.
- [Fuzzing the network from inside](random-networks.md): checks that don't rely on the simulator's own rules.
- [Untrusted input](untrusted-input.md): runs, bundles and stores that come from a stranger.
- [Bad input, a second time](bad-input.md): fuzzing again, and counting the lines that it reaches.
- [Trials by hand](evidence.md): replays across vendors, a sweep at full size, the fuzzers' counts, and TCP beside Linux's.
- [The last check of 0.11.0](last-check.md): the stall, a fresh clone, the soak and the fuzzers.
- [Checks of the promises](promise-checks.md): every run of the fleet under faults, and each promise that it broke.
- [Which promises held at `b49ecbf`](promises-at-b49ecbf.md): what the first check showed of each line of the list.
- [Tests that had come to demand less](restored-tests.md): how each was restored or replaced.
- [Public files through `import`](public-imports.md): how many charts and Compose files import, and a trial of registries.
- What became of the leads about [the fleet](leads/fleet.md), [import](leads/import.md), [Linux](leads/linux.md), [execution](leads/time.md), [the tools](leads/tools.md) and [verdicts](leads/verdicts.md).
- [Reproductions that can no longer run](stale-reproductions.md): the test that now covers the subject of each.
- [The time that builds and CI take](ci.md): a quick shim, a shared guided one, and one queue of tests.
- [Replaced tests](replaced-tests): each test whose expectation changed with formats 10 and 11, and what its second reader found.
- [Tests that failed by chance](chance-failures.md): nine causes, two of them in the product.

## Using it, and reading it

- [A shell in the past, and what Ctrl-C keeps](shell.md): getting into a copy of a run, and when its time moves.
- [Homes that no later process can move](homes.md): which hosts get addresses of their own.
- [Quick commands](commands.md): reading traces on all processors, paying once for each file, Python's times, and Ctrl-C.
- [JSON, default outputs and retired keys](command-line.md): one object for a command, names that are refused if taken, and stored texts that are migrated.
- [A newcomer's first hour](first-hour.md): what worked from a fresh clone, and what didn't.
- [Does a stranger's system run at the first try?](first-try.md): a trial of twenty systems.
- [Starting from a Compose file](compose.md): the importer, and scenarios with no wrapper scripts.
- [Kubernetes manifests and registries](kubernetes.md): a pod as a host, what is refused, and pulling with skopeo.
- [The composer](composer.md): Antithesis's test commands, run by a guest.
- [Where a host differs from a container](container-guards.md): stopping by name at the moment at which it matters.
- [Do finished seeds grow in proportion?](proportion.md) 100 and 496 real machines, under faults.
- [BBR, pacing and TCP's settings](tcp-tuning.md): beside Linux on the same paths.
- [A container's command as process 1](namespaces-of-ids.md): ids are translated at the boundary, and adoption changes no verdict.
- [A first reading](first-reading.md): whether a new reader can explain the code, and add a syscall to it.
- [Names](names.md): replacing a private dialect with the field's words.
- [Shared volumes](shared-volumes.md): showing what a host has, and not what it did.
- [The book](book.md): testing what the pages say.
- [An independent test of the manual](manual.md): 37 verdicts that a new reader predicted, and the two misses.
- [An independent test of the engine](testing-the-engine.md): no second digest, one lost failure, and two fuzzers that had left native execution.
- [An independent test of the verdicts](verdicts-tried.md): two needless questions that the last fixes had brought, and three public packages again.
- [Measures](measures.md): what is kept of them, and which hosts are excused.
- [Comparisons](comparisons.md): a test that holds with few seeds and many figures.
- [Lines that are never flushed](unflushed-lines.md): why no rule replaces the knowledge of two buffers.
- [Following a message](following.md): linking by content, naming descriptors, and joining connections at NATs.
