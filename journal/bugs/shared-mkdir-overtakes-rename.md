# A new folder in a shared volume outlasted earlier changes

**How it showed.** `mv t final; mkdir done` came back from a power cut with `done` and no `final` in 6 of 12 seeds, beside an idle reader of the volume. ext4 keeps their order.

**Found by** an independent test of import.

**Cause.** [A folder, mode or owner that the others were told of was durable at once](shared-copies-part-at-power-cut.md), and was picked out of the running transaction.

**Fix.** It outlasts a cut only if the earlier changes of names in its mount do, which the cut itself decides. Otherwise both are lost, and the others miss that loss as any other. If another host has written inside the folder, that stays, and a look at what was lost before it stops the run. Committing the earlier changes too would have hidden a missing sync, and leaving all to the journal stopped replicas that only run `mkdir -p`. Names in other mounts don't count, since to a program those are other file systems.

**Test.** `shared_volumes.rs`: `no_power_cut_keeps_a_told_change_without_the_names_before_it`.

**Cost.** A seed that tore the order may now stop, if another host looks at the lost folder.
