# Damage spoils only what is damaged

Each reader of a store had its own idea of a failed read, and a repair guessed which facts were missing. So one rotten byte could stop a store for good, or let a repair replace a result.

**The rule.** A read is sound, damaged or unknown (`ledger/src/reading.rs`). A repair derives all facts again from all blobs. What it can't bring back is given up by a fact, and no other
files are admitted while a result's own are in doubt. None of the options below was timed.

## A large fact that can't be read

| option | what follows |
|---|---|
| fail the page, as before | one file stops every command, and the repair too |
| skip it | it may be a failure or a second digest, so a sweep could pass falsely |
| drop its reference in a repair | a fleet's ledger only grows, and receipts would bring it back |
| **pass on the rest, and then fail unless the reader has asked to go on** | a reader that forgets to ask gives no verdict. A repair adds `LargeGivenUp` |

A layer that is made again can have the very bytes of one that was given up, whose second loss nobody would notice. So its JSON ends in one space for each fact that was given up.

## A result whose list of files may be lost

| option | what follows |
|---|---|
| let a later run with other files replace it, as before | two failures became passes |
| hold only that seed to its view | any new seed brings the other files in, and the result can never be made again |
| **have the submitter reproduce each such view before it adds a file** | a store whose files are gone takes no more runs with a scenario |

Expired runs have no trace to vouch for their view. To count them all as lost would run a whole sweep again for one rotten byte, so one run stands for each view.

## What went wrong on the way

- A lost run that waits for a file used to be merely waiting. Once it stayed lost, the submitter's loop over lost runs never ended. The test of expired runs found that.
- The check of values first dropped a result whose moments lay beyond any time. Hunts ignore such moments already, so that lost a result for nothing.

## The oracle

`tests/tests/damage.rs` has a store with a fork, an expired run, and large layers and results. It flips, deletes or gives a bad sector to each file, and flips each commit. It repairs the store,
does a second harm that `SEED` chooses, and repairs it again. Each seed must then have its old digest.
