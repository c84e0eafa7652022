# Stores on a ledger

**The problem.** "Finished" meant that a listing showed a record and its parts. So a loss looked like a seed that had never been run: with 45 of 50 runs gone, `verify` exited
with 0. `results` and a resume downloaded every trace. And since nothing said what an object had held, `collect` guessed from its key ([a bug](bugs/collect-takes-hunt-for-sweep.md)).

**The design.** `crates/ledger` has facts that only grow, and two traits: a ledger and shelves. A folder, a bucket and a fleet implement both, and `crates/sweep` knows nothing else of them.

## Choices

**A fact that undoes another names it.** A loss has an id, which `Found` refutes; `Forgiven` lists attempts; `Withdrawn` lists orders. So every fold is free of order, which two tests
check by shuffling. To let the later fact win would need an order that merged journals don't have.

**Two things do use the order: a name, and an offer of inputs.** A pure union would split a sweep whenever two checkouts with different files raced for one folder, where one used to be refused.
So a submitter commits an offer, reads back, and adds its layer only if no earlier offer contradicts it. That costs one more commit for each layer. Only layers that were added can split a sweep.

**Three topics.** A worker needs only a sweep's inputs, and a dispatcher first only the orders, so each can be read without a million results.

**A blob's runs are one fact, and each copy another.** A second copy then costs about 90 bytes, and a shelf's client needn't know what a run is.

**Large facts are inputs.** etcd takes 1.5 MB at most, and a folder's listing or a hunt's moments can be any size. One rule for all facts over 128 KiB was simpler than to cut each kind into pieces.

**`postcard`, with types of its own.** A result with its place in a blob takes 219 bytes. The types borrow nothing from the simulator, so a change there can't change the format unseen.

**Torn tail or damage?** A bad last frame could be either. So after each sync the writer appends a seal that says how much was synced, and bad bytes under a seal are damage. Readers take no lock,
and writers hold `flock` only for the write, so a stopped process blocks no reader and hardly ever a writer. A file for each writer would need no lock, but gives no order for names and offers.

**A bucket's journal is numbered objects.** One object for each commit, named by its hash, would need a listing for each poll, and a lost one would leave no gap. Commits that wait share the next object.
The probe is gone but for one request, which checks that the server heeds `If-None-Match`: without that, two writers would replace each other's facts.

**A folder's or a bucket's blobs are listed by each command.** No keeper audits them, and without the listing a deleted trace would show as finished until somebody ran `verify`. Rot still does.

**Earlier stores are read, not migrated.** Only the version that began a sweep can add to it, so a new build never needs to write there. A migration would copy terabytes and could be killed; a view can't lose anything.
The cost is 550 lines that stay, and that even `fetch` reads all the records first. The samples of both releases print what their own builds did. Stores with 70 MB inputs and traces, in pieces and parts, were tried by hand.

**`collect` moves nothing.** A blob is spare if all its runs are in blobs of a higher rank (more runs, then the hash). Batches that overlap only in part both stay.

## What it gains

Each figure is the range of three runs, old and new in turn, on a machine with a load of 60 to 80 on 32 cores. The old binary is `77cac5d` as users build it, and the new one a less optimised build, which also has the new dispatcher.

| in a folder | before | now | why |
|---|---|---|---|
| `results` of 4 runs of 140 MB | 0.15 to 0.20 s | 0.01 to 0.02 s | no trace is read |
| a resume of those | 0.15 to 0.23 s | 0.01 to 0.03 s | the same |
| the sweep of those | 1.6 to 2.2 s, 280 MB | 1.5 to 1.6 s, 190 MB | no read-back and no parts, but one more copy and two more hashes |
| a sweep of 1,000 tiny seeds | 2.7 to 3.8 s | 2.8 to 4.2 s | no gain; a little slower in each pair |

**A million results,** made up, in blobs of 100: the journal has 219 MB. `results` took 8.5 s of processor time. To search the journal for the small topics only once made that 6.2 s.
It took 910 MB, for a whole `History` and a place in a blob for each run. [Below](#a-million-results) is what became of that.

**Under kills.** Three sweeps and a `collect` shared a folder for 45 s, and were killed 143 times. After each kill `results` had every seed that it had ever shown, with the same digest, and all 2,153 verified.

## A million results

The aim was 5 s and 200 MB. `crates/ledger/examples/many_results.rs` makes a harder store than the first: each run has five assertions, and the journal has 351 MB. Most histories are now a row of 80 bytes and a shared
pattern (`survey.rs`). A second, smaller fold for `results` would have had to repeat the rules of `History`, and would not have helped a resume. The builds were incremental ones, and the load 16 to 47 on 32 cores, or 86 for the last row.

| each with those above | `results`, s | MB | a resume, s | MB |
|---|---|---|---|---|
| whole histories | 6.8 to 8.2 | 1,380 to 1,400 | 9.9 | 1,480 |
| rows, and places only for `fetch`, `verify` and `collect` | 4.8 | 191 to 206 | 5.1 | 220 |
| seeds as ranges, smaller pages, and no result decoded in the search for the catalog (not measured apart) | 3.7 to 5.0 | 185 to 297 | 4.2 to 5.2 | 194 to 215 |
| **facts decoded by the thread that folds them** | 4.2 to 4.7 | 174 to 188 | 4.4 to 5.5 | 164 to 187 |
| the next page read meanwhile (`13df26c6`), which was taken out again | 3.8 to 7.3 | 190 to 232 | 5.1 to 5.9 | 213 to 217 |

Memory seems to grow with the number of threads that have allocated. To write `--json` from a struct cut what it adds to `results` from 1.2 to 1.9 s to under 1 s.
**With a blob for each run the aim is far off:** 100,000 such runs took 200 MB, and 277 before. A bucket's reader also holds its whole journal. A fleet has not been timed.

## Receipts for a folder or a bucket

A store that is put back whole can't show that, so the user's commands note which runs they have seen with a result. The journal's length would have been smaller, but a repair changes it, and new seeds outgrow it.
Whole facts, as a fleet's client keeps, could mend the store, but would double each journal. A receipt names the sweep's random `start`, so a store that is made anew is not blamed.

## What failed, and wrong guesses

- The repair first adopted stray blobs, and then restored layers from the results that it knew. With the layers damaged, a stray of older files took their place. The known results now come first.
- A mended journal had frames of 1,000 facts, so one more bad bit cost it its name and its orders. Each fact now has a frame of its own there, which in turn showed that adoption must look for any missing fact, and not only the copy's.
- Adoption committed a blob whose name its killed writer might not have synced.
- The fuzzer of readers seemed to need no change. In fact the journal's checksums stopped its forgeries, which only its own count of accepted ones showed.
- I expected marks to be needed still. A layer is committed before any result that rests on it, so only damage can part the two, and the repair deals with that once.

## Limits

- If damage takes a layer, and every trace that saw it is lost too, a rerun without the scenario looks at a path that no layer has. That seed is then `NONDETERMINISTIC`, though it isn't.
- A bucket's journal is never compacted: each command reads one object for each commit, 64 at a time.
- Inputs are no longer compressed.
