# Runs in separate containers pin themselves to the same processors

**How it showed.** Four runs with one worker each, in four network namespaces, shared the lowest processor and took four times as long, while the others were idle. No result changes.

**Cause.** A run claims a processor by an abstract socket, whose name belongs to its network namespace, and its search began at the first allowed one (`engine/src/cores.rs`).

**Fix.** The search begins at the processor that Linux has given the run, which serves a sweep's short runs. And ten times a second a worker looks for a stranger on its processor: between turns by how long a yield takes, and in a long turn by its guest's wait in `schedstat`.
After two such looks it moves, on the toss of a coin, to a processor that `/proc/stat` shows idle and no run has claimed (`engine/src/crowding.rs`).
The worker's own wait would not do: with many guests, most of the waiting is theirs.

**Test.** `neighbours.rs`.

**Cost.** A yield and three reads of the clock in each 100 ms.

**Found by:** an independent test with real programs.
