# A read of the clock gave a counted poller a second digest

**How it showed.** A relay that polls, reads the clock and computes had one digest on one worker, and others on two or in lockstep.

**Cause.** A read takes the fast path unless a horizon falls within its 25 to 56 ns. The slow path then treated it as a call that was not in vain, and threw away the thread's proof that it only waits. So the horizons decided whether the host held `stop_after` back.

**Fix.** Both paths end in `account_for_clock_read`, and the slow one does nothing else but count against the turn. [The review of all such pairs](../paths-that-horizons-choose.md) found two more differences: only the slow path told churning threads of headway, and only it counted the read's own store against a container's limit.

**Test.** `spinners_*` in `tests/tests/ourselves.rs`.

**Cost.** One more store in the fast path. A counted poller that reads the clock beside another ready thread now keeps its proof too, so such a run may end sooner.

**Found by:** an independent test of the engine.
