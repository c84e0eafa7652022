# A log that nothing opened, or a silent SDK, let its check pass

**How it showed.** With a misspelt path in `logs`, sweeps and hunts exited with 0 in silence. `run` passed too, as it did when the SDK wrote nothing.

**Cause.** Only `run`'s terminal heard of the log, and only sweeps and hunts judged the SDK's silence.

**Fix.** The trace says which logs were never opened. `must_not_print` and `history` claim that each of their hosts' logs is opened, as `assertions`
claims that the SDK writes. `run`, `sweep` and `hunt` all exit with 1 if no run meets such a claim. Such a run's outcome is `undecided`, which
by itself doesn't fail a sweep, because another seed may meet the claim. Each host of an entry must open the entry's logs: at first, any host with that path would do.

**Test.** `a_log_that_no_run_opens_leaves_its_check_undecided`, `a_sweep_in_which_no_assertion_is_ever_written_fails`, `a_log_that_another_entry_lists_and_opens_is_not_found_by_that`, `each_host_of_a_group_must_open_its_log_or_the_manifest_says_undecided`.

**Cost.** The trace has a new event, and manifests and results a new outcome. A log that is made only on an error must be touched at the start.

**Found by** the review that began this round of fixes.
