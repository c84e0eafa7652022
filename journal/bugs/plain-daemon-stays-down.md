# A plain background job that gave up stayed down

**How it showed.** With `server & sleep 1` and no `ready`, a server that gave up on a disk error in that second was never started again, and the run passed.

**Cause.** [It was taken for the child of a step](daemon-stays-down.md).

**Fix.** Two more things mark a daemon: its launcher exits without having reaped it, or a shell has started it with `&` was not waiting for it when it ended, and runs another command. Once the job is dead, bash makes the same calls with a `wait` as without. So `job & command; wait` is run again too, unless it has `runs: once`.

These marks [missed some daemons](instant-daemon-stays-down.md), and [a control](late-quitter-stays-down.md) has replaced them.

**Test.** `services::a_daemon_that_gives_up_is_started_again_and_a_step_is_not`.

**Cost.** Nothing.

**Found by:** not recorded.
