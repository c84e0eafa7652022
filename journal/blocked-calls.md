# A blocked call owns what it read

**Problem.** A handler has no stack to sleep on, so a blocked call was run again from the top. It kept one file and one word of
progress, and read all else anew: a later `O_NONBLOCK` cut a `recv` short, a closed second descriptor gave `EBADF`, `shutdown` made
a blocked `connect` dial again, and a new clock rate was applied to a whole timeout. A stopped process kept its place in a futex's
queue, and swallowed the wake-up. All of that repeated perfectly, so no comparison of digests could show it. Outside tests found
eight such cases.

**Options.** Only the last was built, so the first two have no figures.

- *More words of progress, call by call.* `recvmmsg` already packed two counters into the halves of one.
- *Record what a call reads from memory, and replay it.* That needs no change to any handler, but it covers no flag or option, and a
  handler could no longer say what Linux does read again.
- *A typed state for each call,* which lives on the stack and is boxed only if the call blocks. Uses nest, so `recvmmsg`, its present
  message and the socket's timeout each keep their own. Files and the deadline are kept without any allocation, because
  `epoll_wait` needs only those.

A waiter for a semaphore or a message is part of such a state, and its queue has a weak reference to it. So it leaves the queue
however the call ends. The same trick reserves the descriptor that a blocked `accept` or `open` will return.

**A stop is a signal; a pause is not.** Taking waiters out of their queues would have been enough for the futex. But on Linux a stop
interrupts every call: `epoll_wait` fails, a long `write` returns short, `select` writes back its timeout, and a restarted `read`
looks up its descriptor again. So each blocked thread makes one last attempt, and the parent hears of the stop only after that, or it
could post a semaphore to a waiter that is still queued. Whether the call restarts is decided at `SIGCONT`, since a handler may be due
by then. The `pause` fault interrupts nothing, and only keeps its threads from being given anything.

**The test.** `tests/programs/blocked_calls.c` takes 43 objects, every call that can wait for each, and 19 disturbances, alone and in
pairs: 4,836 cases in CI, and 20,583 with every pair. It waits on the thread's state in `/proc`, and never for a length of time. Ten
native rounds of all objects but one, at a load of 66 on 32 processors, printed the same each time. The old kernel differed in 1,052 of the 4,836, of which
128 are one object's cases that didn't finish in 25 s.

After the redesign, which passed all eight outside tests, about 60 cases still differed, and the pairs added 30. Some were races in
the test. The rest were these wrong guesses:

- "Flags are read once" is true of sockets and `eventfd`. A pipe's writer, a terminal's reader and `inotify` look at `O_NONBLOCK` again
  at each wake-up, even before they look for a signal, and `sendfile` does for each piece.
- A terminal's read takes bytes as they come, so a signal gives a short count though `VMIN` is not reached. A read that is blocked when
  the master closes gives `EIO`, and only a later one gives 0.
- A Unix sender that waits for room gets `ECONNRESET`, and only a later one `EPIPE`.
- A repeated TCP `connect` never looks at its address. A blocked Unix one looks up its path again only when the listener has changed.
- `sendfile` writes back its offset even when it is interrupted.
- `splice` obeys a Unix stream's `SO_RCVLOWAT`. We couldn't without holding bytes that the pipe may have no room for, so that stops by name.

**The cost.** Loops of 64-byte messages over loopback, traced, with the builds from before and after sharing one processor. Each
figure is the median ratio of CPU time in five to seven runs; a call took 290 to 760 ns on that busy machine.

| | at first | states used in place, allocations kept | and two values not read back after a store |
|---|---|---|---|
| no call blocks | 1.04 | 1.05 | 1.03 |
| blocks in `epoll_wait` | 1.07 | 1.08 | 1.05 |
| blocks in `read` | 1.13 | 1.12 | 1.10 |

We expected the calls that don't block to cost nothing, and blamed the copying of states. The second column shows that this was wrong.
`perf` then showed loads that waited for narrower stores just before them. What is left is spread thin, but for the two boxes of a
blocked `read` on a socket. The full Driftnet was not measured.

**Timer slack.** Linux may end a timeout anywhere up to the slack later. Obeying the default of 50 µs would move every sleep of every
run, so only the excess over it counts. That stays within what Linux allows.
