# `results` with a stranger's plan uploaded the user's files

**How it showed.** The stranger's keepers got every input of a folder store that the plan named, or the scenarios of the user's own fleet.

**Cause.** The plan's `fleet` was taken, unchecked, as the path of the receipts, whose inputs go to keepers that seem to have gone back.

**Fix.** Each field of a plan is checked, and receipts are kept under the hash of the authority's certificate. Earlier receipts move there once a keeper proves that it can sign one (`fleet/src/client/adoption.rs`). See [the decision](../whose-receipts.md).

**Test.** `each_field_of_a_plan_is_checked` and `a_plan_that_claims_another_fleets_id_gets_none_of_its_receipts` in `tests/tests/keepers/impostors.rs`, and `tests/tests/keepers/upgrade.rs`.

**Cost.** One more call, once. An earlier version no longer finds the receipts that have moved.

**Found by:** an independent test of the fleet's guards.
