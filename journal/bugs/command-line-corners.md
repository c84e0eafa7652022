# Three corners of the command line

**Found by:** [an independent test of the command line and of upgrades](../command-line.md#an-independent-test-of-the-command-line-and-of-upgrades).

| how it showed | cause | fix |
|---|---|---|
| `run my-db.yaml` made `my-db-7.run`, and `fetch` of that seed `my_db-7.run`, though the manual gives one name | a store's scenario may be a stranger's, so all but letters and digits were replaced | a dot or a dash stays, unless it is first |
| `sweep --json --junit -` printed XML before its object | both write to stdout | refused with 2 |
| a sweep of a file whose name is not UTF-8 set every seed aside, and exited with 4 | the path goes to a run's process in JSON | refused with 2, before a store is made |

**Tests.** In `command_line`: `a_fetched_run_is_named_as_by_run`, `junit_may_not_share_stdout_with_the_object` and `no_store_is_made_for_a_scenario_whose_name_is_no_text`.
