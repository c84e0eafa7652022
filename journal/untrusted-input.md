# Runs, bundles and stores as untrusted input

**The problem.** Runs are made to be shared, yet each reader had been written for its own output. Short scripts showed what that
cost. One forged note made a submitter upload any file. A link in a store made a sweep delete the folders that it led to. A bundle of
30 KB took over 500 MiB. A doctored manifest made a replay copy a file that it didn't list. Two checkouts that raced left one store
with results of both. And with every `fsync` removed, all tests passed.

**What we did.** One small crate, `untrusted`, has a mechanism for each rule, and the readers use those.
[security.md](../docs/security.md) has the terms. Options marked "not built" were rejected on paper.

## Links

`object_store`'s folder store follows links, and names its drafts `KEY#N`, which is how `collect` came to delete `bug#1234`. Checking
each path before handing it over (not built) would leave a race. So a folder store is now our own 200 lines over `openat` with
`O_NOFOLLOW`, a name at a time, with its drafts in one directory of their own.

## Memory: a ratio, which our writers keep

| option | why not |
|---|---|
| a fixed limit (not built) | it must allow for the largest real manifest, so a tiny input could still take that much |
| hash the stream first, and load it only then | built for a store's files. It stops a bomb with a wrong hash, and a forger can compute the right one |
| a ratio alone (not built) | it refuses honest runs: a file of zeros compresses some 30,000 times |

So the limit is 1 MiB and 128 times the stored size, and a writer adds a skippable Zstandard frame to whatever compresses better. That
costs at most 1/128 of the unpacked size, and nothing for most files. The floor was 8 MiB at first. We lowered it because JSON that is
made of tiny objects takes many times its size once parsed. We don't write images, so they get a floor of 1 GiB on disk, and
separate allowances for names and headers: the `tar` crate reads a long name into memory whatever its length.

Two inputs still take memory by what they name. A store that asks for a million seeds took `results` 205 MB, and may ask for ten
million. `results` and `verify` now keep only the numbers of pending seeds, but the commands that follow or draw every seed still need that much. A scenario with a million hosts, the most there may be, took 251 MB to parse.

## Who decides what is uploaded

A submitter used to add the path that a "waiting" note named, and the content along with every `stat`. Now it runs that seed itself.
The price is that seeds which each read a different file are all run by the submitter, unless the scenario includes their folder.

That alone is not enough. The submitter's guests saw the store's files first and the machine's second, so a forged layer could have
replaced a program by one that really does read the key. Its guests are now shown only those answers of a layer that a guest has
[already got from this machine](bugs/store-tests-guess.md). Mending had the same hole: "this file is damaged, store it again" is also a request. So a file is stored again only from the
store's own cache, or if the scenario names it, or after a guest has read it here.

## Races

Definitions and layers were named by their hashes, so two could always both be stored, and readers found the conflict afterwards.
Now there is one head, and layers are numbered, and each is claimed with a put-if-absent. A layer is checked against all those before
it, so no two can disagree. Losing the *last* layer would leave no gap, so each has an empty witness elsewhere. A lost layer is
rebuilt from the runs' manifests. Screened seeds have none, and are run again [unless it comes out the same](bugs/stalled-write-of-old-files.md).

## Power cuts

The test records the real binary with `strace`, and feeds the calls to a model in which bytes last only after their file's `fsync`,
and names only after their directory's. After each call it takes the states in which all unsynced names last, or none, or just one,
or all but one. The real binary judges each: 5 distinct states for a run, and 75 for a store of two seeds.

It found a mistake of ours at once: `sweep/` was not synced before other folders were made beside it, so a cut could leave a store that
was refused for ever. While writing it we also saw that a run's new parent folders had never been synced.

We then turned off each of 14 syncs in turn, and the test failed for 13. The other follows `syncfs` only to learn of earlier write
errors, and so makes nothing durable.

## The fuzzer

It goes through the command line, so that it covers every reader, and knows no layout: it changes one document below its compression,
and then replaces the old hash and size wherever they occur, again and again. In the 160 cases of CI, 375 of 1,025 commands exited with 0.

| build | cases | findings |
|---|---|---|
| before this work, with 6 s to answer and 3 GB of data | 160 | 13 took over 400 MiB, 2 crashed or hung, and 1 panicked in the kernel |
| after the fixes that we had thought of | 2,500 | 3, all one defect: `serde` quotes an unknown variant raw, so an error could forge a line |
| the same with checks for overflow, by `cargo xtask fuzz readers` | 8,000 | 3, all one defect: a forged number of hosts overflowed the guess at a run's memory |

The panic was not among those fixes, though 2,500 cases missed it: `replay --host` gave the kernel the run's own table of the world.
It now makes the table from the scenario, as it always did for a bundle.

## Another build

A replay used to refuse any other build, down to a comment. It now tries, even if it can't read the trace, and compares the digests.
The commit in `--version` is found by the last crate's build script, so a new commit rebuilds only that crate. It is no part of
what a store demands, which is the hash of the sources.

## A scenario's memory

`trace scenario` is a reader, but it builds a scenario, in which hosts multiply checks, faults and routes: 60 kB asked for gigabytes.
A limit at each product would miss the next one to be added. So that command has the allocator count, and ends with bad input at the limit.
Other commands pay one load for each allocation.

The same attack found that `explain` used trials that `shrink` would have dropped for reading the user's files, and that captured packets
were taken from a folder in `/tmp` whoever owned it.

## Limits that could be multiplied

Each image had its own limit, so an archive of 225 kB that listed one layer in a hundred images took 1.6 GB. The images of one archive now
share a limit as well. An image's `ld.so.cache` of 536 kB, in which every entry named the same long text, took 1.5 GB; its texts may now
add up to four times its size. And the refusal to bind `/sys` went by the spelling, so `../../../sys` and a link passed it. The machine's own
`/proc` and `/sys` are now known by their file system's type, and are empty by whichever way they are reached.
