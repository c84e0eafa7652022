# Thousands of io_uring reads on one pipe looked like a hang

**How it showed.** 4,096 reads, served by one byte each, took 49 s on a busy machine, where Linux takes 0.5 s (K80). More would have used up `cpu_budget`.

**Cause.** Each write had every waiting read attempted again.

**Fix.** Like requests on one file stand in line, and only the oldest watches it. When that one ends, the next takes over the watch and any event (`io_uring/line.rs`).
Sends on sockets don't, since a small one may fit where a large one doesn't. 4,096 reads now take 0.08 s, and 50,000 take 0.6 s.

**Test.** `many_reads_of_one_pipe_take_linear_time` has 50,000, and `line_of_readers` in the guest `io_uring_waiting` compares cancellation and the end of the stream with Linux.

**Cost.** A request that is linked behind the first of a line may now complete before the third, which Linux allows too.

**Found by** the review that began this round of fixes (K80).
