# Open: the excuse for Redis's saving child covers a failed daemon

**How it shows.** A forked daemon that its parent releases by SIGUSR1 or SIGUSR2 may fail within the next second, and the run passes.

**Found by:** an independent test of the last fixes.

**Cause.** `is_dismissed`, in `supervisor/daemons.rs`, excuses any status of a mere fork within a second of such a signal from its departing parent. The bug came with that excuse.

**What was tried.** No code. The excuse stays, since stock Redis under dumb-init was blamed in 7 of 60 seeds without it. It should cover only an exit from inside the signal's handler.

**Script.** `tests/known_bugs/verdicts/go-signal-excuses-dead-daemon`.
