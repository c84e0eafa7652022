# An elected keeper with little room held up sweeps

**How it showed.** With 25 MB free on the elected keeper of three, a sweep with large results hung, and `fleet status` said that no keeper was elected.

**Cause.** Such a keeper takes no input, and its duties read only inputs that it had kept. Its journal still had room, so nothing ended its term.

**Fix.** A duty reads an input that its keeper can't keep from another keeper, checked against its hash (`Inputs::read` in `fleet/src/keeper/inputs/mod.rs`).

**Test.** `an_elected_keeper_does_its_duties_with_inputs_that_it_has_no_room_for` in `tests/tests/keepers/inputs.rs`.

**Cost.** Such an input crosses the network at each use. Not measured.

**Found by:** an independent test of the fleet's fixes.
