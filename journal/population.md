# A population with no script

**The problem.** A trial as a peer-to-peer team took a generator of 500 hosts, another for the map, a wrapper that drew peers, `sed` for each variant, and a web server that
passed keys round. Churn had to be written as crashes, with excuses. The figures below are single runs of the `dev` build on a busy machine, so only their ratios mean much.

## Parameters are put into the text

| option | |
|---|---|
| a field of the manifest, of a sweep's definition and of a bundle | three formats change, and each reader of a scenario's text must be given the values |
| a placeholder, filled in for each host | it reaches only texts, and not `count`, a time or a share |
| **`--set` rewrites the `parameters` section, and the parser fills the text in** | chosen. Whatever keeps a scenario's text keeps the values |

To YAML `count: {peers}` is a mapping. So the braces are masked by signs of the same length, the YAML parser finds the scalars, and each value is quoted for the
style of its scalar. A plain replacement would have made two arguments of `a, b`. One thing was missed at first: a run with `--set` no longer had its file's text, so `shrink` took its
checkers for a stranger's.

## Hosts draw, but their ids don't change

Checks, chaos and `shrink` know hosts by ids that are fixed when the scenario is read. Regions and routers differ by seed.

- **Dealing exact shares** would fix the number of routers, but a host's draw would then depend on all others. `shrink` and `--set peers=…` need each host to keep its draws.
- **A router for every host, idle for those that draw `none`,** was chosen. A host that draws a NAT swaps addresses with its router, so nobody else's moves. It costs an idle host for each public peer.

A scenario that draws any of this is built again for each seed. Passing the draws beside the hosts would have spared that, but every function that takes the hosts would have had two versions of them.
Other scenarios are built once, as before, and the Tor example kept its digest.

Skewed draws use `libm`, since the system's `exp` and `log` may round differently on another machine.

## The map

| source | |
|---|---|
| Azure's round-trip statistics | chosen: a full matrix, on every inhabited continent, with a date and a method, under CC BY 4.0 |
| IBM Cloud's | 12 sites, and none in Africa. Its licence was not checked |
| RIPE Atlas and WonderNetwork | nearer to homes' paths, but only others' extracts were at hand |

`world.csv` has 26 of the sites, and is read as a user's table is. A backbone is quicker than most homes' paths, so the manual asks for a `latency` on top. No two directions of the extract differ by more than 8 ms.

## Churn is a second reason to have no power

As a fault, an absence would have been healed, cut short by the quiet period, counted as a strike and dropped by `shrink`. So the plan has `absences`, and the supervisor powers a host only while
neither one of those nor a crash holds it down. Services are then in a state that the verdict already treats as halted.

Ten hosts whose Python had forked held 920 MiB of resident pages, and 186 MiB after they had left, shared pages counted for each. Each keeps the one real process in which its kernel drops packets.

Two guesses were wrong:

- **That a start which churn cuts short needs no verdict.** A client that could never connect was cut short three times, and its run passed. Now some host must have shown that the program can get ready or finish.
  The client had met an older bug: if a process could give orders, every NAT dropped all packets. The work on roaming mended that.
- **That notices change nothing else.** A host that moves tells all others, some of which had been started early, so the OpenDHT example began again. No host is now started early after the first departure.

## Prepared files are a layer in memory

| option | |
|---|---|
| in each host's plan | 500 hosts would each build 1,000 files |
| ordinary inputs | a sweep has one version of each input, and keys differ by seed |
| **a tree in memory, shown as an image that no run lists** | chosen. Hosts load only what they open. The run lists what the commands read, so a bundle or a worker can make the files again |

The commands run in turn on one host, so `>> genesis` works. A host for each command would run in parallel, but their writes would have to be merged.
For 500 keys from `sh`, `openssl` and `sed`, `tidelock doctor` took 15.9 core-s with a cold cache, and 0.9 with a warm one. A variant or a shrunk scenario with the same commands finds the same entry.

The first version ran the commands on a thread of its own, to keep the caller's processors. A sweep's child has its main thread as its only helper, and so waited for itself.

## OpenDHT

With `--set peers=500`, the example has 1,007 hosts, and simulated 300 s in 120 core-s. All 60 look-ups found their value, half of them within 346 ms.

Its clients first ended with their input. Under `execution: counted`, one of them then hung for ever after "Stopping node…". `dhtnode` sets its flag and notifies its condition variable without the mutex,
and the trace has the main thread's wait with no wake-up. That is a race in `dhtnode` 2.4.12, by all appearances, so the example's clients now keep running.
