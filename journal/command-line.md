# JSON, default outputs and retired keys

A review beside cargo, docker and kubectl found a flat list of 25 commands, one short option, no `--json` on the commands that scripts call most, and
options that were kept only for old habits. Nothing here was measured: these are choices of interface.

## One object for a command

`results --json` prints a line for each seed. A sweep could have done the same, but then a script has no place for the verdict on the whole, an unmet assertion or an error, and
a reader must tell kinds of line apart. So each command prints one object, and a sweep's holds those very lines, written one at a time. An error is an object too, even one of the
parser, so `--json` is looked for before the line is parsed.

## Defaults

| option | why not, or why |
|---|---|
| number a taken name: `db-2.store` | an interrupted sweep would begin anew, where its message says that the same command goes on |
| put a hash of the scenario in the name | an edit would get a new store by itself, but no script or page could name it, and a file that is found late still changes a sweep |
| treat a default as a name that was given | chosen: a file is refused if it exists, and a store already refuses another scenario, build or input |

A fleet's names are common to all users, so a default there begins with the user's.

Two outputs changed digests of guests that list their folder: the folder above `compare`'s stores, and an imported scenario. The first now has the marker of a parent, if it is a default, and
the second the line that hides Tidelock's files. `fetch` and `collect` handed what the user had typed to a store's older binary, which knows neither `-o` nor a default. They now spell their options out.

## `may_crash`

It was called a short form of `allow`, and was none: no list of entries means any report, an exit after one, and never a final state. An exact replacement needed the entry `crash: true`.

A stored text can't be edited, since a store compares it and a manifest has its hash. So the parser moves the old keys into `allow`, and only a file that the user has named is refused.
The first plan gave those entries their new names. But a verdict counts the uses of each entry by name, and a replay compares the counts, so an old run with the same digest would have been
called different. A migrated entry keeps the name that it was stored under.

An image that the build of format 7 had converted was [used unchecked when offline](bugs/released-pull-refused-offline.md). That is gone, and the refusal names the cure.

## An independent test of the command line and of upgrades

A tester who had written none of it read the code, and then used it. The old build was the release `2d8b375`, and the new one a development build.

| what was tried | result |
|---|---|
| nine old runs and two bundles, with the retired keys: chaotic, branched, packed, shrunk, undecided, of one host, with only a digest | all with a trace verify and give a report, and four kinds of `trace` of one run are the same as the old build's. Those that were replayed differ in their digest, first at `rseq`. `shrink` asks for `replay --out`, and then writes `allow` |
| six old stores: sweeps, plain, screened, forked, undecided and with a checker, and a hunt | all verify, and each field of all 35 lines of `results --json` is unchanged. Undecided runs are `failed` |
| the new `cluster` on an old one's folder, read with the old plan | the same for five stores and 26 lines. An old client and an old worker went on with an old sweep |
| old keepers put back to a backup, and then upgraded | the old build's receipts restored 16 facts, and all five seeds verified |
| an old detached sweep | no new worker may run it, as `fleet status` says, and `--cancel` ends it. The changelog lacked that step |
| the old manual: the commands of ten pages and of the README's own scenario, `hunt.sh`, 26 blocks of YAML, and every option of its help | the same exit statuses. Of the options in its help only `hunt --chaos` is gone, and three are hidden. Half of the blocks are fragments that both builds refuse alike. The page on driving was followed until it needs pytest |
| 20 old examples | all pass, but the one that is meant to lose writes. Those of Tokio and QUIC, and Driftnet's outside the tutorial, are unchanged and were not run |
| about 80 commands with `--json`: passing, failing, stopped, refused and interrupted, with packs, forks, `--known` and a fleet | one object with the right status, but for [`--junit -`](bugs/command-line-corners.md). `--help` and `--json=true` print none |
| default outputs: twice, for two scenarios of one name, for twelve odd names, in a read-only folder, beside a guest that lists the folder | nothing was overwritten or mixed, and no digest changed. But [`shrink` failed, and a cluster's folder had runs refused](bugs/own-private-files-refuse-runs.md) |
| a scenario, a Compose file and known failures, each saved in nearly 30 ways, and in three encodings | the same result, or a refusal. A no-break space in a known signature makes it another signature, so the failure is new |

The worst find came from no new code of the command line. It was a rule about private files, made on the same day, which every test had missed because a test's folder has mode 700.

Left as it is: in a read-only folder `run`, `report` and `shrink` exit with 2, and `sweep`, `hunt` and `fetch` with 4. Each names the cause.
