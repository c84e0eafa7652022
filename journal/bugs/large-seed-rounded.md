# The recipes for CI lost the failing run if the build's number was large

**How it showed.** With a `--seed` above 9 billion, `hunt.sh` asked for a seed that the store didn't have, and left no bundle.

**Cause.** A hunt's seeds are then above 2⁵³, and jq 1.6 rounds those.

**Fix.** `hunt.sh` and docs/ci.md quote the seed before jq reads it. `results --json` still gives an exact number.

**Test.** A third case in `hunt::the_script_for_ci_leaves_a_report_and_a_bundle_that_replays`.

**Cost.** None. Copies of the old recipe need the same change.

**Found by** an independent tester of the clients.
