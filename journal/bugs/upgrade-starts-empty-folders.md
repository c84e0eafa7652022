# The manual's upgrade started servers on empty folders

**Found by** an independent test of the fleet.

**How it showed.** On a fleet that an earlier manual had set up, `fleet install` exited with 0 and either upgraded nothing or left the data behind.

**Cause.** It looked neither for the earlier folders nor for a server that wasn't its unit's, and didn't check the outcome.

**Fix.** It refuses both, and says what to move. It then waits until each unit runs and listens, and until a keeper that can serve does so with this version.

**Test.** `no_server_is_installed_on_an_empty_folder…` and `a_keeper_is_not_restarted_beside_a_stranger…` in `fleet/installing.rs`. Both have a stand-in for systemd.

**What is left.** A stopped server's data in a folder of the operator's own choice looks like a replaced machine.
