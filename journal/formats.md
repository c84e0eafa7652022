# Keeping stored runs readable

## The problem

At `77cac5d` a trace named its layout by a hash of `crates/protocol/src`. A changed comment made every stored run unreadable, and `77cac5d`
read no trace of `b49ecbf`. It even refused to replay or bundle one of a dynamic program, because the linker's cache, which Tidelock itself makes, had "changed".
The verdict's contract was about to delete a dozen kinds of event, and several more changes of the encoding were planned.

Comparing the two releases showed how little had to be told apart. Calls, packets, blocks and the world's fixed rows were coded alike. Only the
events differed: `postcard` stores a variant's number and its fields with no names, so one inserted variant shifts all that follow. Plans differed too, but no
reader decodes a stored plan.

## Options

Only the last was built, so the sizes of the others are estimates.

| option | for each new format | why not |
|---|---|---|
| a migration by command | a decoder of the old format, as below | A digest is the hash of the stored chunks, so a migrated run either keeps the old chunks or no longer verifies. Stores may be read-only |
| never delete or move a variant | nothing | the kernel's vocabulary would keep every dead record, and a new field still breaks |
| an old copy of `protocol` for each format | 2,400 lines, and readers that are generic over them | most of it is the same code |
| frozen enums, with conversions | some 400 lines: `Event`, and a dozen types inside it | each conversion names today's variants, so each deletion edits every old format |
| **a description of the types, and reading by name** | a generated file, and a row of seven lines | chosen |

`serde-reflection` describes the types. `3.json` and `4.json` came from running it on those commits' own `protocol`, so nobody typed them. A reader parses
an old event by that description into a tree with names, and has `serde` make today's event of the tree. If a variant is gone, or a field would be dropped,
the event becomes `Event::Retired`, with its words and its stored bytes. The column of events is rewritten as each chunk is loaded, after it has been hashed. So the decoder,
`verify`, `trace`, `diff` and `report` have no branch for old formats, and runs of today's format pay one test for each chunk.

Format 3 needed one rule of its own: output had no `writer`.

## What it costs

Times are of one run each, on a busy machine, and the new build was the less optimised one.

| run of format 4 | `verify` by `77cac5d` | by this build |
|---|---|---|
| the small Driftnet under chaos: 54,000 calls, 26,000 packets | 21 ms | 24 ms |
| a shell that prints 300,000 lines | 46 ms | 205 ms |

That is about 0.5 µs for each old event, and nothing for a call or a packet. For those two runs, and for runs of Python, curl and Node.js, by both releases, `verify` and the
four lists of `trace` printed the same bytes as the old build.

## What pins a format

Golden digests change whenever a guest sees something else, so they can't say whether the *encoding* has changed. Three things do:

- the description of every type that `serde` stores: events, plans, the verdict and the listing of inputs;
- checksums of what is coded by hand: the records of format 4's sample as they are decoded and encoded again, a small world, a manifest and a bundle's head;
- a sample of runs, bundles and stores, with what its own build printed of them. Each is some 400 KB.

I tried six edits. A comment passed, and a plan's new field, two swapped fields of the world's rows, and a renamed key of the manifest or of a bundle each failed. A changed constant of
the records' model passed at first: decoding and encoding with the same wrong constant gives the same bytes. That is why the decoded records are hashed too.

A program in C can't be made to leave every kind of event. So a test builds each variant of each old format from its description, and checks that it is kept.

Of some 160 commands for each sample, one gave another answer than its own build had: `b49ecbf`'s report said that a connection which had been reset still waited for an answer.
I first put that down to the run being a replay of one host. It was a fix in the report.

These tests have since caught one loss. A new rule for histories, which leaves a check undecided, also made `trace history` refuse an old run. An old history is now exported as its own verdict had it.

## Replaying an old run

Two things stood in the way.

- **The linker's cache** has been padded since format 4. Ignoring that input would have let `replay` start, but a bundle must hold the very bytes that the old build
  will ask for. So a source gives the old form to a listing that names it. Bundles of six real programs' runs that this build made gave their digests in `b49ecbf`.
- **A newer build asks other questions.** For `/bin/echo` it asks about one more library. Answering from this machine would let a stranger's run read any file, by claiming
  another version. So only a run that the user made here gets real answers. For all others an unlisted path is missing, and the replay lists those.
  The contents of a file are never made up, so a replay that needs unlisted contents still ends with "different".

Once old traces opened, `shrink` and `explain` took them, and said that the run "no longer fails": the signature had gained its service's name. They now ask for a run that this build has judged.

## What didn't work

`serde-reflection`'s own types hold an `Rc`, so they can't be a `static` that readers' threads share. The trace has an enum of its own for the same JSON, which also keeps that
library out of the binary. Its tracer explores only the enums that it is given, so `xtask/src/sample.rs` lists them, and says which one is missing.
