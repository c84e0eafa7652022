# A paused submitter lost its hold for good

**Found by** an independent test of the fleet.

**How it showed.** A submitter was paused for 10 s during its first run. Long after it went on, `fleet delete` took its store without `--cancel`.

**Cause.** The hold's heartbeat dropped the answer that said that the keepers had withdrawn it.

**Fix.** It places a new hold.

**Test.** `a_store_is_held_while_its_submitter_makes_the_first_run` in `deletion/commands.rs` withdraws the hold.

**Cost.** None.
