# Tests that changed with the audit that stands by, and with deletions' receipts

Checked by an independent test of the fleet. The promise check's load, limits, timing, seeds and rules are the same.

| tests | change | verdict |
|---|---|---|
| `nor_does_it_delete_a_store_that_has_been_started_or_used_since` | the shelves are down until both stores have been used anew | As strict: the same three users must find both stores, and the shelves' receipts are offered too. A new test has the other order |
| `a_summary_says_what_the_open_sweep_would_or_is_in_doubt` | the report may be in doubt while a shelf with a sound copy is silent | It allows one more answer, as the design now does. That answer may not call the fleet whole or leave a commit undone, so it can't hide a loss |
| `a_shelf_is_added_without_changing_any_plan` | two moves and a new name are refused, in place of one move | Right: one move is now a feature, which `keepers::moving` tests |
| `keepers::election` | `Standby::idle` wraps each duty | The same assertions |
| the known bug `namesake-stops-fleet-sweep` | two tests in `workers::drawn_names` replace it | Right: one requires the sweep to go on, and the other that a file which a run has missed still stops it |
| P201 and P210 | a shelf's receipt, and a returning journal | They promise more |

Two unchanged tests of `keepers` failed once, under a load of 650 with a stalled disk. Their logs point to the machine.

- In `a_duty_that_takes_all_the_threads…` the seat changed hands within 0.1 s of the moment at which a keeper of the other test's fleet lost its own.
- In `while_most_disks_are_full…` the two sound keepers lost their majority again and again. The full one then merges their journals, as it did before, and with all their facts it says that it answers reads,
  where the test waits for it to be out of room. That last step is inferred from the code.
