# The time that builds and CI take

**Problem.** At `2d8b375` a clean release took 511 s on 32 processors, and an edit to the kernel nearly as long. The engine embedded the
shim, so four crates waited for five minutes of one processor. `xtask` depended on all of that, and `dist` built it all a second time.
CI took 31 minutes, and the README's first command about nine.

## Figures

All are of 32 processors of an AMD EPYC virtual machine.

| | `2d8b375` | now | target | how it was measured |
|---|---|---|---|---|
| an edit to the kernel, until its test starts | up to 8 min | 10.8, 11.7, 15.7 s | 45 s | a quiet machine, at `e81480a0` |
| the same for `runner` | | 10.5, 11.4, 13.5 s | 45 s | the same |
| the same for `sweep` | | 9.2, 9.6, 12.6 s | 45 s | the same |
| `cargo xtask hunt`, from a fresh clone | about 9 min | 149 s, of which the hunt takes 25 | 240 s | once, on a quiet machine, with the packages downloaded |
| `.ci/run`, with no `target` and no cached shim | 31 min | **883 s** | 720 s | once, at `ae882187`, beside other work for its first seven minutes |
| `target` after it | 16 GB | 6.8 GB | 15 GB | the tests' temporary folders were not measured |

## What we do, and what each part gains

| change | gain |
|---|---|
| The shim is embedded by the last crate, and handed to the libraries at the start. The command line is a library | No crate waits for the shim. The release is ready after 295 s, where it took 511 |
| The `dev` profile gets a quick shim: `opt-level = 1`, incremental, no link-time optimisation | The edits above. It gives the release's digests, which CI checks |
| The host links no kernel. Signatures are a generated table | An edit to the kernel rebuilds the shim and links, and nothing else |
| The tests' package depends on `tidelock-cli` | Eleven dependencies had other features there than in the binary, so they and all of our crates above them were built twice |
| `xtask` needs none of our crates, and the chores that do are a second binary | The shim's build starts at once. Linters, Python and the crates' own tests all end before it |
| Guided shims are kept in the user's cache, by the hash of their sources | Five minutes, for a commit that leaves them alone |
| `dist` links a second target in the same folder | It no longer builds anything twice |
| nextest runs single tests from one queue, the longest first | The 2,258 tests of the whole take 587 s. The fleet's need no lane of their own |

## What stands in the way of twelve minutes

The tests of the whole can't start before the guided shim is there, at 295 s. They then use about 17,000 core-seconds, which is nine minutes
of all processors, and the longest takes 542 s among the others. So the queue is full to its end, and only cheaper tests can shorten it.
The dearest are the Java and Tor examples, five tests of `forks` that hash 0.5 to 3 GiB to make a start slow, and `memory_scattered_among_many`.

## What failed, and wrong guesses

- **Unoptimised crates.** `opt-level = 0` for the eleven crates off the hot path (`5c651f8b`) saved 26% of the CPU of a clean build and three edits, 1,761 s against 2,392.
  No wall time moved beyond the noise, and the hunt took more CPU. It is worth setting where several checkouts share a machine.
- **The first command was slow for another reason than its build.** With the quick shim it still took 308, 316 and 351 s. `--jobs 1` gives a run one
  worker, though a comment said that it kept all processors busy, and a first failure is now run twice. `--workers` took the hunt from about 180 s to 25.
- **Huge pages for the compiler's allocator** halved its page faults and saved about 6% on one crate. Not adopted.
- **Merging the 150 test programs** was not needed. They are built while the shim is, and without incremental files they are small.
- **A process for each test** made `ourselves` compile its guests 300 times. It now has twenty seeds to a test.
- **A `du` of the temporary folder** failed two tests of checkers, and so showed a bug: [walker-hides-unpinned-folder](bugs/walker-hides-unpinned-folder.md).

## Traps

**A test's checker may be run twice.** A checker is repeated when another program has walked through its copies, as a `du` of the temporary folder does.
One test's checker closed its own gate again when it ended, so its repeat waited for ever, and CI failed once. Forty runs passed with no walker, and one `find` at
the right moment gave the same log, line for line. So a hook must do the same when it is run again.

`cargo xtask` is started by Cargo, and so has `CARGO_PKG_NAME` and the like in its environment. Some build scripts
watch those, so a build with them and a build without make each other stale. `tidelock_workspace::cargo` takes them out for all.

Tables of lines once made the test programs 24 GB, and filled the disk. Shelves then rightly refused writes, and 30 tests waited for a fleet that
never became whole. The `dev` profile has no such tables. A panic still names its line, and a backtrace its functions.
