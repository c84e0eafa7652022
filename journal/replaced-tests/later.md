# Tests that changed after the independent tests

Each was read by somebody other than its author, unless it says so.

| test | change | second reading |
|---|---|---|
| `leaks`: both fuzzers (`8093665f`) | the scenario has a `ready` port, which the fuzzer holds first | as strict. Seeds, counts, `allow` and replays are the same |
| `unlisted`: `job 7: fatal error` (`b1ccfd31`) | passed, and is now undecided | stricter |
| `shared_volumes` (`b8dbc9c5`) | a folder's time moves, where the run stopped | as strict, but its cases are all at the mount's top. A subfolder was tried only by hand |
| `broken_imports`: the liveness probe (`7c67abf6`) | demands the question, and then a pass with the printed entry | as strict |
| `descendants`, `borrowed_excuses`, `entry_points` (`67220dbb`) | several launchers and pipelines that passed are asked about | stricter: none that failed now passes |
| `ourselves` | the same 300 seeds, twenty to a test | as strict |
| `known_bugs` | a script that can't tell fails | stricter |
| the golden `random_calls.yaml` | allows the statuses that its orphans now draw, and `SIGKILL` | the digest's check is as strict, and the verdict looser. Eleven needless entries were then taken out |
| `blocked_calls` | allows the status 7 and the `SIGKILL` that its cases choose | none |
| `random_networks` | its scenarios state their date | none |
| `forks`: no advice that shares a workload | a narrower line of `ready`; two tests in place of one | none |
| `chaos_failures`: kinds that are written out | four tests in place of one, with the same seeds | none |
