# Tests that changed with the rule for ends

Checked by an independent test of verdicts. No case that had to fail passes.

| tests | change | verdict |
|---|---|---|
| about 20 cases of `ends`, `entry_points`, `excuses` and `starts` | passed, and are now asked about | Stricter. Each demands exit 1, and that the printed entry passes with the same digest |
| `entry_points::a_parent_that_is_killed_before_it_could_wait_…` | passed, and now fails | Stricter. A new case with a helper keeps the pass |
| the failing cases of `a_tools_answer_…`, `a_fork_may_answer_…` and `each_listener_beside_a_probe_…` | exit 1 becomes "asks" or "fails" | As strict, and more exact |
| `lifecycle::the_run_ends_at_the_first_failure_…`, `entry_points::a_scripts_allowance_…` | a descendant's exit no longer ends the run early | As strict for the verdict. The early end is given up, and `descendants` demands the late one |
| `unheard::every_version_can_report_…` | allows a subshell's status 1 | As strict for its subject: it still demands the assertion's own text |
| `ends::a_daemon_that_fails_before_its_launcher_exits_has_last_words` | lists its log | As strict |

The older cases that demand only exit 1, or `End`, accept an undecided failure too. `descendants` and the rule's own tests say which failures are sure.
