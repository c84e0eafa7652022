# A checker passed on files that it was never shown

**How it showed.** A loop over `db*/app/data/*` was empty if `app` was a bind of the project and no guest had looked there. So was one over a folder of the scenario's whose name the checker computed.

**Cause.** To list either would make an input of the whole project.

**First fix.** A host looks up the paths that its checkers spell from a bind's name on. A checker that asks for its own folder, and has no `files`, finds the other folders there empty and watched. If it lists one, it is undecided.
That left a walk through the bind, a computed path, and a `cd` into it.

**Fix.** The host records which folders are partial, and which names it has settled there. The checker's copy is filled from the project off the record, and what the checker lists or opens then joins the run's inputs (`runner/src/checks/unseen.rs`).
The first filling has 1,000 entries and 4 MiB. A checker that opens a stand-in for more is run again with 10,000 and 256 MiB, and beyond that it is undecided.

**What was rejected.** To call each walk undecided would fail every correct `! grep -rx corrupt .`. To fill the bind only once the checker lists it would miss a path that it opens by name.
To keep the filling wholly off the record, as a control, would make the verdict depend on the machine: a worker or a bundle has no project, and would either pass the wrong run or doubt the right one.

**What is left.** Linux tells of no failed look-up. So a name that the checker computes, without listing its folder, is missed if it lies beyond the first filling, or on a worker in a folder that no earlier seed's checker has reached.
So are a walk or a computed pattern of files beside the scenario. To see those would take tracing the checker.

**Test.** `checked_files::a_checker_sees_what_it_names_in_a_bind_of_the_project`, and the last three there. The first version passed on a replay what it had failed through a link, since following one opens nothing.

**Cost.** Each checker of a host with such a bind gets up to 1,000 more files. One that searches the whole project makes an input of all that it opens, which a sweep uploads, and may find its own pattern in the scenario.

**Found by:** an independent test of earlier fixes.
