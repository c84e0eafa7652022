# A cleanup that raised an exception, or was slow, hid an assertion

**How it showed.** Under a `restart` policy, `server 2> log; status=$?; CLEANUP; exit $status` passed, though the server had failed an assertion, if the cleanup was a Python program that raised `FileNotFoundError`, or if it took 2 s.

**Cause.** A wrapper had the latest reason of its descendants, [for 1 s](child-defect-unseen.md). No rule on one trace can be right: such a wrapper makes the same calls as [one that fails for its last command](earlier-command-blamed.md).

**Fix.** No time counts. If a descendant has reported a defect, the runner tries the seed again with that one exiting with 0, and again with those that failed after it doing so (`runner/src/controls.rs`).
The wrapper is blamed if only the first saves it, and excused if only the second does. Otherwise the run could not be decided, and fails as that: `server; exit 1` and `test-for-feature; exit 1` are the same program.

**Test.** `endings::a_wrapper_that_fails_for_a_defect_is_blamed_whatever_it_does_meanwhile`, and the other tests of wrappers there.

**Cost.** One to five more runs of the seed for each distinct way in which a wrapper fails after a defect, and none otherwise. A wrapper that ignores a defect and then fails of its own accord was blamed within 1 s and excused later, and is now undecided. `Event::LastWords` has lost a field.

**Since then** [one rule has replaced this](wrapper-goes-past-defect.md): nothing that a wrapper does excuses a defect.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
