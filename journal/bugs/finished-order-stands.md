# A finished order stood for good

**Found by** an independent test of the fleet.

**How it showed.** The retention never deleted a store whose sweep was detached, or whose hunt was once killed, and `fleet delete` wanted `--cancel`.

**Cause.** Only the waiting submitter withdrew an order.

**Fix.** The dispatcher withdraws an order that lacks nothing, once its submitter has been silent for 10 s. A submitter that lives asks every 2 s, and places its order again if need be.

**Test.** `an_order_that_lacks_nothing_is_withdrawn_once_its_submitter_is_silent` in the sweep crate, and `a_detached_sweep_that_is_finished_needs_no_cancel` in `deletion/commands.rs`.
