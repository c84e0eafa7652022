# Small faults in the commands for sweeps and fleets

**Found by:** independent tests and reviews of the fleet, of hunts, and of what Tidelock assumes of its surroundings.

| how it showed | cause | fix | test |
|---|---|---|---|
| A fleet whose dispatcher didn't answer was whole | The error was dropped | It is a flaw, and is named | `a_fleet_whose_dispatcher_does_not_answer_is_not_whole` |
| The users `a\b` and `a\\b` gave one Prometheus series twice | The exporter takes two backslashes for an escape | Each is doubled first | `each_user_has_a_series_of_their_own` |
| A keeper gave a stack frame as the reason for etcd's end | It quoted the last line | It prefers Go's `panic:` line | `a_crash_is_told_by_its_reason` |
| `cluster` waited ten minutes for a shelf that had been added, and failed | It waited for every shelf | It waits for those that it starts | `a_cluster_does_not_wait_for_a_shelf_that_it_does_not_start` |
| A submitter's own run took all processors in spite of `--jobs` | It asked the machine | It takes `--jobs` | `a_run_that_is_alone_keeps_to_the_processors_that_were_allowed` |
| `hunt --like` said "reading the scenario's files" while the old programs ran | Nothing renewed the text | The measuring sets it | none, since progress shows only after some real time |
| The help of `sweep` left out exit status 3 | It was older than that status | It names it | none |
| For one digest with two verdicts, `fetch` offered that digest twice | It listed the results | It lists the digests | none |
