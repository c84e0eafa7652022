# Open: a write that is linked behind a worker's request raises `SIGPIPE`

**How it shows.** A write to a broken pipe or socket is linked behind a read with `IOSQE_ASYNC`. Linux 7.3 gives `EPIPE` and no signal. We raise `SIGPIPE` too. Behind a plain read or a timeout, both raise it.

**Cause.** Linux's worker goes on to the next request of a chain. Our `is_offloaded` doesn't pass from one request to the next.

**Tried.** Nothing yet.

**Script.** `tests/known_bugs/linux/linked-write-sigpipe`.
