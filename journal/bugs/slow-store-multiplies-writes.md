# A slow link got a write for every shelf

**Found by** a trial of a fleet behind a slow link.

**How it showed.** A trace of 8 MB went to 12 shelves over a link of 1.5 MB/s. The link carried 10.3 copies, and took 67 s. With two shelves it carried 2.0 in 13 s.

**Cause.** A write lagged if it hadn't ended after 2 s and a second for each 5 MB, however well it was going. Each write that lagged got a spare, which lagged in its turn.

**Fix.** While no write of a blob has ended, one lags only if it has stood still for that long, and there is one spare at most. Once one has ended, another lags if a new write would overtake it, and there are two spares at most (`fleet/src/shelves/placing.rs`). A write that fails is always replaced.
Progress is what the socket has taken, and buffers hide its last megabytes. So a write may also stand still for as long as it has moved.

To give up a stalled write for yet another shelf was considered. But a small blob shows no progress while a busy shelf syncs it, so that would visit every shelf again.

**Test.** `tests/tests/shelves/slow_link.rs`, and the tests in `placing.rs`.

**Cost.** If the first three shelves that a worker tries have all just stalled, it waits 30 s for the first of those writes to fail, and not 4 s.
